#include "trace/collector/stacks/sampler.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/capability.h>

#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <algorithm>

#include "base/core/log.h"
#include "trace/collector/programs.h"
#include "trace/collector/requirements.h"
#include "trace/collector/stacks/background_unwinder.h"
#include "trace/collector/stacks/bpf/records.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/refaults.h"
#include "trace/collector/stacks/stack_label.h"

namespace stitch {
namespace {

// Not a round number, so that it keeps step with no program's timer.
constexpr Nanos kSamplePeriod = 10'310 * kMicrosecond;
constexpr std::array<int, SLEEP_KINDS> kSleepsPerSecond = {100, 30, 50, 30, 20};
constexpr Nanos kJustStarted = 2 * kSecond;
constexpr Nanos kDeepFor = 5 * kSecond;
constexpr size_t kMostStacks = 4096;
constexpr size_t kMostKernelSites = 1 << 14;

// A perf event for each period in which the CPU is busy.
int OpenTimer(int cpu) {
  perf_event_attr event{.type = PERF_TYPE_SOFTWARE,
                        .size = sizeof event,
                        .config = PERF_COUNT_SW_CPU_CLOCK,
                        .sample_period = kSamplePeriod,
                        .exclude_idle = 1};
  return static_cast<int>(syscall(SYS_perf_event_open, &event, -1, cpu, -1, PERF_FLAG_FD_CLOEXEC));
}

StackCopy CopyIn(const sample_record& record, std::span<const std::byte> bytes) {
  const auto& user = *reinterpret_cast<const user_stack*>(bytes.data());
  StackCopy copy{record.process,           record.pid, user.ip, user.sp, user.bp,
                 {user.stack, user.bytes}, user.lr};
  copy.trail = {reinterpret_cast<const uint64_t*>(user.trail.frames), user.trail.count};
  if (bytes.size() > sizeof(user)) {
    const auto& outer = *reinterpret_cast<const outer_stack*>(bytes.data() + sizeof(user));
    copy.outer_address = outer.address;
    copy.outer_bytes = {outer.stack, outer.bytes};
  }
  return copy;
}

class Sampler : public Extension {
 public:
  Sampler(const CollectorOptions& options, Catalog& catalog)
      : catalog_(catalog),
        readers_(std::bind_front(&Sampler::TellKernel, this)),
        unwinder_(options.kernel_only ? nullptr : &readers_) {}

  void Start(trace_bpf& programs) override {
    programs_ = &programs;
    if (!HasCapability(CAP_SYS_PTRACE) ||
        !(HasCapability(CAP_DAC_READ_SEARCH) || HasCapability(CAP_DAC_OVERRIDE)))
      blind_ |= BitOf(Blind::kOtherUsers);
    for (int cpu = 0; cpu < libbpf_num_possible_cpus(); ++cpu) {
      const int fd = OpenTimer(cpu);
      if (fd < 0 && errno == ENODEV) continue;  // It is offline.
      bpf_link* link =
          fd < 0 ? nullptr : bpf_program__attach_perf_event(programs.progs.on_sample_timer, fd);
      if (link == nullptr) {
        blind_ |= BitOf(Blind::kCpuFunctions);
        return Log("time on a CPU will have no functions, since perf_event_open failed: {}",
                   std::strerror(errno));
      }
      timers_.emplace_back(link, bpf_link__destroy);
    }
  }

  BlindSet blind() const override {
    return blind_ | (readers_.blind() ? BitOf(Blind::kRuntime) : 0);
  }

  void BeginPoll() override {
    if (programs_->rodata->kernel_only || topped_up_ < next_look_) return;
    next_look_ = topped_up_ + kSecond;
    bpf_test_run_opts run{.sz = sizeof(run)};
    Must(bpf_prog_test_run_opts(bpf_program__fd(programs_->progs.look_at_sleepers), &run),
         "look at sleeping threads");
  }

  void Take(uint64_t kind, std::span<const std::byte> bytes) override {
    if (kind == RECORD_SLEEPER) return TakeSleeper(RecordOf<sleeper_record>(bytes));
    if (kind != RECORD_SAMPLE) return;
    const auto record = RecordOf<sample_record>(bytes);
    std::vector<StackFrame> frames = KernelFrames(record);
    // The first half of a sleep's sample. The second comes with the exit of its call.
    if (bytes.size() == sizeof(record)) {
      if (sleeps_.size() == kMostStacks) sleeps_.clear();
      sleeps_[record.thread] = {record.slept, frames};
      return Report(record, frames, false);
    }
    if (const auto sleep = sleeps_.extract(record.thread);
        sleep && sleep.mapped().first == record.slept) {
      frames = sleep.mapped().second;
    }
    unwinder_.Add(CopyIn(record, bytes.subspan(sizeof(record))));
    unwinding_.emplace_back(record, std::move(frames));
  }

  void AddEvents(Nanos shift, std::vector<Event>& events) override {
    auto sample = unwinding_.begin();
    for (BackgroundUnwinder::Frames& own : unwinder_.Take()) {
      auto& [record, frames] = *sample++;
      if (own && !own->empty() && own->back().callers_missing &&
          std::ranges::none_of(*own, &StackFrame::own)) {
        programs_->bss->deep_processes[record.process % DEEP_PROCESSES] = record.process;
      }
      unnamed_ += !own;
      if (own)
        frames.insert(frames.end(), std::move_iterator(own->begin()),
                      std::move_iterator(own->end()));
      Report(record, frames, own && !own->empty());
    }
    unwinding_.clear();
    for (Event& event : made_) event.time += shift;
    events.insert(events.end(), made_.begin(), made_.end());
    made_.clear();
  }

  void Step(Harvest& harvest) override {
    constexpr int kManyUnnamed = 8;  // Each poll has only so long for naming.
    harvest.wary |= std::exchange(unnamed_, 0) >= kManyUnnamed;
    constexpr int kTopUpsPerSecond = 10;
    constexpr Nanos kTopUpPeriod = kSecond / kTopUpsPerSecond;
    const auto top_ups = static_cast<int>(std::min(
        harvest.progress / kTopUpPeriod - topped_up_ / kTopUpPeriod, Nanos{kTopUpsPerSecond}));
    if (top_ups <= 0) return;
    if (harvest.progress / kDeepFor != topped_up_ / kDeepFor)
      std::ranges::fill(programs_->bss->deep_processes, 0);
    topped_up_ = harvest.progress;
    for (size_t kind = 0; kind < SLEEP_KINDS; ++kind) {
      const std::atomic_ref left(programs_->bss->sleep_allowances[kind]);
      left = std::min(left + top_ups * kSleepsPerSecond[kind] / kTopUpsPerSecond,
                      kSleepsPerSecond[kind]);
    }
  }

 private:
  struct Known {
    Id id = 0;
    uint32_t epoch = 0;
  };

  void TakeSleeper(const sleeper_record& record) {
    StackCopy copy{record.sample.process, record.sample.pid, record.ip, record.sp, record.bp};
    copy.lr = record.lr;
    copy.sleeper = record.thread_pointer;
    unwinder_.Add(copy);
    unwinding_.emplace_back().first = record.sample;
  }

  // On the unwinder's thread.
  void TellKernel(Id process, const runtime_plan& plan) {
    bpf_map_update_elem(bpf_map__fd(programs_->maps.runtime_plans), &process, &plan, BPF_ANY);
    std::atomic_ref(programs_->bss->planned_kinds) |= 1U << plan.kind;
  }

  // One that is only plumbing has no name.
  const StackFrame& KernelFrame(uint64_t address) {
    if (kernel_sites_.size() == kMostKernelSites) kernel_sites_.clear();
    const auto [at, added] = kernel_sites_.try_emplace(address);
    if (added) {
      bpf_test_run_opts run{.sz = sizeof(run), .ctx_in = &address, .ctx_size_in = sizeof(address)};
      Must(bpf_prog_test_run_opts(bpf_program__fd(programs_->progs.name_kernel_function), &run),
           "name a function of the kernel");
      std::string name = Readable(programs_->bss->kernel_name);
      // Code with no symbol is given as its address, which must stay here.
      if (name.starts_with("0x")) name = "[kernel]";
      if (!IsKernelPlumbing(name)) at->second = {.name = name, .reason = ReasonOfKernel(name)};
    }
    return at->second;
  }

  std::vector<StackFrame> KernelFrames(const sample_record& record) {
    std::vector<StackFrame> frames;
    for (const uint64_t address :
         std::span(record.kernel, record.kernel_bytes / sizeof(uint64_t))) {
      const StackFrame& known = KernelFrame(address - 1);
      if (known.name.empty()) continue;
      frames.reserve(kUsualFrames);
      StackFrame& frame = frames.emplace_back(known);
      if (frame.reason == Reason::kRefault &&
          !refaults_.Prevail(record.pid, static_cast<Nanos>(record.time))) {
        frame.reason = Reason::kNone;
      }
    }
    return frames;
  }

  Id StackId(std::string label) {
    if (stacks_.size() == kMostStacks) stacks_.clear();
    const uint64_t hash = HashBytes(label);
    Known& known = stacks_[hash];
    if (known.id != 0 && known.epoch == catalog_.epoch()) return known.id;
    known = {known.id != 0 ? known.id : NewId(*programs_), catalog_.epoch()};
    catalog_.Define(
        ObjectInfo{.id = known.id, .kind = ObjectKind::kStack, .label = std::move(label)});
    return known.id;
  }

  // Frames that stop short of user space would look like a place where the application has no
  // function, so they give only their reason.
  void Report(const sample_record& record, std::span<const StackFrame> frames, bool whole) {
    Reason reason = ReasonOf(frames);
    if (reason == Reason::kNone && record.slept == 0 &&
        record.time - record.started < kJustStarted) {
      reason = Reason::kJustStarted;
    }
    if (!whole && reason == Reason::kNone) return;
    const uint64_t asleep = record.slept == 0 ? 0 : (record.time - record.slept) / kMicrosecond + 1;
    made_.push_back({.time = static_cast<Nanos>(record.time),
                     .object = whole ? StackId(StackLabel(frames, asleep != 0)) : 0,
                     .position = static_cast<uint32_t>(std::min<uint64_t>(asleep, UINT32_MAX)),
                     .value = static_cast<int32_t>(record.thread),
                     .type = Type::kSample,
                     .op = record.slept == 0 ? Op::kOther : Op::kSleep,
                     .flags = static_cast<uint8_t>(reason)});
  }

  Catalog& catalog_;
  trace_bpf* programs_ = nullptr;
  std::vector<std::unique_ptr<bpf_link, int (*)(bpf_link*)>> timers_;
  Readers readers_;
  BackgroundUnwinder unwinder_;
  // The samples that the unwinder has, with their frames in the kernel.
  std::vector<std::pair<sample_record, std::vector<StackFrame>>> unwinding_;
  Refaults refaults_;
  absl::flat_hash_map<uint64_t, StackFrame> kernel_sites_;
  // By thread: when its last sampled sleep in the kernel began, and where.
  absl::flat_hash_map<Id, std::pair<uint64_t, std::vector<StackFrame>>> sleeps_;
  absl::flat_hash_map<uint64_t, Known> stacks_;  // By the hash of the label.
  std::vector<Event> made_;
  int unnamed_ = 0;  // Samples of this poll.
  Nanos topped_up_ = 0;
  Nanos next_look_ = 0;
  BlindSet blind_ = 0;
};

}  // namespace

std::unique_ptr<Extension> MakeSampler(const CollectorOptions& options, Catalog& catalog) {
  return std::make_unique<Sampler>(options, catalog);
}

}  // namespace stitch
