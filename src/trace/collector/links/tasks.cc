#include "trace/collector/links/tasks.h"

#include <absl/container/flat_hash_map.h>
#include <bpf/bpf.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/core/descriptor.h"
#include "base/core/log.h"
#include "trace/collector/give_way.h"
#include "trace/collector/links/python_rules.h"
#include "trace/collector/proc.h"
#include "trace/collector/programs.h"
#include "trace/collector/ring.h"

namespace stitch::links {
namespace {

constexpr size_t kMostProcesses = 1 << 12;
constexpr size_t kMostThreads = 1 << 15;  // Of each.
constexpr int kLongestPauseMillis = 20;
// Finding a thread's loop takes some hundred reads.
constexpr Nanos kLookAgainAfter = 10 * kSecond;
// Listing a process's threads and mappings takes some microseconds for each thread. So a list is
// kept for this long a thread, which bounds that work to about 1% of a CPU.
constexpr Nanos kListLastsPerThread = 500 * kMicrosecond;

// A search for them takes a thousand reads.
bool HasGreenlets(uint32_t pid) {
  return std::ranges::any_of(MappedCode(ProcFolder(pid)), [](const auto& code) {
    return code.path.find("greenlet") != code.path.npos;
  });
}

class Tasks : public Extension {
 public:
  void Start(trace_bpf& programs) override {
    threads_ = bpf_map__fd(programs.maps.python_threads);
    rules_ = bpf_map__fd(programs.maps.python_rules);
    asked_ = bpf_map__fd(programs.maps.task_questions);
    questions_.emplace(asked_, bpf_map__max_entries(programs.maps.task_questions));
    worker_ = std::jthread([this](const std::stop_token& stop) { Work(stop); });
  }

 private:
  struct Listing {
    absl::flat_hash_map<uint64_t, uint64_t> states;
    Nanos stale_at = 0;
    std::optional<bool> has_greenlets{};
  };

  struct Process {
    std::optional<CPython::Addresses> python;
    Listing listing;
    absl::flat_hash_map<uint64_t, Nanos> looked;  // By thread.
    bool has_loop = false;                        // Else no task awaits its pools' jobs.
    int pause = 0;                                // After a question that must be asked again.
  };

  void Work(const std::stop_token& stop) {
    GiveWay(100 * kMillisecond);
    const std::stop_callback wake(stop, [&] { eventfd_write(stopped_.get(), 1); });
    while (!stop.stop_requested()) {
      std::array<pollfd, 2> waits = {{{asked_, POLLIN}, {stopped_.get(), POLLIN}}};
      poll(waits.data(), waits.size(), kSecond / kMillisecond);
      questions_->Drain([&](std::span<const std::byte> bytes) {
        if (!stop.stop_requested()) Consider(RecordOf<task_question_record>(bytes));
      });
    }
  }

  void Consider(const task_question_record& record) {
    if (processes_.size() == kMostProcesses) processes_.clear();
    const auto [entry, first] = processes_.try_emplace(record.question.process);
    Process& process = entry->second;
    try {
      if (first && record.pid != 0) process.python = CPython::Find(record.pid);
      if (process.python) return Answer(process, *process.python, record);
    } catch (const Error& error) {
      if (IsRunning(record.pid))
        Log("Python's tasks in process {} are not followed: {}", record.pid, error.what());
      process.python.reset();
    }
    const task_question whole = {0, record.question.process, ASK_THREAD};
    const python_thread none{};
    bpf_map_update_elem(threads_, &whole, &none, BPF_ANY);
  }

  void Answer(Process& process, const CPython::Addresses& addresses,
              const task_question_record& record) const {
    const task_question& question = record.question;
    if (question.asked != ASK_THREAD) {
      const auto rule = RuleFor(CPython(record.pid, addresses), question, record.example);
      rule ? bpf_map_update_elem(rules_, &question, &*rule, BPF_ANY)
           : bpf_map_delete_elem(rules_, &question);
      // No example of some types will ever do.
      if (!rule) std::this_thread::sleep_for(std::chrono::milliseconds(process.pause));
      if (!rule) process.pause = std::min(process.pause + 1, kLongestPauseMillis);
      return;
    }
    if (process.looked.size() == kMostThreads) process.looked.clear();
    // A young process may not have begun its loop.
    const Nanos now = SteadyClock();
    Nanos& next = process.looked[record.example];
    if (now < next) return;
    Listing& listing = process.listing;
    const bool stale = now >= listing.stale_at;
    if (!stale && !listing.states.contains(question.subject)) return;
    next = now + std::min((now - BirthOf(record.pid)) / 16, kLookAgainAfter);
    const ProcessMemory::Glance glance;  // If it finds nothing, it is asked again.
    const CPython python(record.pid, addresses);
    if (stale) {
      listing = {python.ThreadStates()};
      listing.stale_at = now + std::ssize(listing.states) * kListLastsPerThread;
    }
    const auto found = listing.states.find(question.subject);
    if (found == listing.states.end()) return;
    const uint64_t state = found->second;
    if (python.ThreadPointer(state) != question.subject) return;
    std::optional<python_thread> thread = DescribeLoop(python, state);
    process.has_loop |= thread && thread->loop != 0;
    if (!thread && process.has_loop) thread = DescribeWorker(python, state, record.example);
    if (!thread && !listing.has_greenlets) listing.has_greenlets = HasGreenlets(record.pid);
    if (!thread && *listing.has_greenlets) thread = DescribeHub(python, question.subject);
    if (thread) bpf_map_update_elem(threads_, &question, &*thread, BPF_ANY);
  }

  int threads_ = -1;
  int rules_ = -1;
  absl::flat_hash_map<Id, Process> processes_;  // The worker's.

  int asked_ = -1;
  std::optional<RecordRing> questions_;
  Descriptor stopped_{eventfd(0, EFD_CLOEXEC), "make an eventfd"};
  std::jthread worker_;
};

}  // namespace

std::unique_ptr<Extension> ReadTasks() { return std::make_unique<Tasks>(); }

}  // namespace stitch::links
