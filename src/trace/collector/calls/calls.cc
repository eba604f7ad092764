#include "trace/collector/calls/calls.h"

#include "trace/collector/calls/descriptors.h"
#include "trace/collector/calls/omissions.h"
#include "trace/collector/calls/overlaps.h"
#include "trace/collector/calls/overtaken.h"
#include "trace/event/syscall.h"

namespace stitch {
namespace {

class Calls : public Extension {
 public:
  explicit Calls(Catalog& catalog) : catalog_(catalog), descriptors_(catalog) {}

  void Step(Harvest& harvest) override {
    const std::span<Event> events = harvest.events;
    if (harvest.hole_end != 0) omissions_.Forget(harvest.hole_end);
    overlaps_.Begin(events);
    with_closes_.clear();
    size_t copied = 0;
    uint64_t unseen = 0;
    for (size_t index = 0; index < events.size(); ++index) {
      // An exit mostly follows its entry, and the processor foresees that better in one turn.
      if (events[index].type == Type::kEnter) {
        Enter(events[index], index);
        if (index + 1 == events.size() || events[index + 1].type == Type::kEnter) continue;
        ++index;
      }
      Event& event = events[index];
      unseen += omissions_.Before(event);
      if (event.type == Type::kExit) {
        if ((event.flags & FLAG_COUNTED) != 0)
          overtaken_.Mend(events.first(index + 1).subspan(copied));
        Exit(events, index);
        descriptors_.NoteExit(event.thread);
        overlaps_.NoteRunning(event);
      } else if (event.type == Type::kSwitchIn) {
        overlaps_.NoteRunning(event);
      } else if (event.type == Type::kEnd && std::exchange(event.value, 0) != 0) {
        with_closes_.insert(with_closes_.end(), &events[std::exchange(copied, index)], &event);
        CloseAll(event);
      }
    }
    harvest.unseen += unseen;
    harvest.raced = std::exchange(raced_, false);
    if (with_closes_.empty()) return;
    with_closes_.insert(with_closes_.end(), events.begin() + copied, events.end());
    harvest.events = with_closes_;
  }

 private:
  void Enter(Event& event, size_t index) {
    if (event.op != Op::kRead && event.op != Op::kWrite && event.op != Op::kConnect) return;
    if (event.value > 0) descriptors_.Use(event.thread, event.value - 1, event.object);
    event.value = 0;
    if (overlaps_.Enter(index)) NoteRace(event.object);
  }

  // Nothing goes by the positions of an eventfd.
  void NoteRace(Id object) {
    const ObjectInfo* info = raced_ ? nullptr : catalog_.FindObject(object);
    raced_ |= info != nullptr && info->kind != ObjectKind::kEventFd;
  }

  void Exit(std::span<Event> events, size_t index) {
    Event& event = events[index];
    if (event.flags >= FLAG_COUNTED && overlaps_.Check(index)) NoteRace(event.object);
    if (event.op == Op::kAccept && event.value >= 0)
      descriptors_.Use(event.thread, event.value, event.object);
    if (event.op != Op::kClose) return;
    event.object = descriptors_.Close(event.thread, event.position - 1, event.object);
    event.position = 0;
    Event& entry = events[index == 0 ? 0 : index - 1];
    if (entry.type == Type::kEnter && entry.thread == event.thread) entry.object = event.object;
  }

  // The kernel closes the descriptors of a process that ends.
  void CloseAll(const Event& end) {
    for (const Id object : descriptors_.CloseAll(end.thread)) {
      for (const Type type : {Type::kEnter, Type::kExit})
        with_closes_.push_back(
            {end.time, end.thread, object, 0, 0, type, Op::kClose, 0, sys::exit_group});
    }
  }

  Catalog& catalog_;
  Descriptors descriptors_;
  Omissions omissions_;
  Overlaps overlaps_;
  Overtaken overtaken_;
  std::vector<Event> with_closes_;
  bool raced_ = false;
};

}  // namespace

std::unique_ptr<Extension> CompleteCalls(Catalog& catalog) {
  return std::make_unique<Calls>(catalog);
}

}  // namespace stitch
