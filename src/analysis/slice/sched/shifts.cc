#include "analysis/slice/sched/shifts.h"

namespace stitch::slice {
namespace {

constexpr size_t kMostVacancies = 64;

}  // namespace

void BeginShift(Host& host, const Thread& parent, const Thread& child) {
  if (parent.info.process == child.info.process || child.info.process == 0) return;
  Shift shift = {.first_thread = child.id, .parent = parent.info.process};
  if (Process* above = host.processes.Find(shift.parent);
      above != nullptr && !above->shift.vacancies.empty()) {
    shift.relieved = above->shift.vacancies.back();
    above->shift.vacancies.pop_back();
  }
  Process& process = host.processes[child.info.process];
  process.seen = host.now;
  process.shift = shift;
}

void EndShift(Host& host, const Thread& ended) {
  Process* process = host.processes.Find(ended.info.process);
  if (process == nullptr || process->shift.first_thread != ended.id || process->shift.ready == 0)
    return;
  process->seen = host.now;
  Process& above = host.processes[Id{process->shift.parent}];
  above.seen = host.now;
  std::vector<Id>& vacancies = above.shift.vacancies;
  if (vacancies.size() == kMostVacancies) vacancies.erase(vacancies.begin());
  vacancies.push_back(ended.info.process);
}

void NoteFirstAccept(Host& host, Thread& thread) {
  thread.sched.accepts = true;
  Process* process = host.processes.Find(thread.info.process);
  if (process == nullptr || process->shift.first_thread == 0 || process->shift.ready != 0) return;
  host.sched.last_ready = process->shift.ready = host.now;
}

}  // namespace stitch::slice
