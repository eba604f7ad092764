// Unwinds and names HotSpot's frames, which need no frame pointers: the code cache has their sizes.
#include <charconv>
#include <ranges>

#include "trace/collector/languages/frames.h"
#include "trace/collector/languages/java/code_cache.h"
#include "trace/collector/languages/java/frame_size.h"
#include "trace/collector/languages/java/lock_plan.h"
#include "trace/collector/languages/java/methods.h"

namespace stitch {
namespace {

constexpr int kOldest = 17, kNewest = 25;

// Other code can take a method's place only after a collection and a compilation.
constexpr Nanos kCallerTrusted = 200 * kMillisecond;

// Below an interpreted frame's pointer.
constexpr uint64_t kCallersStack = 8, kMethod = 24, kBytecode = kArm64 ? 72 : 64;

CodeSite SiteWithFrame(int32_t bytes) {
  return {.base = CodeSite::Base::kStackPointer,
          .frame_size = bytes,
          .saved_frame_pointer = bytes > 8 ? -16 : 0,
          .saved_return = bytes > 0 ? -8 : 0};
}

class JavaReader : public RuntimeReader {
 public:
  explicit JavaReader(JavaVm vm) : vm_(std::move(vm)), code_(vm_), locks_(PlanLocks(vm_)) {}

  runtime_plan plan() const override { return {.kind = PLAN_JAVA, .java = locks_}; }

  std::optional<Registers::Step> Unwind(Registers& registers, bool /*in_file*/,
                                        std::vector<StackFrame>& frames) override {
    if (!code_.Contains(registers.instruction())) return std::nullopt;
    // What called a Java method must be at a mark. If it is not, the walk has gone astray.
    const bool called_java = !registers.innermost() && registers.sp() == java_caller_;
    CodeBlob* blob = code_.BlobAt(registers.instruction(), called_java ? kCallerTrusted : Nanos{0});
    if (blob != nullptr && blob->kind != CodeBlob::Kind::kMethod &&
        blob->kind != CodeBlob::Kind::kInterpreter) {
      java_caller_ = 0;
      frames.push_back({"[JVM]"});
      return registers.Return(SiteOfStub(*blob, registers));
    }
    std::optional<Registers::Step> step;
    if (blob != nullptr) {
      step = blob->kind == CodeBlob::Kind::kMethod ? Compiled(*blob, called_java, registers, frames)
                                                   : Interpreted(registers, frames);
    }
    java_caller_ = registers.sp();
    if (!step) frames.push_back(UnreadFrame());
    return step.value_or(Registers::Step::kOutermost);
  }

  void Finish(const StackCopy& /*stack*/, std::vector<StackFrame>& /*frames*/) override {
    java_caller_ = 0;
  }

  void Forget() override {
    code_.Forget();
    methods_ = {};
    classes_ = {};
  }
  size_t MemoryBytes() const override {
    return code_.MemoryBytes() + (methods_.size() + classes_.size()) * kBytesForName;
  }

 private:
  const JavaMethod& MethodAt(uint64_t address) {
    const auto [known, added] = methods_.try_emplace(address);
    if (added) known->second = ReadJavaMethod(vm_, address, classes_);
    return known->second;
  }

  std::optional<Registers::Step> Interpreted(Registers& registers,
                                             std::vector<StackFrame>& frames) {
    if (registers.bp() < registers.sp() + kBytecode) return std::nullopt;
    const auto callers_stack = registers.Read(registers.bp() - kCallersStack);
    if (!callers_stack) {
      frames.push_back({"[JVM]"});
      return Registers::Step::kNotCopied;
    }
    const JavaMethod& method = MethodAt(registers.Read(registers.bp() - kMethod).value_or(0));
    const uint64_t bytecode = registers.Read(registers.bp() - kBytecode).value_or(0);
    const bool native = method.bytecodes == method.bytecodes_end;
    if (method.bytecodes == 0 ||
        (!native && (bytecode < method.bytecodes || bytecode > method.bytecodes_end)))
      return std::nullopt;
    if (method.frame) frames.push_back(*method.frame);
    const Registers::Step step = registers.Return({});
    // The caller's frame was stretched to hold this one's arguments and variables.
    registers.SkipTo(*callers_stack);
    return step;
  }

  std::optional<Registers::Step> Compiled(CodeBlob& blob, bool called_java, Registers& registers,
                                          std::vector<StackFrame>& frames) {
    const uint64_t next = registers.instruction() + (registers.innermost() ? 0 : 1);
    // A frame that is to be deoptimised returns into the stubs, and a native method has no marks.
    if (called_java && blob.MarkAt(next) == nullptr && next < blob.stubs && !blob.marks.empty())
      return std::nullopt;
    const CodeBlob::Methods& methods = code_.MethodsAt(blob, next);
    if (methods.empty()) return std::nullopt;
    for (const uint64_t address : methods) {
      if (const JavaMethod& method = MethodAt(address); method.frame)
        frames.push_back(*method.frame);
    }
    return registers.Return(SiteWithFrame(
        registers.innermost() ? FrameBytesAt(vm_.memory(), blob, next) : blob.frame_bytes));
  }

  // Routines, such as those that copy arrays, keep a frame pointer. Adapters and the stubs of
  // virtual calls have no frame.
  CodeSite SiteOfStub(const CodeBlob& blob, const Registers& registers) const {
    const bool bare = registers.innermost() && blob.kind != CodeBlob::Kind::kRoutines &&
                      code_.Contains(registers.BareReturn());
    if (blob.frame_bytes > 0) return SiteWithFrame(blob.frame_bytes);
    return bare ? SiteWithFrame(kBareFrame) : CodeSite();
  }

  JavaVm vm_;
  CodeCache code_;
  java_plan locks_;
  absl::flat_hash_map<uint64_t, JavaMethod> methods_;
  JavaClasses classes_;
  uint64_t java_caller_ = 0;  // The stack pointer in the frame that called the last Java method.
};

// From the text that `java -Xinternalversion` prints. 0 if it has none.
int NumberOf(const ElfImage& file) {
  constexpr std::string_view kBefore = " Server VM (";
  // The constants follow the code, which is most of the file.
  for (const ElfImage::Segment& segment : file.segments() | std::views::reverse) {
    const std::string_view bytes = segment.bytes;
    const auto* found = static_cast<const char*>(
        memmem(bytes.data(), bytes.size(), kBefore.data(), kBefore.size()));
    int number = 0;
    if (found != nullptr) std::from_chars(found + kBefore.size(), bytes.end(), number);
    if (number != 0) return number;
  }
  return 0;
}

std::optional<Release> ReleaseOf(const ElfImage& file) {
  if (file.Exported("JNI_CreateJavaVM").address == 0) return std::nullopt;
  if (file.Exported("gHotSpotVMStructs").address == 0) return Release{"a JVM other than HotSpot"};
  const int number = NumberOf(file);
  // Up to Java 8, HotSpot had numbers of its own, and 25 was the last.
  if (file.Exported("JVM_DefineModule").address == 0) return Release{"Java 8 or older"};
  return Release{fmt::format("Java {}", number), number >= kOldest && number <= kNewest};
}

std::unique_ptr<RuntimeReader> Open(const Running& process) {
  constexpr size_t kThreadsOnceStarted = 4;
  JavaVm vm(process, NumberOf(process.file));
  // The library's constructors fill in the tables.
  if (!vm.Has("ThreadsList._length") || ThreadsOf(vm).size() < kThreadsOnceStarted) return nullptr;
  return std::make_unique<JavaReader>(std::move(vm));
}

}  // namespace

const Language kJava = {ReleaseOf, Open};

}  // namespace stitch
