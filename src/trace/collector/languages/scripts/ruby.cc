// Names the frames of Ruby.
#include <algorithm>

#include "base/core/error.h"
#include "trace/collector/languages/scripts/script_reader.h"
#include "trace/collector/languages/text.h"

namespace stitch {
namespace {

using Version = std::array<uint32_t, 2>;
constexpr Version kOldest = {3, 1}, kNewest = {4, 0};

// In an object's first word. A string with the bit keeps its bytes apart, and an array without it.
constexpr uint64_t kTypeBits = 31, kString = 5, kArray = 7, kLayoutBit = 1 << 13;

Version VersionOf(const ElfImage& file) {
  const uint64_t address = file.Exported("ruby_api_version").address;
  return {file.Read<uint32_t>(address), file.Read<uint32_t>(address + 4)};
}

CodeSource SourceOf(std::string_view file) {
  if (file.starts_with("<internal:") || file.starts_with("/usr/lib")) return CodeSource::kLibrary;
  if (!file.starts_with('/')) return CodeSource::kMadeAtRunTime;
  const bool installed =
      std::ranges::any_of(std::array{"/gems/", "/lib/ruby/", "/share/ruby/"},
                          [&](const char* folder) { return file.find(folder) != file.npos; });
  return installed ? CodeSource::kLibrary : CodeSource::kApplication;
}

class RubyReader : public ScriptReader {
 public:
  RubyReader(const Running& process, Version version)
      : ScriptReader(process,
                     {.ruby_frame_bytes = static_cast<uint16_t>(version < Version{3, 3} ? 64 : 56)},
                     "vm_exec_core"),
        version_(version) {}

 private:
  uint64_t PlaceOf(uint64_t address) const override { return ruby_place(memory_, address); }

  std::string Text(uint64_t string) const {
    const uint64_t bits = memory_.Word(string), length = memory_.Word(string + 16);
    if ((bits & kTypeBits) != kString) return "";
    if (bits & kLayoutBit) return Utf8Text(memory_, memory_.Word(string + 24), length);
    return version_ == kOldest ? Utf8Text(memory_, string + 16, bits >> 14 & 31)
                               : Utf8Text(memory_, string + 24, length);
  }

  // It is a string, or a pair of the path as it was given and the real one, which may be nil.
  std::string FileOf(uint64_t path) const {
    const uint64_t bits = memory_.Word(path);
    if ((bits & kTypeBits) != kArray) return Text(path);
    const uint64_t pair = bits & kLayoutBit ? path + 16 : memory_.Word(path + 32);
    const std::string real = Text(memory_.Word(pair + 8));
    return real.empty() ? Text(memory_.Word(pair)) : real;
  }

  // A block counts as the method that it is written in. A method does not know its class.
  StackFrame Name(uint64_t body) const override {
    const std::string method = Text(memory_.Word(body + RUBY_BODY_METHOD));
    const std::string path = FileOf(memory_.Word(body + RUBY_BODY_FILE));
    const CodeSource source = SourceOf(path);
    if (method.size() > 1 && method.find('/') != method.npos) return UnreadFrame();
    if (method.empty() || !path.starts_with('/')) return FrameOf(method, source, path);
    const std::string file = path.substr(path.rfind('/') + 1);
    const bool outside = method.starts_with('<') && method.size() > 3;  // Such as <main>.
    return FrameOf(outside ? file : fmt::format("{} ({})", method, file), source, path);
  }

  Version version_;
};

std::optional<Release> ReleaseOf(const ElfImage& file) {
  if (file.Exported("ruby_api_version").address == 0) return std::nullopt;
  const Version version = VersionOf(file);
  return Release{fmt::format("Ruby {}.{}", version[0], version[1]),
                 version >= kOldest && version <= kNewest};
}

std::unique_ptr<RuntimeReader> Open(const Running& process) {
  return std::make_unique<RubyReader>(process, VersionOf(process.file));
}

}  // namespace

const Language kRuby = {ReleaseOf, Open};

}  // namespace stitch
