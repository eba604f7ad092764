#include "analysis/slice/link/pipelines.h"

#include <algorithm>

#include "analysis/slice/connections.h"
#include "analysis/slice/link/inputs.h"
#include "analysis/slice/link/model.h"
#include "analysis/slice/link/timers.h"
#include "analysis/slice/work/calls.h"

namespace stitch::slice {
namespace {

// A request may simply need no call, so one pipeline does not settle that a process calls ahead.
constexpr int32_t kEnoughUnshown = 3;

Object* FindPipeline(Host& host, Id socket) {
  Object* client = host.objects.Find(socket);
  const bool found = client != nullptr && client->info.accepted &&
                     client->connection.framer() == Framer::kPipelined;
  return found ? client : nullptr;
}

bool MayLoop(const Thread& thread) { return thread.link.loops && thread.link.polled != 0; }

bool WorksInTurn(Host& host, const Thread& thread) {
  // Other polls may only put a time limit on a read.
  if (thread.link.juggles || IsTask(thread) || (thread.link.loops && thread.sched.epolled != 0))
    return false;
  const Process& process = host.processes[thread.info.process];
  return !Migrates(process) && !Lately(host, process.link.out_of_turn);
}

void NoteOutOfTurn(Host& host, Thread& reader) {
  reader.link.juggles = true;
  ProcessLink& link = host.processes[reader.info.process].link;
  link.out_of_turn = link.overlapped = host.now;
}

// Whether the calls of `before` may have been for `hop` too, which waited behind it and has none.
bool MayHaveCalledAhead(Host& host, const OpenHop& before, const OpenHop& hop) {
  return &before != &hop && before.socket == hop.socket && before.end >= hop.read &&
         HasCalls(host, before.job) && !HasCalls(host, hop.job);
}

// Whether the thread then seems to have held `before`'s reply back.
bool HasHeldBack(Host& host, const Thread& thread, const OpenHop& before, const OpenHop& hop) {
  const bool one_write = before.end >= thread.entered;
  return one_write ||
         (before.route == hop.route && CountCalls(host, *host.jobs.Find(before.job)) > 1);
}

// Two requests of a pipeline in a row, each with calls before its own reply, show work in turn.
void NoteCallsInTurn(Host& host, Thread& thread, const OpenHop& hop) {
  const bool called = HasCalls(host, hop.job);
  if (called && thread.link.took_turn > hop.read) {
    ProcessLink& link = host.processes[hop.process].link;
    link.in_turn = host.now;
    link.unshown = 0;
  }
  thread.link.took_turn = called ? host.now : 0;
}

void ObjectToPipeline(Host& host, const Object& client, OpenHop& hop) {
  hop.objections.Add(Objection::kPipeline);
  for (size_t later = 0; OpenHop* waiting = OpenHopBefore(host, client, later); ++later)
    waiting->objections.Add(Objection::kPipeline);
}

}  // namespace

void NoteOverlap(Host& host, const Thread& thread) {
  if (WorksInTurn(host, thread) && FindPipeline(host, thread.object) != nullptr) return;
  host.processes[thread.info.process].link.overlapped = host.now;
}

bool WaitsItsTurn(Host& host, const Thread& reader, const OpenHop& hop) {
  const Object* client = FindPipeline(host, hop.socket);
  if (client == nullptr || !WorksInTurn(host, reader)) return false;
  const OpenHop* before = OpenHopBefore(host, *client, 0);
  if (before == nullptr || !before->serving || before->reader != reader.id) return false;
  // It may have come back for the rest of that request. A loop comes back with a whole one in hand.
  return (MayLoop(reader) ? before->read : before->last_read) >= reader.entered;
}

OpenHop* HopInTurn(Host& host, const Thread& thread) {
  if (thread.link.juggles || thread.link.serving == 0) return nullptr;
  OpenHop* first = nullptr;
  const auto waits = [&](const Job& job) {
    const OpenHop* hop = host.hops.Find(job.hop);
    Object* client = hop != nullptr ? FindPipeline(host, hop->socket) : nullptr;
    first = client != nullptr ? HopOfStream(host, *client, 0) : nullptr;
    return first != nullptr && first != hop && !first->closed && first->reader == thread.id;
  };
  return FindInput(host, thread, 0, waits) != nullptr ? first : nullptr;
}

Job* JobInTurn(Host& host, Thread& thread, const Object& connection) {
  const OpenHop* hop = HopInTurn(host, thread);
  if (hop == nullptr) return nullptr;
  // It may be passing the whole pipeline on, or be a loop that has begun on the next request.
  const auto is_out = [](const OpenCall& open) { return open.call.end == 0 && !OnlySetsUp(open); };
  if (ByMessage(connection) || (MayLoop(thread) && AnyCall(host, hop->job, is_out))) {
    NoteOutOfTurn(host, thread);
    return nullptr;
  }
  const Edge edge(Rule::kPace, thread.link.serving);
  Job& first = *host.jobs.Find(hop->job);
  first.link.ticket = 0;
  Job* current = CurrentJob(host, thread);
  if (current == nullptr || current->hop || HopOf(host, *current) != hop)
    return &AddJob(host, thread, &first, edge);
  current->link.ticket = 0;
  Extend(*current, edge);
  return current;
}

void CheckTurn(Host& host, const Thread& writer, OpenHop& hop) {
  const Object* client = FindPipeline(host, hop.socket);
  Thread* reader = client != nullptr ? host.threads.Find(hop.reader) : nullptr;
  if (reader == nullptr || IsTask(*reader)) return;
  Process& process = host.processes[hop.process];
  ProcessLink& link = process.link;
  const bool others_wait = OpenHopBefore(host, *client, 0) != &hop && reader->link.serving > 1;
  if (reader->link.juggles) {
    // Order alone does not tell whose the calls were, and the model has yet to learn what does.
    if (others_wait && link.unshown == kEnoughUnshown && IsNovice(process))
      ObjectToPipeline(host, *client, hop);
    return;
  }
  if (reader != &writer || !WorksInTurn(host, *reader)) {
    if (others_wait && link.unshown == kEnoughUnshown) ObjectToPipeline(host, *client, hop);
    if (reader->link.serving > 1) NoteOutOfTurn(host, *reader);
    return;
  }
  // A call that is still out may be for a later request.
  if (others_wait && CallOut(host, hop) != nullptr) {
    ObjectToPipeline(host, *client, hop);
    link.unshown = kEnoughUnshown;
    return NoteOutOfTurn(host, *reader);
  }
  NoteCallsInTurn(host, *reader, hop);
  Job* last = host.jobs.Find(writer.work.job);
  OpenHop* before = last != nullptr ? HopOf(host, *last) : nullptr;
  if (before == nullptr || !MayHaveCalledAhead(host, *before, hop)) return;
  const bool held_back = HasHeldBack(host, writer, *before, hop);
  if (!held_back && Lately(host, link.in_turn)) return;
  before->objections.Add(Objection::kPipeline);
  ObjectToPipeline(host, *client, hop);
  link.unshown = held_back ? kEnoughUnshown : std::min(link.unshown + 1, kEnoughUnshown);
  if (link.unshown == kEnoughUnshown) NoteOutOfTurn(host, *reader);
}

}  // namespace stitch::slice
