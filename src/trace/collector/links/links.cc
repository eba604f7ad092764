#include "trace/collector/links/links.h"

#include <algorithm>
#include <ranges>

#include "base/core/log.h"
#include "trace/event/frame.h"

namespace stitch::links {
namespace {

// More requests than this with the same content say too little to be worth an event.
constexpr size_t kMostTied = 8;
static_assert(kMostTied < Bearers::kMostInHand);
constexpr size_t kFarthestRead = 256;  // In events.
constexpr Nanos kRemembered = 300 * kSecond;

using InHand = Bearers::InHand;

// Of those that the calling thread has read, if any: the oldest with the fewest calls.
InHand& NextInLine(Bearers& bearers, Id thread) {
  return *std::ranges::min_element(bearers.in_hand, {}, [&](const InHand& one) {
    return std::pair(one.reader != thread, one.calls);
  });
}

bool Names(const RequestName& request, Id socket, int32_t stream) {
  return request.socket == socket && request.stream == static_cast<uint32_t>(stream);
}

// Whether the last that the thread has read, from any but the call's socket, was from the client.
bool FollowsRead(const Event& link, std::span<const Event> earlier) {
  for (const Event& event : earlier | std::views::reverse | std::views::take(kFarthestRead)) {
    if (event.thread == link.thread && event.type == Type::kExit && event.op == Op::kRead &&
        event.value > 0 && event.object != link.object)
      return event.object == link.position;
  }
  return false;
}

}  // namespace

Links::Reader Links::ReaderOf(Witness witness) {
  return witness == Witness::kPointer ? kPointers : witness >= Witness::kTask ? kTasks : kIds;
}

Links::Process& Links::ProcessOf(const ThreadInfo& thread, Nanos now) {
  Process& process = processes_[thread.process];
  process.used = now;
  return process;
}

void Links::Judge(const ThreadInfo& thread, Reader reader, bool agreed, Nanos now) {
  Trust& trust = ProcessOf(thread, now).trust[reader];
  if (!trust.Note(agreed)) return;
  const char* what =
      std::array{"its own pointers", "the ids that they repeat", "its tasks"}[reader];
  if (trust.counts()) return Log("linking the calls of process {} by {}", thread.pid, what);
  Log("no longer linking the calls of process {} by {}, which disagree with its events", thread.pid,
      what);
}

void Links::BeginRequest(const Event& frame, const Marks& marks) {
  const ThreadInfo* thread = catalog_.FindThread(frame.thread);
  if (thread == nullptr) return;
  requests_.Expire(frame.time);
  requests_.Begin(thread->process, ++ProcessOf(*thread, frame.time).requests, frame, marks);
  answers_[frame.thread % answers_.size()].thread = 0;
}

std::optional<Links::Found> Links::FindById(const ThreadInfo& thread, const Marks& marks,
                                            Nanos now) {
  std::optional<Found> best;
  for (size_t mark = 0; IsId(mark); ++mark) {
    Bearers* bearers = requests_.Find(thread.process, marks[mark]);
    if (bearers == nullptr) continue;
    const size_t in_hand = bearers->in_hand.size();
    const bool unique = in_hand + bearers->answered == 1;
    if (!unique && (in_hand == 0 || in_hand > kMostTied)) continue;
    Found found = {bearers->last_answered,
                   in_hand > 1                                           ? Witness::kOldest
                   : unique && !bearers->recurs && requests_.SawAll(now) ? Witness::kUniqueId
                                                                         : Witness::kContent,
                   in_hand == 0};
    if (!found.late) {
      InHand& next = NextInLine(*bearers, thread.id);
      found.request = next.name;
      ++next.calls;
    }
    if (best && best->by == Witness::kUniqueId && unique && best->request != found.request) {
      Judge(thread, kIds, false, now);
      return std::nullopt;
    }
    if (!best || found.by < best->by) best = found;
  }
  return best;
}

std::optional<Links::Found> Links::FindByContent(const ThreadInfo& thread, const Event& frame,
                                                 const Marks& marks) {
  const ObjectInfo* socket = catalog_.FindObject(frame.object);
  if (socket == nullptr) return std::nullopt;
  Server& server = servers_[{thread.process, socket->remote.port}];
  server.used = frame.time;
  const bool by_ids = ProcessOf(thread, frame.time).trust[kIds].counts();
  std::optional<Found> best;
  for (size_t mark = kTargetAndUser; mark < kMarks; ++mark) {
    if (marks[mark] == 0) continue;
    Bearers* bearers = requests_.Find(thread.process, marks[mark]);
    const bool repeated = bearers != nullptr && !bearers->in_hand.empty();
    // What is the same each time shows nothing: neither a health check, nor a call to `/` from a
    // server that is asked for `/` itself.
    if (std::exchange(server.last[mark][repeated], marks[mark]) != marks[mark])
      server.repeats[mark].Note(repeated);
    if (best || !repeated || !server.repeats[mark].counts() || bearers->in_hand.size() > kMostTied)
      continue;
    InHand& next = NextInLine(*bearers, thread.id);
    // Where calls repeat their requests' ids, one of another trace is for a request that went
    // unseen.
    if (by_ids && marks[kTrace] != 0 && next.trace != 0 && next.trace != marks[kTrace]) continue;
    ++next.calls;
    best = {next.name, bearers->in_hand.size() == 1 ? Witness::kContent : Witness::kOldest};
  }
  return best;
}

std::optional<Event> Links::BeginCall(const Event& frame, const Marks& marks) {
  const ThreadInfo* thread = catalog_.FindThread(frame.thread);
  if (thread == nullptr || !processes_.contains(thread->process)) return std::nullopt;
  requests_.Expire(frame.time);
  Process& process = ProcessOf(*thread, frame.time);
  const std::optional<Found> by_id = FindById(*thread, marks, frame.time);
  if (by_id && !by_id->late && by_id->by != Witness::kOldest) {
    const uint32_t turn = by_id->request.turn;
    if (std::exchange(process.named, turn) + 1 == turn || turn == process.requests)
      Judge(*thread, kIds, true, frame.time);
  }
  std::optional<Found> found = process.trust[kIds].counts() ? by_id : std::nullopt;
  if (!found || found->by == Witness::kOldest) {
    const std::optional<Found> by_content = FindByContent(*thread, frame, marks);
    if (!found || (by_content && by_content->by == Witness::kContent)) found = by_content;
  }
  CallOn(frame.object) = {frame.object, static_cast<uint32_t>(frame.value),
                          by_id.value_or(found.value_or(Found()))};
  if (!found || process.trust[kPointers].counts()) return std::nullopt;
  const RequestName& request = found->request;
  const uint32_t later = request.stream == 0 ? requests_.Later(request) : 0;
  return Event{.time = frame.time,
               .thread = frame.thread,
               .object = frame.object,
               .position = request.socket,
               .value = static_cast<int32_t>(request.stream),
               .type = Type::kServes,
               .flags = static_cast<uint8_t>(found->by),
               .syscall = static_cast<uint16_t>(std::min<uint32_t>(later, UINT16_MAX))};
}

bool Links::Admit(const Event& link, std::span<const Event> earlier) {
  const ThreadInfo* thread = catalog_.FindThread(link.thread);
  const ObjectInfo* client = catalog_.FindObject(link.position);
  if (thread == nullptr || client == nullptr) return false;
  const auto by = static_cast<Witness>(link.flags);
  const Reader reader = ReaderOf(by);
  const Trust& trust = ProcessOf(*thread, link.time).trust[reader];
  Call& call = CallOn(link.object);
  if (call.socket != link.object) call = {link.object};
  const Found echoed =
      std::exchange(call.found, {{link.position, static_cast<uint32_t>(link.value)}, by});
  const bool compared = echoed.request.socket != 0 && ReaderOf(echoed.by) == kIds;
  const bool same = compared && echoed.request.socket == link.position;
  if (!client->accepted || (compared && echoed.by == Witness::kUniqueId && !same)) {
    Judge(*thread, reader, false, link.time);
    return false;
  }
  // A busy loop of tasks seldom calls straight after a read.
  const bool awaited = reader == kTasks && requests_.HasOpen(link.position);
  if (same || awaited || FollowsRead(link, earlier)) Judge(*thread, reader, true, link.time);
  return trust.counts();
}

void Links::NoteAnswer(const Event& frame) {
  const Call& call = CallOn(frame.object);
  const bool known = call.socket == frame.object && call.found.request.socket != 0 &&
                     call.stream == static_cast<uint32_t>(frame.value);
  Found& answer = answers_[frame.thread % answers_.size()] = call.found;
  answer.thread = known ? frame.thread : 0;
}

void Links::NoteReply(const Event& frame) {
  if (frame.flags & (kFrameEnds | kFrameReset))
    requests_.End(frame.object, frame.value, frame.time);
  Found& answer = answers_[frame.thread % answers_.size()];
  if (answer.thread != frame.thread) return;
  answer.thread = 0;
  const ThreadInfo* thread = catalog_.FindThread(frame.thread);
  const bool agreed = Names(answer.request, frame.object, frame.value);
  // A loop may turn to another request at any time. But an id whose request was over is rather one
  // that a worker has kept by mistake.
  const bool proves = answer.by <= Witness::kUniqueId || answer.by == Witness::kTask;
  if (thread != nullptr && proves && (agreed || answer.late))
    Judge(*thread, ReaderOf(answer.by), agreed, frame.time);
}

std::optional<Event> Links::Take(const Event& frame, bool accepted, const Marks* marks) {
  if (frame.flags & kFrameControl) return std::nullopt;
  const bool asks = (frame.op == Op::kRead) == accepted;
  if (asks && (frame.flags & kFrameBegins)) {
    if (!accepted) return BeginCall(frame, marks != nullptr ? *marks : Marks());
    BeginRequest(frame, marks != nullptr ? *marks : Marks());
  } else if (!accepted) {
    if (!asks) NoteAnswer(frame);
  } else if (frame.flags & kFrameLost) {
    requests_.EndAll(frame.object, frame.time);
    requests_.NoteMissed(frame.time);
  } else if (!asks) {
    NoteReply(frame);
  } else if (frame.flags & kFrameReset) {
    requests_.End(frame.object, frame.value, frame.time);
  }
  return std::nullopt;
}

void Links::Tick(Nanos now) {
  requests_.Expire(now);
  const auto unused = [&](const auto& entry) { return now - entry.second.used > kRemembered; };
  absl::erase_if(processes_, unused);
  absl::erase_if(servers_, unused);
}

}  // namespace stitch::links
