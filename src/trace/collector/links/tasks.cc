#include "trace/collector/links/tasks.h"

#include <absl/container/flat_hash_map.h>
#include <bpf/bpf.h>

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "base/core/log.h"
#include "trace/collector/give_way.h"
#include "trace/collector/links/python_rules.h"
#include "trace/collector/proc.h"
#include "trace/collector/programs.h"

namespace stitch::links {
namespace {

constexpr size_t kMostProcesses = 1 << 12;
constexpr size_t kMostQuestions = 1 << 12;
// Finding a thread's loop takes some hundred reads.
constexpr Nanos kLookAgainAfter = 10 * kSecond;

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
    worker_ = std::jthread([this](const std::stop_token& stop) { Work(stop); });
  }

  void Take(uint64_t kind, std::span<const std::byte> bytes) override {
    if (kind != RECORD_TASK_QUESTION) return;
    const auto record = RecordOf<task_question_record>(bytes);
    if (record.question.asked != ASK_THREAD) hurry_until_ = SteadyClock() + kSecond / 4;
    const std::lock_guard lock(mutex_);
    if (questions_.size() == kMostQuestions) {
      bpf_map_delete_elem(rules_, &record.question);  // So it will be asked again.
      return;
    }
    questions_.push_back(record);
    asked_.notify_one();
  }

  // Each answer lets a walk go one step further, to the next question.
  void Step(Harvest& harvest) override { harvest.hurry |= SteadyClock() < hurry_until_; }

 private:
  struct Process {
    std::optional<CPython::Addresses> python;
    absl::flat_hash_map<uint64_t, Nanos> looked;  // By thread.
    bool has_loop = false;                        // Else no task awaits its pools' jobs.
  };

  void Work(const std::stop_token& stop) {
    GiveWay(100 * kMillisecond);
    std::unique_lock lock(mutex_);
    while (asked_.wait(lock, stop, [&] { return !questions_.empty(); })) {
      const auto questions = std::exchange(questions_, {});
      lock.unlock();
      for (const task_question_record& record : questions) {
        if (stop.stop_requested()) return;
        Consider(record);
      }
      lock.lock();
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
      return;
    }
    if (process.looked.size() == kMostProcesses) process.looked.clear();
    // A young process may not have begun its loop.
    const Nanos now = SteadyClock();
    Nanos& next = process.looked[record.example];
    if (now < next) return;
    next = now + std::min((now - BirthOf(record.pid)) / 16, kLookAgainAfter);
    const ProcessMemory::Glance glance;  // If it finds nothing, it is asked again.
    const CPython python(record.pid, addresses);
    const uint64_t state = python.ThreadState(question.subject);
    if (state == 0) return;
    std::optional<python_thread> thread = DescribeLoop(python, state);
    process.has_loop |= thread && thread->loop != 0;
    if (!thread && process.has_loop) thread = DescribeWorker(python, state, record.example);
    if (!thread && HasGreenlets(record.pid)) thread = DescribeHub(python, question.subject);
    if (thread) bpf_map_update_elem(threads_, &question, &*thread, BPF_ANY);
  }

  Nanos hurry_until_ = 0;
  int threads_ = -1;
  int rules_ = -1;
  absl::flat_hash_map<Id, Process> processes_;  // The worker's.

  std::mutex mutex_;
  std::condition_variable_any asked_;
  std::vector<task_question_record> questions_;  // Guarded by mutex_.
  std::jthread worker_;
};

}  // namespace

std::unique_ptr<Extension> ReadTasks() { return std::make_unique<Tasks>(); }

}  // namespace stitch::links
