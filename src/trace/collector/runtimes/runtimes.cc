#include "trace/collector/runtimes/runtimes.h"

#include <absl/container/flat_hash_set.h>

#include <bpf/bpf.h>
#include <condition_variable>
#include <thread>

#include "base/core/log.h"
#include "trace/collector/agents.h"
#include "trace/collector/deputy/files.h"
#include "trace/collector/give_way.h"
#include "trace/collector/proc.h"
#include "trace/collector/programs.h"
#include "trace/collector/runtimes/bpf/census_records.h"
#include "trace/collector/runtimes/go_watcher.h"
#include "trace/collector/runtimes/openssl_watcher.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/stack_label.h"
#include "trace/event/agent.h"

namespace stitch {
namespace {

// A process that is forgotten is only looked at once more.
constexpr size_t kMaxRemembered = 1 << 14;

bool ImplementsLocks(std::string_view function) {
  return function.starts_with("runtime.") || function.starts_with("sync.") ||
         function.starts_with("internal/sync.");
}

// From the caller of the lock outwards.
std::vector<std::string_view> FunctionsOf(const GoNames& program, const go_stack_record& stack) {
  std::vector<std::string_view> names;
  for (const uint64_t address : stack.returns) {
    const std::string_view function = program.FunctionAt(address - 1);
    if (function.empty()) break;
    if (!names.empty() || !ImplementsLocks(function)) names.push_back(function);
  }
  return names;
}

class Runtimes : public Extension {
 public:
  Runtimes(Catalog& catalog, const CollectorOptions& options)
      : catalog_(catalog), risky_(options.risky_probes), agents_(options.agents) {}

  void Prepare(trace_bpf& programs) override {
    prober_ = std::make_unique<Prober>(risky_);
    prober_->Prepare(programs.progs.on_go_probe);
    prober_->Prepare(programs.progs.on_openssl_probe);
    if (prober_->LacksRights()) always_blind_ |= BitOf(Blind::kProbes);
  }

  BlindSet blind() const override { return always_blind_ | blind_; }

  void Start(trace_bpf& programs) override {
    programs_ = &programs;
    go_.emplace(programs, *prober_);
    openssl_.emplace(programs, *prober_);
    worker_ = std::jthread([this](const std::stop_token& stop) { Work(stop); });
  }

  void Take(uint64_t kind, std::span<const std::byte> record) override {
    if (kind == RECORD_RESIDENT) {
      const auto resident = RecordOf<resident_record>(record);
      const std::lock_guard lock(mutex_);
      if (resident.process != 0 && resident.pid != 0)
        newcomers_.try_emplace(resident.pid, resident.process, true);
      asked_.notify_one();
    }
    if (kind != RECORD_GO_STACK || !go_) return;
    const auto stack = RecordOf<go_stack_record>(record);
    const std::shared_ptr<const GoNames> program = go_->NamesOf(stack.process);
    if (program == nullptr) {  // It has just ended, but its events still refer to the stack.
      if (stack.is_lock == 0) DefineStack(stack.id, {}, "");
      return;
    }
    const std::vector<std::string_view> functions = FunctionsOf(*program, stack);
    if (stack.is_lock == 0) return DefineStack(stack.id, functions, program->main_module());
    if (functions.empty()) return;
    const auto caller = static_cast<uint32_t>(HashBytes(functions.front()));
    if (catalog_.NoteWait(stack.id, caller))
      catalog_.DescribeCaller(stack.id, caller, fmt::format("in {}", functions.front()));
  }

  void Step(Harvest& harvest) override {
    if (!std::exchange(counted_, true)) {
      bpf_test_run_opts run{.sz = sizeof(run)};
      Must(bpf_prog_test_run_opts(bpf_program__fd(programs_->progs.take_census), &run),
           "list the traced processes");
    }
    {
      const std::lock_guard lock(mutex_);
      unread_ports_ = harvest.unread_ports;
    }
    if (considered_.size() > kMaxRemembered) considered_.clear();
    for (const thread_record& thread : harvest.threads) {
      if (thread.traced != 0 && thread.pid != 0 && static_cast<pid_t>(thread.pid) != getpid() &&
          considered_.insert(thread.process).second) {
        // The kernel knows the name of a file that /proc has lost, as runc's is in a container.
        const ThreadInfo* known = catalog_.FindThread(thread.id);
        if (known != nullptr && known->tier == kAgentTier) continue;
        const std::lock_guard lock(mutex_);
        // An earlier program of the same pid has been replaced.
        if (newcomers_.size() < kMaxRemembered) newcomers_[thread.pid] = {thread.process, false};
        asked_.notify_one();
      }
    }
    for (const Id user : harvest.tls_users) {
      const ThreadInfo* thread = catalog_.FindThread(user);
      if (thread == nullptr) continue;
      const std::lock_guard lock(mutex_);
      if (tls_users_.size() < kMaxRemembered) tls_users_[thread->pid] = thread->process;
      asked_.notify_one();
    }
  }

 private:
  // Reading a binary takes longer than the rings last.
  void Work(const std::stop_token& stop) {
    GiveWay(100 * kMillisecond);
    for (Nanos go_due = 0, openssl_due = 0; !stop.stop_requested();) {
      std::unique_lock lock(mutex_);
      const std::chrono::nanoseconds pause(std::min(go_due, openssl_due) - SteadyClock());
      asked_.wait_for(lock, stop, pause,
                      [&] { return !newcomers_.empty() || !tls_users_.empty(); });
      const auto newcomers = std::exchange(newcomers_, {});
      const auto tls_users = std::exchange(tls_users_, {});
      lock.unlock();
      for (const auto& [pid, newcomer] : newcomers) {
        const auto [process, idle] = newcomer;
        if (stop.stop_requested()) return;
        if (IsAgent(pid, agents_)) continue;
        go_->Begin(process, pid, idle);
        openssl_->Begin(process, pid);
      }
      for (const auto& [pid, process] : tls_users) {
        if (openssl_->NoteTls(process, pid)) openssl_due = 0;
      }
      const Nanos now = SteadyClock();
      if (now >= openssl_due || !newcomers.empty()) openssl_due = openssl_->Tend();
      if (!newcomers.empty()) go_due = std::min(go_due, now + 50 * kMillisecond);
      if (now < go_due) continue;
      go_due = now + (go_->Tend() ? 100 * kMillisecond : kSecond);
      Explain();
    }
  }

  void Explain() {
    std::unique_lock lock(mutex_);
    const std::vector<Unread> ports = unread_ports_;
    lock.unlock();
    BlindSet blind = 0;
    for (const Unread& one : ports) {
      if (IsAgent(one.pid, agents_)) continue;
      const Obstacle obstacle = ObstacleToTls(one.pid);
      blind |= BitOf(Blind::kTls) | BitOf(obstacle);
      if (logged_.size() < kMaxRemembered && logged_.insert({one.port, obstacle}).second) {
        Log("endpoints and statuses inside the TLS on port {} (pid {}) are not seen: {}", one.port,
            one.pid, TextOf(obstacle).why);
      }
    }
    for (const Unread& one : go_->Unfollowed()) {
      // One that is hidden may be no Go program.
      blind |= one.obstacle == Obstacle::kOtherUser
                   ? BitOf(Blind::kOtherUsers)
                   : BitOf(Blind::kGoroutines) | BitOf(one.obstacle);
    }
    blind_ = blind;
  }

  // The framers name only a process that has served the port lately.
  Obstacle ObstacleToTls(uint32_t pid) const {
    if (const auto known = openssl_->ObstacleOf(pid)) return *known;
    if (const auto known = go_->ObstacleOf(pid)) return *known;
    if (!IsRunning(pid)) return Obstacle::kEnded;
    return ReadTracedLink(ProcFolder(pid) / "exe").empty() ? Obstacle::kOtherUser
                                                           : Obstacle::kOtherLibrary;
  }

  void DefineStack(Id id, std::span<const std::string_view> functions, std::string_view module) {
    std::vector<StackFrame> frames;
    for (const std::string_view name : functions)
      frames.push_back({std::string(name), IsOwnGo(name, module), true});
    catalog_.Define(ObjectInfo{.id = id, .kind = ObjectKind::kStack, .label = StackLabel(frames)});
  }

  Catalog& catalog_;
  absl::flat_hash_set<Id> considered_;
  const bool risky_;
  const std::vector<std::string> agents_;
  trace_bpf* programs_ = nullptr;
  bool counted_ = false;  // The census has been taken.
  BlindSet always_blind_ = 0;
  std::atomic<BlindSet> blind_ = 0;
  std::unique_ptr<Prober> prober_;
  std::optional<GoWatcher> go_;
  std::optional<OpenSslWatcher> openssl_;
  absl::flat_hash_set<std::pair<uint16_t, Obstacle>> logged_;  // By port. The worker's.

  std::mutex mutex_;
  std::condition_variable_any asked_;
  // All guarded by mutex_.
  std::map<uint32_t, std::pair<Id, bool>> newcomers_;  // By pid: its id, and whether it is idle.
  std::vector<Unread> unread_ports_;                   // The framers', with no obstacle.
  std::map<uint32_t, Id> tls_users_;
  std::jthread worker_;
};

}  // namespace

std::unique_ptr<Extension> ProbeRuntimes(const CollectorOptions& options, Catalog& catalog) {
  return std::make_unique<Runtimes>(catalog, options);
}

}  // namespace stitch
