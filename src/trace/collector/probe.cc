#include "trace/collector/probe.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <thread>

#include "base/core/descriptor.h"
#include "trace/collector/deputy/deputy.h"
#include "trace/collector/programs.h"
#include "trace/collector/requirements.h"
#include "trace/collector/syscalls.h"

namespace stitch {
namespace {

// The kernel's fast clock may lag a little behind ours while it is being adjusted.
constexpr Nanos kClockSlack = 20 * kMicrosecond;

constexpr Nanos kWaryTime = 60 * kSecond;  // After a loss. Frequent polls keep the next gap short.

// A ring's own memory: what a saturated CPU fills between two polls.
constexpr size_t kLeastOwnBytes = 512 << 10;
constexpr size_t kOwnShare = 8;

Nanos TimeNamespaceShift() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (Nanos seconds = 0, nanos = 0; offsets >> clock >> seconds >> nanos;) {
    if (clock == "monotonic") return seconds * kSecond + nanos;
  }
  return 0;
}

void Attach(trace_bpf& programs) {
  if (trace_bpf__attach(&programs) != 0) {
    throw Error("cannot attach to a tracepoint:\n{}", LibraryMessages());
  }
}

template <typename Record>
void Keep(std::span<const std::byte> bytes, std::vector<Record>& records) {
  records.push_back(RecordOf<Record>(bytes));
}

}  // namespace

Probe::Probe(const CollectorOptions& options, Extensions extensions)
    : cpus_(Must(libbpf_num_possible_cpus(), "count the CPUs")),
      clock_shift_(TimeNamespaceShift()),
      programs_(nullptr, trace_bpf__destroy),
      extensions_(std::move(extensions)) {
  RequireKernelAndRights();
  Load(options);
  Attach(*programs_);
  for (const auto& extension : extensions_) extension->Start(*programs_);
}

// The last first: another collector waits for the claims, and probes take long to remove.
Probe::~Probe() {
  stopping_ = true;
  while (!extensions_.empty()) extensions_.pop_back();
}

void Probe::Load(const CollectorOptions& options) {
  const size_t ring_bytes = std::bit_ceil(options.ring_bytes);
  const KernelFeatures features = ReadKernelFeatures();
  programs_ = OpenPrograms(features);
  struct stat pid_namespace{};
  Must(stat("/proc/self/ns/pid", &pid_namespace), "read /proc/self/ns/pid");
  programs_->rodata->pid_namespace = pid_namespace.st_ino;
  programs_->rodata->own_pid = getpid();
  programs_->rodata->deputy_pid = deputy::ChiefPid();
  programs_->rodata->kernel_only = options.kernel_only;
  programs_->rodata->name_routes = options.name_routes;
  programs_->rodata->page_shift = std::countr_zero<unsigned>(getpagesize());
  FillSyscallRules(programs_->rodata->rules);
  FillEventNumbers(programs_->rodata->event_numbers);

  bpf_program__set_autoload(programs_->progs.on_data_ready, features.data_ready);
  bpf_program__set_autoload(programs_->progs.after_data_ready, features.data_ready);
  bpf_program__set_autoload(programs_->progs.on_sched_wakeup, features.throttled_queues);
  bpf_program__set_autoload(programs_->progs.on_tcp_segment, !features.data_ready);
  bpf_program__set_autoload(programs_->progs.on_signal, !options.command.empty());
  bpf_program__set_autoload(programs_->progs.on_cgroup_removed, !options.cgroup.empty());
  bpf_program__set_autoload(programs_->progs.on_cgroup_made, !options.cgroup.empty());
  for (bpf_program* program : {programs_->progs.on_send, programs_->progs.on_receive}) {
    bpf_program__set_autoload(program, features.transfers);
    bpf_program__set_autoattach(program, false);
  }
  bpf_program__set_autoattach(programs_->progs.before_transfer, false);
  programs_->bss->arrivals_doubled = true;
  NextEpoch();
  const size_t own_bytes = std::min(ring_bytes, std::max(ring_bytes / kOwnShare, kLeastOwnBytes));
  const int bits = std::countr_zero(own_bytes / sizeof(ring_slot));
  programs_->rodata->ring_slots = ring_bytes / sizeof(ring_slot);
  programs_->rodata->ring_bits = bits;
  programs_->bss->calm_slots = 1 << bits;
  const size_t rings = programs_->rodata->rings =
      Must(sysconf(_SC_NPROCESSORS_ONLN), "count the CPUs");
  const auto& maps = programs_->maps;
  bpf_map__set_max_entries(maps.events, rings << bits);
  bpf_map__set_max_entries(maps.cpus, cpus_);
  // Those of events, and about as many again of excerpts.
  bpf_map__set_max_entries(maps.spills, rings * 2 * (ring_bytes / sizeof(spill_block)));
  bpf_map__set_max_entries(maps.definitions, 2 * ring_bytes);
  for (const auto& extension : extensions_) extension->Prepare(*programs_);
  if (trace_bpf__load(programs_.get()) != 0) {
    throw Error("the kernel refused the BPF programs:\n{}", LibraryMessages());
  }
  events_.emplace(bpf_map__fd(maps.events), bpf_map__fd(maps.cpus), cpus_, rings, bits,
                  Spills(bpf_map__fd(maps.spills), programs_->bss->spills_made[SPILLED_EVENTS]));
  bell_.emplace(bpf_map__fd(maps.bell), bpf_map__max_entries(maps.bell));
  definitions_.emplace(bpf_map__fd(maps.definitions), 2 * ring_bytes);
}

Probe::StandIns Probe::AttachStandIns() const {
  std::vector<int> maps;
  bpf_map* map = nullptr;
  bpf_object__for_each_map(map, programs_->obj) maps.push_back(bpf_map__fd(map));
  deputy::Letter loaded;
  // Missed calls are counted as lost until a process can be had.
  while ((loaded = deputy::AskOwnClerk({.order = deputy::Order::kLoadStandIns, .files = maps}))
                 .error == EAGAIN &&
         !stopping_)
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  loaded = deputy::Granted(std::move(loaded), "load the stand-ins");
  std::atomic_ref(programs_->bss->standing_in) = true;
  StandIns links;
  for (const Descriptor& program : loaded.files)
    links.emplace_back(bpf_raw_tracepoint_open(nullptr, program.get()), "attach a stand-in");
  return links;
}

std::vector<uint64_t> Probe::PidNamespaces() const {
  std::vector<uint64_t> inodes;
  for (uint64_t level = 0;; ++level) {
    bpf_test_run_opts run{.sz = sizeof(run), .ctx_in = &level, .ctx_size_in = sizeof(level)};
    Must(bpf_prog_test_run_opts(bpf_program__fd(programs_->progs.pid_namespace_at), &run),
         "list the PID namespaces");
    if (run.retval == 0) return inodes;
    inodes.push_back(run.retval);
  }
}

void Probe::Trace(Scope scope) {
  const std::atomic_ref kind(programs_->bss->scope.kind);
  STITCH_CHECK(kind == SCOPE_NONE);
  scope.started -= clock_shift_;
  const uint32_t wanted = std::exchange(scope.kind, SCOPE_NONE);
  programs_->bss->scope = scope;
  kind = wanted;
  NextEpoch();
}

void Probe::TraceCgroup(uint64_t earlier, uint64_t id) {
  __u64 expected = earlier;
  std::atomic_ref(programs_->bss->scope.cgroup).compare_exchange_strong(expected, id);
}

int Probe::SignalsOwed(int signal) {
  return relay_.Owed(signal, programs_->bss->signalled_collector[signal],
                     programs_->bss->signalled_command[signal], SteadyClock() - clock_shift_);
}

void Probe::TraceOwnThread() {
  const std::atomic_ref tid(programs_->bss->self_test_tid);
  tid = gettid();
  NextEpoch();
  std::this_thread::yield();  // The kernel takes a thread in at a system call.
  tid = 0;
}

void Probe::NextEpoch() {
  ++std::atomic_ref(programs_->bss->epoch);
  std::atomic_ref(programs_->bss->site_allowance).store(SITES_PER_EPOCH);
}

BlindSet Probe::blind() const {
  BlindSet all = programs_->rodata->kernel_only ? BitOf(Blind::kMessages) : 0;
  if (programs_->bss->uring_in_use && !bpf_program__autoload(programs_->progs.on_send))
    all |= BitOf(Blind::kIoUring);
  for (const auto& extension : extensions_) all |= extension->blind();
  return all;
}

uint64_t Probe::ids_used() const { return std::atomic_ref(programs_->bss->last_id); }

uint32_t Probe::verified_instructions() const {
  uint32_t most = 0;
  bpf_program* program = nullptr;
  bpf_object__for_each_program(program, programs_->obj) most =
      std::max(most, Describe(program).verified_insns);
  return most;
}

void Probe::Poll(Harvest& harvest) {
  harvest.cgroups.clear();
  harvest.threads.clear();
  harvest.objects.clear();
  harvest.sites.clear();
  std::atomic_ref(programs_->bss->has_news) = false;

  if (std::atomic_ref(programs_->bss->uring_in_use) != 0) {
    const bpf_link* before = programs_->links.on_send;
    AttachOnce(programs_->progs.on_send, programs_->links.on_send);
    // Its writes until now were not counted.
    if (programs_->links.on_send != before) ++std::atomic_ref(programs_->bss->unseen_calls);
    AttachOnce(programs_->progs.on_receive, programs_->links.on_receive);
  }
  const Nanos previous_progress = progress_;
  DrainRings(harvest);
  CountLosses(previous_progress, harvest);
  harvest.events = merger_.Release(harvest.room, progress_);
  harvest.progress = progress_;
  if (harvest.hole_end != 0) wary_until_ = progress_ + kWaryTime;
  harvest.wary = progress_ < wary_until_ || task_was_held_;
  harvest.hurry = events_->filling();
}

std::optional<int> Probe::ArmBell() {
  bell_->Drain([](std::span<const std::byte> /*nothing*/) {});
  std::atomic_ref(programs_->bss->bell_armed) = true;
  std::atomic_ref(programs_->bss->calm_slots) =
      std::min((1U << programs_->rodata->ring_bits) / 4, programs_->rodata->ring_slots / 16);
  if (std::atomic_ref(programs_->bss->has_news) != 0) return std::nullopt;
  return bpf_map__fd(programs_->maps.bell);
}

void Probe::StepExtensions(Harvest& harvest) {
  for (const auto& extension : extensions_) extension->Step(harvest);
  spare_hooks_.StepEntries(*programs_, harvest.raced, harvest.progress);
}

void Probe::TakeRecord(std::span<const std::byte> bytes, Harvest& harvest) {
  const auto kind = RecordOf<uint64_t>(bytes);
  bytes = bytes.subspan(sizeof(kind));
  switch (kind) {
    case RECORD_THREAD:
      return Keep(bytes, harvest.threads);
    case RECORD_CGROUPS:
      return Keep(bytes, harvest.cgroups);
    case RECORD_OBJECT:
      return Keep(bytes, harvest.objects);
    case RECORD_SITE:
      return Keep(bytes, harvest.sites);
    default:
      for (const auto& extension : extensions_) extension->Take(kind, bytes);
  }
}

void Probe::DrainRings(Harvest& harvest) {
  for (const auto& extension : extensions_) extension->BeginPoll();
  const Nanos before = SteadyClock() - kClockSlack;
  merger_.Resume(harvest.room);
  const Nanos events_emptied = events_->Drain(before, clock_shift_, harvest.room);
  const bool all_definitions =
      definitions_->Drain([&](std::span<const std::byte> bytes) { TakeRecord(bytes, harvest); });
  for (const auto& extension : extensions_) extension->AddEvents(clock_shift_, harvest.room);
  if (all_definitions) definitions_emptied_ = before;
  progress_ = std::min(events_emptied, definitions_emptied_);
}

// The kernel counts how often it skipped each program, but not when.
uint64_t Probe::SkippedRuns() const {
  const auto& all = programs_->progs;
  uint64_t skipped = 0;
  for (const bpf_program* program :
       {all.on_sched_switch, all.on_sched_waking, all.on_sched_wakeup, all.on_fork, all.on_exec}) {
    skipped += SkippedRunsOf(program);
  }
  return skipped;
}

// Exits that no program has handled. One that is on its way to a stand-in looks the
// same, so we look again. If it is held up for longer it counts as lost, which errs on the safe
// side.
uint64_t Probe::NewlyMissedCalls() {
  constexpr int kLooks = 20;
  int64_t missed = std::numeric_limits<int64_t>::max();
  for (int looks = 0; looks < kLooks && missed > missed_calls_; ++looks) {
    int64_t seen = 0;
    for (cpu_state& cpu : events_->states()) seen -= std::atomic_ref(cpu.rescued_calls);
    seen += SkippedRunsOf(programs_->progs.on_sys_exit);
    missed = std::min(missed, seen);
  }
  return std::max<int64_t>(missed - std::exchange(missed_calls_, missed), 0);
}

// These leave no hole: the read that follows an arrival tells the same, only later.
uint64_t Probe::MissedTransfers() {
  int64_t missed = skipped_transfers_;  // As of the last poll, so that any rescue has been counted.
  for (cpu_state& cpu : events_->states()) missed -= std::atomic_ref(cpu.rescued_arrivals);
  const auto& all = programs_->progs;
  const uint64_t arrivals = SkippedRunsOf(all.on_data_ready);
  spare_hooks_.Step(*programs_, arrivals, SteadyClock());
  skipped_transfers_ = arrivals - std::min(arrivals, spare_hooks_.unseen_arrivals());
  skipped_transfers_ += SkippedRunsOf(all.on_tcp_segment);
  if (programs_->links.on_send != nullptr)
    skipped_transfers_ += SkippedRunsOf(all.on_send) + SkippedRunsOf(all.on_receive);
  return std::max<int64_t>(missed, counted_.missed_transfers);
}

// The earliest time since the last poll at which the kernel can have skipped an exit.
Nanos Probe::FirstPossibleSkip(Nanos previous_progress) {
  const Nanos since = std::atomic_ref(programs_->bss->held_since).exchange(0);
  const bool all_along =
      std::exchange(task_was_held_, std::atomic_ref(programs_->bss->tasks_held) > 0 || since != 0);
  return all_along || since == 0 ? previous_progress
                                 : std::max(previous_progress, since + clock_shift_);
}

// Not valid if no thread can be had. Missed calls are counted as lost until one can.
std::shared_future<Probe::StandIns> Probe::StartStandIns() const try {
  return std::async(std::launch::async, &Probe::AttachStandIns, this);
} catch (const std::system_error&) {
  return {};
}

void Probe::CountLosses(Nanos previous_progress, Harvest& harvest) {
  constexpr Nanos kNever = std::numeric_limits<Nanos>::max();
  if (stand_ins_.valid() &&
      stand_ins_.wait_for(std::chrono::seconds(0)) == std::future_status::ready)
    stand_ins_.get();  // Throws if they failed.
  const uint64_t calls = NewlyMissedCalls();
  if (calls != 0) {
    if (!stand_ins_.valid()) stand_ins_ = StartStandIns();
    ++std::atomic_ref(programs_->bss->unseen_calls);
  }
  harvest.uncopied = 0;
  Counters now{.skipped = SkippedRuns(), .missed_transfers = MissedTransfers()};
  harvest.unseen += spare_hooks_.unseen_arrivals() - counted_.unseen_arrivals;
  now.unseen_arrivals = spare_hooks_.unseen_arrivals();
  const Nanos first_skip = FirstPossibleSkip(previous_progress);
  Nanos since = calls == 0 ? kNever : first_skip;
  if (now.skipped != counted_.skipped) since = previous_progress;
  for (cpu_state& cpu : events_->states()) {
    if (const std::atomic_ref first(cpu.lost_since); first != 0) {
      since = std::min<Nanos>(since, first.exchange(0) + clock_shift_);
    }
    harvest.uncopied += std::atomic_ref(cpu.excerpts_lost);
    now.ring_full += std::atomic_ref(cpu.ring_full);
    now.table_full += std::atomic_ref(cpu.table_full);
  }
  harvest.lost = {};
  harvest.lost[static_cast<size_t>(Loss::kRingFull)] = now.ring_full - counted_.ring_full;
  harvest.lost[static_cast<size_t>(Loss::kTableFull)] = now.table_full - counted_.table_full;
  harvest.lost[static_cast<size_t>(Loss::kRecursion)] =
      calls + now.skipped - counted_.skipped + now.missed_transfers - counted_.missed_transfers;
  counted_ = now;
  harvest.hole_begin = since;
  harvest.hole_end = since == kNever ? 0 : SteadyClock();
}

}  // namespace stitch
