#include "trace/collector/runtimes/goroutines.h"

#include <absl/container/flat_hash_set.h>

#include "trace/collector/programs.h"
#include "trace/collector/runtimes/go_watcher.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/stack_label.h"

namespace stitch {
namespace {

// A process that is forgotten is only looked at once more.
constexpr size_t kMaxRemembered = 1 << 14;

bool ImplementsLocks(std::string_view function) {
  return function.starts_with("runtime.") || function.starts_with("sync.") ||
         function.starts_with("internal/sync.");
}

// From the caller of the lock outwards.
std::vector<std::string_view> FunctionsOf(const GoProgram& program, const go_stack_record& stack) {
  std::vector<std::string_view> names;
  for (const uint64_t address : stack.returns) {
    const auto function = program.FunctionAt(address - 1);
    if (!function) break;
    if (!names.empty() || !ImplementsLocks(function->name)) names.push_back(function->name);
  }
  return names;
}

class Goroutines : public Extension {
 public:
  explicit Goroutines(Catalog& catalog) : catalog_(catalog) {}

  void Prepare(trace_bpf& programs) override { Uprobes::Prepare(programs.progs.on_go_probe); }

  void Start(trace_bpf& programs) override { watcher_.emplace(programs); }

  void Take(uint64_t kind, std::span<const std::byte> record) override {
    if (kind != RECORD_GO_STACK || !watcher_) return;
    const auto stack = RecordOf<go_stack_record>(record);
    const std::shared_ptr<const GoProgram> program = watcher_->ProgramOf(stack.process);
    if (program == nullptr) return;
    const std::vector<std::string_view> functions = FunctionsOf(*program, stack);
    if (stack.is_lock == 0) return DefineStack(stack.id, functions, MainModuleOf(*program));
    if (!functions.empty() && !catalog_.HasLabel(stack.id))
      catalog_.Label(stack.id, fmt::format("in {}", functions.front()));
  }

  void Step(Harvest& harvest) override {
    if (considered_.size() > kMaxRemembered) considered_.clear();
    for (const thread_record& thread : harvest.threads) {
      if (watcher_ && thread.traced != 0 && thread.pid != 0 &&
          static_cast<pid_t>(thread.pid) != getpid() && considered_.insert(thread.process).second) {
        watcher_->Consider(thread.process, thread.pid);
      }
    }
  }

 private:
  void DefineStack(Id id, std::span<const std::string_view> functions, std::string_view module) {
    std::vector<StackFrame> frames;
    for (const std::string_view name : functions)
      frames.push_back({std::string(name), IsOwnGo(name, module), true});
    catalog_.Define(ObjectInfo{.id = id, .kind = ObjectKind::kStack, .label = StackLabel(frames)});
  }

  Catalog& catalog_;
  absl::flat_hash_set<Id> considered_;
  std::optional<GoWatcher> watcher_;
};

}  // namespace

std::unique_ptr<Extension> FollowGoroutines(Catalog& catalog) {
  return std::make_unique<Goroutines>(catalog);
}

}  // namespace stitch
