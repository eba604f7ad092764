#include "trace/collector/stacks/unwinder.h"

#include <algorithm>

#include "trace/collector/proc.h"
#include "trace/collector/stacks/frame_names.h"

namespace stitch {
namespace {

constexpr size_t kMaxFrames = 192;
constexpr size_t kMaxSteps = 2048;  // A recursion takes many, and adds no frames.
constexpr size_t kMostSpaceBytes = 12 << 20;
constexpr size_t kMostBinaryBytes = 32 << 20;
constexpr size_t kMostBinaries = 128;
constexpr size_t kMostProcesses = 1 << 14;
// A process's maps are read again when they are this old, or sooner if they lack an instruction.
constexpr Nanos kOldMaps = 60 * kSecond;
constexpr Nanos kSuspectMaps = 3 * kSecond;
// So that a program which is run again and again is not read each time.
constexpr Nanos kLeastBinaryLife = kSecond;

// Code that a runtime interprets has no symbol, and may well be the application's.
StackFrame InterpretedFrame() { return {"[interpreted code]", true}; }

// From an entry in its process's symbol map.
StackFrame FrameOfCompiled(std::string_view entry) {
  if (entry.empty()) return {"[compiled code with no symbol map]", true};
  if (IsInterpreter(entry)) return InterpretedFrame();
  const auto [name, source, java_class, file] = NameOfCompiled(entry);
  StackFrame frame = FrameOf(name, source, file);
  frame.java_class = java_class;
  return frame;
}

void AddFrames(const CodeSite& site, std::string_view path, std::vector<StackFrame>& frames) {
  if (IsInterpreter(site.function)) return frames.push_back(InterpretedFrame());
  StackFrame frame{site.function, site.own, !site.function.empty(), site.reason};
  if (!frame.named) frame.name = "[" + std::string(path.substr(path.rfind('/') + 1)) + "]";
  if (frame.reason == Reason::kSpinning && !frames.empty()) frame.reason = Reason::kNone;
  for (const std::string& name : site.inlined) frames.push_back({name, true, true});
  frames.push_back(std::move(frame));
}

// A runtime's frames are those from `first` on. Those of a recursion are kept once.
void TidyRuntimeFrames(std::vector<StackFrame>& frames, size_t first) {
  constexpr size_t kLongestCycle = 16;
  for (size_t at = first; at < frames.size();) {
    const auto near = std::span(frames).first(at).last(std::min(at, kLongestCycle));
    if (frames[at].named && std::ranges::count(near, frames[at].name, &StackFrame::name) != 0) {
      frames.erase(frames.begin() + static_cast<ptrdiff_t>(at));
    } else {
      ++at;
    }
  }
}

void FinishRuntimeFrames(RuntimeReader& reader, const StackCopy& stack,
                         std::vector<StackFrame>& frames) {
  reader.Finish(stack, frames);
  for (StackFrame& frame : frames) {
    if (frame.code == 0) frame.code = kRuntimesCode;
  }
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
    const bool opened =
        found->second.value.emplace(space.PathOf(code), space.MayBeOwn(code)).opened();
    if (opened ? !space.PathStillLeadsTo(code) : space.gone()) {
      // Another process may still have it.
      binaries_.erase(found);
      return nullptr;
    }
  }
  found->second.used = ++uses_;
  return &*found->second.value;
}

bool Unwinder::Vet(const StackCopy& stack, std::span<StackFrame> frames, Files files) {
  const auto claims = [](const StackFrame& frame) {
    return !frame.file.empty() || !frame.java_class.empty();
  };
  if (std::ranges::none_of(frames, claims)) return true;
  auto process = authorships_.find(stack.process);
  if (process == authorships_.end()) {
    if (files == Files::kKnownOnly) return false;
    if (authorships_.size() == kMostProcesses) authorships_.clear();
    process = authorships_.try_emplace(stack.process, ProcFolder(stack.pid)).first;
  }
  Kept<OwnCode>& code = codes_[process->second.family()];
  if (!code.value) code.value.emplace(process->second);
  code.used = ++uses_;
  return code.value->Vet(frames, files == Files::kMayRead ? stack.pid : 0);
}

void Unwinder::OpenReader(const StackCopy& stack, const AddressSpace& space) {
  std::vector<Readers::File> files;
  for (const AddressSpace::Code& code : space.code()) {
    const Binary* binary = MayHoldRuntime(code.path, space.program())
                               ? BinaryOf(space, code, Files::kMayRead)
                               : nullptr;
    if (binary != nullptr && binary->is_runtime())
      files.push_back({space.PathOf(code), binary->Bias(code.start, code.file_offset)});
  }
  readers_->Open(stack.process, stack.pid, files);
}

void Unwinder::Trim() {
  TrimTo(spaces_, kMostSpaceBytes, SIZE_MAX);
  TrimTo(codes_, kMostBinaryBytes, kMostBinaries);
  TrimTo(binaries_, kMostBinaryBytes, kMostBinaries);
}

void Unwinder::Sweep() {
  // Maps that are found to be out of date are dropped.
  const auto has = [&](auto space, const std::string& file) {
    const AddressSpace::Code* code = space->second.value->CodeOf(file);
    if (code == nullptr) return false;
    if (space->second.value->StillMaps(*code)) return true;
    spaces_.erase(space);
    return false;
  };
  const auto is_used = [&](const std::string& file, Kept<Binary>& binary) {
    if (const auto last = spaces_.find(binary.user); last != spaces_.end() && has(last, file))
      return true;
    for (auto space = spaces_.begin(); space != spaces_.end();) {
      binary.user = space->first;
      if (has(space++, file)) return true;
    }
    return false;
  };
  for (auto entry = binaries_.begin(); entry != binaries_.end();) {
    const auto one = entry++;
    if (SteadyClock() - one->second.made > kLeastBinaryLife && !is_used(one->first, one->second))
      binaries_.erase(one);
  }
}

std::optional<std::vector<StackFrame>> Unwinder::Unwind(const StackCopy& stack, Files files) {
  if (files == Files::kMayRead) Trim();
  for (const Nanos oldest : {kOldMaps, kSuspectMaps}) {
    const AddressSpace* space = SpaceOf(stack.process, stack.pid, files, oldest);
    if (space == nullptr) break;
    bool met_new_code = false;
    if (readers_ != nullptr && readers_->IsDue(stack.process, space->read_at())) {
      if (files == Files::kKnownOnly) break;
      OpenReader(stack, *space);
    }
    try {
      auto frames = Walk(stack, *space, files, met_new_code);
      if (!met_new_code || oldest == kSuspectMaps) return frames;
    } catch (const Error& error) {
      if (ReaderOf(stack.process) == nullptr) throw;
      readers_->SwitchOff(stack.process, error.what());
    }
  }
  return std::nullopt;
}

std::optional<std::vector<StackFrame>> Unwinder::Walk(const StackCopy& stack,
                                                      const AddressSpace& space, Files files,
                                                      bool& met_new_code) {
  static const CodeSite kWithFramePointer;
  std::vector<StackFrame> frames;
  std::vector<uint64_t> seen;
  frames.reserve(kUsualFrames);
  seen.reserve(kUsualFrames);
  std::optional<std::pair<uint64_t, CodeSite>> recursion;
  Registers registers(stack);
  RuntimeReader* const reader = ReaderOf(stack.process);
  // If the application is written in a runtime's language, all native code is a library's.
  const bool is_native = readers_ == nullptr || !readers_->HasRuntime(stack.process);
  for (size_t steps = 0; steps < kMaxSteps && frames.size() < kMaxFrames; ++steps) {
    const uint64_t instruction = registers.instruction();
    const AddressSpace::Code* code = space.CodeAt(instruction);
    const CodeSite* site = &kWithFramePointer;
    const bool in_file = code != nullptr && code->path.starts_with('/');
    if (in_file) {
      Binary* binary = BinaryOf(space, *code, files);
      met_new_code |= binary == nullptr && files == Files::kMayRead;
      if (binary == nullptr) return std::nullopt;
      const uint64_t address = instruction - binary->Bias(code->start, code->file_offset);
      if (files == Files::kKnownOnly && binary->MayStallAt(address)) return std::nullopt;
      if ((files == Files::kMayRead || !binary->is_remote()) && space.IsOutOfDate(*code)) {
        spaces_.erase(stack.process);
        met_new_code = true;
        return std::nullopt;
      }
      site = &binary->SiteAt(address, registers.innermost(), [&] { return space.PathsOf(*code); });
    }
    const size_t before = frames.size();
    const bool of_kernel = code != nullptr && code->path == "[vdso]";
    const auto by_runtime = reader != nullptr && !site->has_rule && !of_kernel
                                ? reader->Unwind(registers, in_file, frames)
                                : std::nullopt;
    // A library that was loaded since the maps were read could pass for the runtime's code.
    met_new_code |= code == nullptr;
    if (by_runtime) {
      TidyRuntimeFrames(frames, before);
      if (by_runtime == Registers::Step::kCaller) continue;
      if (!frames.empty())
        frames.back().callers_missing = by_runtime == Registers::Step::kNotCopied;
      break;
    }
    if (code == nullptr) break;
    if (code->path.empty() && space.HasReplacedCode()) {
      spaces_.erase(stack.process);
      met_new_code = true;
      return std::nullopt;
    }
    met_new_code |=
        code->path.empty() && space.publishes() && space.CompiledAt(instruction).empty();
    if (std::ranges::count(seen, instruction) == 0) {
      seen.push_back(instruction);
      if (in_file) {
        AddFrames(*site, code->path, frames);
        for (StackFrame& frame : std::span(frames).subspan(before)) frame.own &= is_native;
      } else if (!code->path.empty()) {
        frames.push_back({code->path});
      } else {
        frames.push_back(FrameOfCompiled(space.CompiledAt(instruction)));
      }
      for (StackFrame& frame : std::span(frames).subspan(before)) frame.code = code->start;
    } else if (!recursion) {
      recursion.emplace(instruction, *site);
    }
    const Registers::Step step = registers.Return(*site);
    if (step == Registers::Step::kCaller) continue;
    if (step == Registers::Step::kOutermost) break;
    if (recursion && registers.Resume(recursion->first, recursion->second)) continue;
    frames.back().callers_missing = true;
    break;
  }
  if (reader != nullptr) FinishRuntimeFrames(*reader, stack, frames);
  if (!Vet(stack, frames, files)) return std::nullopt;
  return frames;
}

std::string Unwinder::VariableAt(Id process, uint32_t pid, uint64_t address) {
  Trim();
  const AddressSpace& space = *SpaceOf(process, pid, Files::kMayRead, kSuspectMaps);
  const AddressSpace::Code* code = space.FileBelow(address);
  const Binary* binary = code != nullptr ? BinaryOf(space, *code, Files::kMayRead) : nullptr;
  if (binary == nullptr) return "";
  return binary->VariableAt(address - binary->Bias(code->start, code->file_offset),
                            [&] { return space.PathsOf(*code); });
}

}  // namespace stitch
