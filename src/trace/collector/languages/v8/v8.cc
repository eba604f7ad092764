// Names JavaScript's frames. All of V8's code keeps frame pointers, and below each lie the context
// and the closure that runs, however it was compiled.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>

#include "trace/collector/languages/frames.h"
#include "trace/collector/languages/v8/heap.h"

namespace stitch {
namespace {

constexpr int kOldest = 10, kNewest = 14;  // Node.js 18 to 26.

class V8Reader : public RuntimeReader {
 public:
  explicit V8Reader(const Running& process) : heap_(process) {}

  std::optional<Registers::Step> Unwind(Registers& registers, bool in_file,
                                        std::vector<StackFrame>& frames) override {
    const auto context = registers.Read(registers.bp() - 8);
    const auto function = registers.Read(registers.bp() - 16);
    // Any other frame has a small number in the context's place.
    if (!context || !V8Heap::IsObject(*context)) {
      if (in_file) return std::nullopt;
      frames.push_back({"[V8]"});
    } else {
      const Call call = {function.value_or(0), *context, registers.instruction()};
      const bool placed = std::ranges::any_of(frames, &StackFrame::own);
      frames.push_back(placed ? RecentFrameOf(call) : FrameOfCall(call));
    }
    return registers.Return({});
  }

  void Forget() override {
    names_ = {};
    recent_ = {};
  }
  size_t MemoryBytes() const override { return (names_.size() + recent_.size()) * kBytesForName; }

 private:
  using Call = std::tuple<uint64_t, uint64_t, uint64_t>;  // Its closure, context and instruction.

  // For the callers of the application's function, which are many and mostly the same.
  const StackFrame& RecentFrameOf(const Call& call) {
    if (const Nanos now = SteadyClock(); now - recent_since_ > kSecond) {
      recent_.clear();
      recent_since_ = now;
    }
    const auto [known, added] = recent_.try_emplace(call);
    if (added) known->second = FrameOfCall(call);
    return known->second;
  }

  StackFrame FrameOfCall(const Call& call) {
    const uint64_t shared = heap_.SharedOf(std::get<0>(call), std::get<1>(call));
    const V8Heap::Definition definition = heap_.DefinitionOf(shared);
    const auto known = names_.find(shared);
    if (known != names_.end() && known->second.first == definition) return known->second.second;
    if (!heap_.IsShared(shared)) return UnreadFrame();
    return (names_[shared] = {definition, Name(definition)}).second;
  }

  StackFrame Name(const V8Heap::Definition& function) const {
    std::string name = heap_.NameOf(function);
    const bool anonymous = name.empty();
    const std::optional<std::string> url = heap_.FileOf(function);
    if (!url || url->starts_with("node:"))
      return anonymous ? StackFrame{"[Node.js]"} : FrameOf(name, CodeSource::kLibrary);
    const CodeSource source = SourceOfScript(*url);
    if (source == CodeSource::kMadeAtRunTime) return FrameOf(anonymous ? "eval" : name, source);
    const std::string_view path = PathOfScript(*url);
    if (anonymous) name = path.substr(path.rfind('/') + 1);
    if (source == CodeSource::kLibrary) return FrameOf(name, source, FileOfScript(*url));
    if (const int64_t line = anonymous ? heap_.LineOf(function) : 0)
      name += fmt::format(":{}", line);
    if (const std::string around = anonymous ? heap_.NameAround(function) : ""; !around.empty())
      name = fmt::format("{} ({})", around, name);
    return FrameOf(name, source, FileOfScript(*url));
  }

  V8Heap heap_;
  absl::flat_hash_map<Call, StackFrame> recent_;
  Nanos recent_since_ = 0;
  absl::flat_hash_map<uint64_t, std::pair<V8Heap::Definition, StackFrame>> names_;
};

std::optional<Release> ReleaseOf(const ElfImage& file) {
  const uint64_t address = file.Exported("_ZN2v88internal7Version6major_E").address;
  if (address == 0) return std::nullopt;
  const auto major = file.Read<int32_t>(address);
  return Release{fmt::format("V8 {}", major), major >= kOldest && major <= kNewest};
}

std::unique_ptr<RuntimeReader> Open(const Running& process) {
  return std::make_unique<V8Reader>(process);
}

}  // namespace

const Language kV8 = {ReleaseOf, Open};

}  // namespace stitch
