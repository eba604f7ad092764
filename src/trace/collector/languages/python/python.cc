// Names the frames that bpf/frames.h has found in CPython.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "trace/collector/languages/frames.h"
#include "trace/collector/languages/reader.h"
#include "trace/collector/languages/text.h"
#include "trace/collector/stacks/bpf/records.h"

namespace stitch {
namespace {

constexpr uint32_t kOldest = 11, kNewest = 15;
constexpr uint32_t kFirstWithTable = 13;
constexpr uint64_t kType = 8;  // In any object.

// From 3.13 the runtime begins with a table of offsets for debuggers, and these are places in that.
constexpr std::array<python_plan, kNewest - kOldest + 1> kLayouts = {{
    {0, 0, 16, 8, 152, 56, 8, 48, 32, 112, 128, 848},
    {0, 0, 72, 8, 136, 56, 0, 8, 0, 112, 128, 312},
    {0, 0, 72, 168, 192, 0, 184, 232, 240, 280, 296, 576},
    {0, 0, 72, 192, 216, 0, 208, 256, 264, 320, 336, 656},
    {0, 0, 72, 192, 240, 0, 208, 320, 328, 384, 400, 760},
}};
constexpr uint64_t kInterpreters = 40, kGcOf13 = 80, kGc = 88;  // Likewise.
constexpr uint64_t kFreeThreaded = 16;

// 0 before 3.11.
uint32_t MinorOf(const ElfImage& file) {
  const std::string_view version = file.Exported("Py_Version").code;
  return version.size() >= 4 && version[3] == 3 ? static_cast<uint8_t>(version[2]) : 0;
}

bool RunsBytecode(const StackFrame& frame) {
  return frame.name == "_PyEval_EvalFrameDefault" || frame.name.starts_with("_TAIL_CALL_");
}

class PythonReader : public RuntimeReader {
 public:
  explicit PythonReader(const Running& process)
      : memory_(process.memory),
        minor_(MinorOf(process.file)),
        plan_(kLayouts.at(std::clamp(minor_, kOldest, kNewest) - kOldest)),
        string_type_(process.AddressOf("PyUnicode_Type")) {
    const uint64_t runtime = process.file.Exported("_PyRuntime").address;
    const auto offset = [&](uint16_t given) {
      return minor_ < kFirstWithTable ? given : process.file.Read<uint16_t>(runtime + given);
    };
    for (uint16_t* field :
         {&plan_.first_thread, &plan_.next_thread, &plan_.thread_pointer, &plan_.frame,
          &plan_.caller, &plan_.code, &plan_.file, &plan_.name, &plan_.collecting})
      *field = offset(*field);
    if (minor_ >= kFirstWithTable) plan_.collecting += offset(minor_ == 13 ? kGcOf13 : kGc);
    plan_.interpreters = runtime + process.bias + offset(kInterpreters);
    plan_.code_type = process.AddressOf("PyCode_Type");
  }

  runtime_plan plan() const override { return {.kind = PLAN_PYTHON, .python = plan_}; }

  void Finish(const StackCopy& stack, std::vector<StackFrame>& frames) override {
    const std::vector<uint64_t> found = TrailOfSleeper(stack.sleeper);
    const std::span<const uint64_t> trail = found.empty() ? stack.trail : found;
    if (trail.empty()) return;
    const auto interpreter = std::ranges::find_if(frames, RunsBytecode);
    // Other threads can run only outside the interpreter's file meanwhile.
    if (trail.back() == PYTHON_COLLECTS && interpreter != frames.end() &&
        frames[0].code == interpreter->code)
      frames[0].reason = Reason::kGarbageCollection;
    frames.erase(interpreter, frames.end());
    for (const uint64_t frame : trail) {
      if (frame <= PYTHON_COLLECTS) continue;
      const auto [known, added] = names_.try_emplace(frame);
      if (added) known->second = Name(frame);
      frames.push_back(known->second);
    }
  }

  void Forget() override { names_ = {}; }
  size_t MemoryBytes() const override { return names_.size() * kBytesForName; }

 private:
  // As bpf/frames.h does for a thread that runs.
  std::vector<uint64_t> TrailOfSleeper(uint64_t thread) const {
    constexpr int kMostThreads = 1024;
    if (thread == 0) return {};
    uint64_t state = memory_.Word(memory_.Word(plan_.interpreters) + plan_.first_thread);
    for (int passed = 0; memory_.Word(state + plan_.thread_pointer) != thread; ++passed) {
      if (state == 0 || passed == kMostThreads) return {};
      state = memory_.Word(state + plan_.next_thread);
    }
    if (plan_.c_frame != 0) state = memory_.Word(state + plan_.c_frame);
    std::vector<uint64_t> trail;
    for (uint64_t frame = memory_.Word(state + plan_.frame);
         frame != 0 && trail.size() < TRAIL_FRAMES; frame = memory_.Word(frame + plan_.caller))
      trail.push_back(Checked(memory_.Word(frame + plan_.code) & ~uint64_t{7}));
    return trail;
  }

  // As it stands in a trail, or 0 if it is no code.
  uint64_t Checked(uint64_t code) const {
    if (memory_.Word(code + kType) != plan_.code_type) return 0;
    return checked_frame(code, memory_.Word(code + plan_.file), memory_.Word(code + plan_.name));
  }

  std::string String(uint64_t address) const {
    struct Head {
      uint64_t references, type, length, hash;
      uint8_t interned : 2, width : 3, compact : 1, ascii : 1;
    };
    const auto head = memory_.Read<Head>(address);
    if (head.type != string_type_ || head.compact == 0) return "";
    const uint64_t ascii = minor_ == 11 ? 48 : 40, other = minor_ == 11 ? 72 : 56;
    return WideText(memory_, address + (head.ascii ? ascii : other), head.length, head.width);
  }

  StackFrame Name(uint64_t frame) const {
    const uint64_t code = frame % (uint64_t{1} << FRAME_CHECK_SHIFT);
    const uint64_t file_at = memory_.Word(code + plan_.file);
    const uint64_t name_at = memory_.Word(code + plan_.name);
    if (memory_.Word(code + kType) != plan_.code_type ||
        checked_frame(code, file_at, name_at) != frame)
      return UnreadFrame();
    const std::string file = String(file_at);
    std::string name = String(name_at);
    if (name == "<interpreter trampoline>") return {"[Python]"};
    // A lambda or a comprehension counts as the function that it is written in.
    name.resize(std::min(name.find(".<locals>.<"), name.size()));
    if (name == "<module>" && file.ends_with(".py")) name = file.substr(file.rfind('/') + 1);
    return FrameOf(name, SourceOfPython(file), file);
  }

  ProcessMemory memory_;
  uint32_t minor_;
  python_plan plan_;
  uint64_t string_type_;
  absl::flat_hash_map<uint64_t, StackFrame> names_;
};

std::optional<Release> ReleaseOf(const ElfImage& file) {
  if (file.Exported("Py_Initialize").address == 0) return std::nullopt;
  const uint32_t minor = MinorOf(file);
  if (minor == 0) return Release{"Python before 3.11"};
  const std::string name = fmt::format("Python 3.{}", minor);
  if (minor >= kFirstWithTable &&
      file.Read<uint64_t>(file.Exported("_PyRuntime").address + kFreeThreaded) != 0)
    return Release{"free-threaded " + name};
  return Release{name, minor >= kOldest && minor <= kNewest};
}

std::unique_ptr<RuntimeReader> Open(const Running& process) {
  return std::make_unique<PythonReader>(process);
}

}  // namespace

const Language kPython = {ReleaseOf, Open};

}  // namespace stitch
