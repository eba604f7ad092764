// What the join is told of queues: the notes of hops, and each tier's notice.
#pragma once

#include <string>
#include <vector>

#include "analysis/graph/queue_notes.h"
#include "analysis/slice/host.h"

namespace stitch::slice {

struct Put;
struct Taken;

// `length` is as in a QueueNote.
void TellPut(Host& host, const Thread& thread, const Put& put, uint32_t length);
void TellTaken(Host& host, const Thread& thread, QueueNote::Step step, const Taken& message,
               Nanos time);
void TellEmpty(Host& host, const Thread& thread, Id queue);

// Gathers a hop's notes while its work is still there.
class HopNotes {
 public:
  HopNotes(Host& host, const OpenHop& open);
  // `hop` was made of that one. It then points into this object.
  void AddTo(Hop& hop);

 private:
  struct OfCall {
    Link link;  // None for the job's own note, and for a put with no call.
    QueueNote note;
  };

  std::vector<OfCall> notes_;
  WireWriter bytes_;
};

// For a job that is still open.
std::string NoteOfJob(Host& host, const OpenHop& open);

struct TierNotice {
  std::string tier;
  std::string notes;
};
// Those of the window that is being emitted.
std::vector<TierNotice> TakeNotices(Host& host);

}  // namespace stitch::slice
