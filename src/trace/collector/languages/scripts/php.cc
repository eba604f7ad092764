// Names the frames of PHP.
#include <algorithm>
#include <ranges>

#include "base/core/error.h"
#include "trace/collector/languages/scripts/script_reader.h"
#include "trace/collector/languages/text.h"

namespace stitch {
namespace {

// By the minor release of 8: where its globals have the top frame, and a function its file.
constexpr std::array<std::pair<uint16_t, uint16_t>, 6> kLayouts = {
    {{488, 144}, {488, 144}, {488, 152}, {488, 144}, {488, 168}, {512, 168}}};

// Such as "8.2". No symbol has it.
std::string_view VersionOf(const ElfImage& file) {
  constexpr std::string_view kBefore = "X-Powered-By: PHP/";
  for (const ElfImage::Segment& segment : file.segments() | std::views::reverse) {
    const size_t at = segment.bytes.find(kBefore);
    if (at == segment.bytes.npos) continue;
    const std::string_view version = segment.bytes.substr(at + kBefore.size(), 5);
    return version.substr(0,
                          std::min(version.find_first_not_of("0123456789."), version.rfind('.')));
  }
  return "";
}

std::optional<script_plan> PlanOf(std::string_view version, uint64_t globals) {
  if (version.size() != 3 || !version.starts_with("8.")) return std::nullopt;
  const size_t minor = version[2] - '0';
  if (minor >= kLayouts.size()) return std::nullopt;
  return script_plan{.php_top = globals + kLayouts[minor].first,
                     .php_file = kLayouts[minor].second};
}

CodeSource SourceOf(std::string_view file) {
  // Code from a string has a name such as "/app/index.php(3) : eval()'d code".
  if (file.ends_with("'d code") || !(file.starts_with('/') || file.starts_with("phar://")))
    return CodeSource::kMadeAtRunTime;
  return file.find("/vendor/") != file.npos || file.starts_with("/usr/share/php/")
             ? CodeSource::kLibrary
             : CodeSource::kApplication;
}

std::string_view PathOf(std::string_view file) {
  constexpr std::string_view kArchive = "phar://";
  return file.substr(file.starts_with(kArchive) ? kArchive.size() : 0);
}

class PhpReader : public ScriptReader {
 public:
  PhpReader(const Running& process, script_plan plan) : ScriptReader(process, plan, "execute_ex") {}

 private:
  uint64_t PlaceOf(uint64_t address) const override { return php_place(memory_, address); }

  std::string Text(uint64_t text) const {
    return Utf8Text(memory_, text + PHP_TEXT, memory_.Word(text + PHP_TEXT_LENGTH));
  }

  StackFrame Name(uint64_t address) const override {
    if (address & PHP_IS_FILE) {
      const std::string file = Text(address - PHP_IS_FILE);
      const CodeSource source = SourceOf(file);
      if (source == CodeSource::kMadeAtRunTime) return {"[eval]"};
      return FrameOf(file.substr(file.rfind('/') + 1), source, PathOf(file));
    }
    std::string name = Text(memory_.Word(address + PHP_FUNCTION_NAME));
    if (const uint64_t type = memory_.Word(address + PHP_FUNCTION_CLASS);
        type != 0 && !name.empty()) {
      // An anonymous class's name goes on with "@anonymous" and a path. Namespaces are long.
      const std::string whole = Text(memory_.Word(type + PHP_CLASS_NAME));
      const std::string qualified = whole.substr(0, whole.find('@'));
      name = qualified.substr(qualified.rfind('\\') + 1) + "::" + name;
    }
    if (memory_.Read<uint8_t>(address) == PHP_BUILT_IN) return FrameOf(name, CodeSource::kLibrary);
    const std::string file = Text(memory_.Word(address + plan_.php_file));
    return FrameOf(name.substr(name.rfind('\\') + 1), SourceOf(file), PathOf(file));
  }
};

std::optional<Release> ReleaseOf(const ElfImage& file) {
  if (file.Exported("zend_execute").address == 0) return std::nullopt;
  const std::string_view version = VersionOf(file);
  const uint64_t globals = file.Exported("executor_globals").address;
  if (globals == 0) return Release{fmt::format("thread-safe PHP {}", version)};
  return Release{fmt::format("PHP {}", version), PlanOf(version, globals).has_value()};
}

std::unique_ptr<RuntimeReader> Open(const Running& process) {
  const auto plan = PlanOf(VersionOf(process.file), process.AddressOf("executor_globals"));
  if (!plan) throw Error("its file has changed");
  return std::make_unique<PhpReader>(process, *plan);
}

}  // namespace

const Language kPhp = {ReleaseOf, Open};

}  // namespace stitch
