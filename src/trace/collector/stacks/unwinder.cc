#include "trace/collector/stacks/unwinder.h"

#include <algorithm>
#include <cstring>

#include "trace/collector/stacks/frame_names.h"

namespace stitch {
namespace {

constexpr size_t kMaxFrames = 64;
constexpr size_t kMostSpaceBytes = 12 << 20;
constexpr size_t kMostBinaryBytes = 32 << 20;
constexpr size_t kMostBinaries = 128;  // Each holds a descriptor.
// A process's maps are read again when they are this old, or sooner if they lack an instruction.
constexpr Nanos kOldMaps = 60 * kSecond;
constexpr Nanos kSuspectMaps = 3 * kSecond;

class Registers {
 public:
  explicit Registers(const StackCopy& stack)
      : stack_(stack), ip_(stack.ip), sp_(stack.sp), bp_(stack.bp) {}

  // Within the instruction that is running, or that made the call.
  uint64_t instruction() const { return ip_; }

  // False at the outermost frame, or where the copy ends.
  bool Return(const Site& site) {
    if (site.base == Site::Base::kOutermost) return false;
    const uint64_t caller = (site.base == Site::Base::kStackPointer ? sp_ : bp_) + site.frame_size;
    if (caller <= sp_ || !Read(caller - sizeof(ip_), ip_)) return false;
    // In an epilogue, the saved value is below the stack pointer and already back in its register.
    if (site.saved_frame_pointer != 0) Read(caller + site.saved_frame_pointer, bp_);
    sp_ = caller;
    return ip_-- != 0;
  }

 private:
  bool Read(uint64_t address, uint64_t& word) const {
    const uint64_t offset = address - stack_.sp;
    if (offset >= stack_.bytes.size() || offset + sizeof(word) > stack_.bytes.size()) return false;
    std::memcpy(&word, stack_.bytes.data() + offset, sizeof(word));
    return true;
  }

  const StackCopy& stack_;
  uint64_t ip_, sp_, bp_;
};

StackFrame FrameOfCompiled(std::string_view entry) {
  if (entry.empty()) return {"[compiled code with no symbol map]", true};
  auto [name, own] = NameOfCompiled(entry);
  return {std::move(name), own, true};
}

StackFrame FrameOf(const Site& site, std::string_view path, bool innermost) {
  StackFrame frame{site.function, site.own, !site.function.empty(), site.reason};
  if (!frame.named) frame.name = "[" + std::string(path.substr(path.rfind('/') + 1)) + "]";
  if (frame.reason == Reason::kSpinning && !innermost) frame.reason = Reason::kNone;
  return frame;
}

// Drops the least recently used until the rest fit.
template <typename Map>
void TrimTo(Map& map, size_t most_bytes, size_t most_entries) {
  size_t bytes = 0;
  for (const auto& [key, kept] : map) bytes += kept.value->MemoryBytes();
  while (map.size() > 1 && (bytes > most_bytes || map.size() > most_entries)) {
    const auto oldest =
        std::ranges::min_element(map, {}, [](const auto& item) { return item.second.used; });
    bytes -= oldest->second.value->MemoryBytes();
    map.erase(oldest);
  }
}

}  // namespace

const AddressSpace* Unwinder::SpaceOf(Id process, uint32_t pid, Files files, Nanos oldest) {
  auto found = spaces_.find(process);
  if (found == spaces_.end() || SteadyClock() - found->second.value->read_at() > oldest) {
    if (files == Files::kKnownOnly) return nullptr;
    found = spaces_.try_emplace(process).first;
    found->second.value.emplace(pid);
  }
  found->second.used = ++uses_;
  return &*found->second.value;
}

Binary* Unwinder::BinaryOf(const AddressSpace& space, const AddressSpace::Code& code, Files files) {
  auto found = binaries_.find(code.file);
  if (found == binaries_.end()) {
    if (files == Files::kKnownOnly) return nullptr;
    found = binaries_.try_emplace(code.file).first;
    if (!found->second.value.emplace(space.PathOf(code), space.MayBeOwn(code)).opened() &&
        space.gone()) {
      // Another process may still have it.
      binaries_.erase(found);
      return nullptr;
    }
  }
  found->second.used = ++uses_;
  return &*found->second.value;
}

void Unwinder::Trim() {
  TrimTo(spaces_, kMostSpaceBytes, SIZE_MAX);
  TrimTo(binaries_, kMostBinaryBytes, kMostBinaries);
}

std::optional<std::vector<StackFrame>> Unwinder::Unwind(const StackCopy& stack, Files files) {
  if (files == Files::kMayRead) Trim();
  const AddressSpace* space = SpaceOf(stack.process, stack.pid, files, kOldMaps);
  if (space != nullptr) {
    const AddressSpace::Code* code = space->CodeAt(stack.ip);
    if (code == nullptr ||
        (code->path.empty() && space->publishes() && space->CompiledAt(stack.ip).empty())) {
      space = SpaceOf(stack.process, stack.pid, files, kSuspectMaps);
    }
  }
  if (space == nullptr) return std::nullopt;
  static const Site kWithFramePointer;
  std::vector<StackFrame> frames;
  for (Registers registers(stack); frames.size() < kMaxFrames;) {
    const uint64_t instruction = registers.instruction();
    const AddressSpace::Code* code = space->CodeAt(instruction);
    if (code == nullptr) break;
    const Site* site = &kWithFramePointer;
    if (code->path.starts_with('/')) {
      Binary* binary = BinaryOf(*space, *code, files);
      if (binary == nullptr) return std::nullopt;
      site = &binary->SiteAt(instruction - binary->Bias(code->start, code->file_offset));
      frames.push_back(FrameOf(*site, code->path, frames.empty()));
    } else {
      frames.push_back(code->path.empty() ? FrameOfCompiled(space->CompiledAt(instruction))
                                          : StackFrame{code->path});
    }
    frames.back().code = code->start;
    if (!registers.Return(*site)) break;
  }
  return frames;
}

std::string Unwinder::VariableAt(Id process, uint32_t pid, uint64_t address) {
  Trim();
  const AddressSpace& space = *SpaceOf(process, pid, Files::kMayRead, kSuspectMaps);
  const AddressSpace::Code* code = space.FileBelow(address);
  const Binary* binary = code != nullptr ? BinaryOf(space, *code, Files::kMayRead) : nullptr;
  if (binary == nullptr) return "";
  return binary->VariableAt(address - binary->Bias(code->start, code->file_offset));
}

}  // namespace stitch
