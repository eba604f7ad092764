#include "trace/collector/queues/steps.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "base/core/keyed_hash.h"

namespace stitch::queues {
namespace {

void AddStep(const Event& transfer, QueueStep step, Id queue, uint32_t value,
             std::vector<Event>& events) {
  events.push_back({transfer.time, transfer.thread, transfer.object, queue,
                    static_cast<int32_t>(value), Type::kQueue, Op::kOther,
                    static_cast<uint8_t>(step)});
}

void AddMessage(const Event& transfer, MessageMark mark, uint8_t bits, std::vector<Event>& events) {
  events.push_back({transfer.time, transfer.thread, transfer.object, static_cast<uint32_t>(mark),
                    static_cast<int32_t>(mark >> 32), Type::kMessage, Op::kOther, bits});
}

// The child may be well into the job before the write returns, so it is told from the write's
// entry.
void AddHandOver(Event write, uint32_t size, Id queue, MessageMark mark, uint8_t bits,
                 std::vector<Event>& events) {
  constexpr size_t kLookBack = 8192;
  const auto recent = events | std::views::reverse | std::views::take(kLookBack);
  const auto entry = std::ranges::find_if(recent, [&](const Event& event) {
    return event.thread == write.thread && event.type == Type::kEnter;
  });
  auto place = events.end();
  if (entry != recent.end() && entry->object == write.object && entry->time < write.time) {
    write.time = entry->time;
    place = events.begin() + (&*entry - events.data()) + 1;
  }
  std::vector<Event> told;
  AddStep(write, QueueStep::kHandOver, queue, write.position + size, told);
  AddMessage(write, mark, bits, told);
  events.insert(place, told.begin(), told.end());
}

}  // namespace

// A cluster gives readers the keyed ids of names that they type, so marks have a key of their own.
void Steps::UseSecret(const std::string& secret) {
  if (secret == secret_) return;
  secret_ = secret;
  key_ = secret.empty() ? "" : secret + "messages";
}

MessageMark Steps::MarkOf(const Message& message) const {
  if (message.digest == 0 || key_.empty()) return 0;
  const auto bytes = std::bit_cast<std::array<char, sizeof message.digest>>(message.digest);
  return KeyedHash(key_, {bytes.data(), bytes.size()});
}

void Steps::Add(const Event& transfer, Id process, Id queue, Talk& talk,
                std::vector<Event>& events) {
  const bool taken = talk.step == QueueStep::kTake || talk.step == QueueStep::kDeliver;
  AddStep(transfer, talk.step, queue, taken ? talk.messages.size() : talk.value, events);
  for (Message& message : talk.messages) {
    const MessageMark mark = MarkOf(message);
    AddMessage(transfer, mark, message.bits, events);
    // With no id, order must tell its hand-over, which may have been missed.
    if (!taken || (message.ids.empty() && transfer.time < watched_[process % watched_.size()]))
      continue;
    if (held_.size() == kMostHeld) held_.pop_front();
    held_.push_back({process, queue, mark, message.bits, std::move(message.ids)});
  }
}

// Messages share ids, as of their sender or their parent. So the write's first id must be the
// message's, and of several such the one with the most in common is taken.
void Steps::AddPipeWrite(const Event& transfer, uint32_t size, Id process, std::string_view bytes,
                         std::vector<Event>& events) {
  std::vector<uint64_t> ids;
  AddIdsIn(bytes, ids);
  auto best = held_.end();
  ptrdiff_t most = 0;
  bool guessed = false;
  for (auto at = held_.begin(); at != held_.end(); ++at) {
    if (at->process != process) continue;
    const auto has = [&](uint64_t id) { return std::ranges::count(at->ids, id) > 0; };
    const ptrdiff_t shared = at->ids.empty()               ? 1
                             : !ids.empty() && has(ids[0]) ? 1 + std::ranges::count_if(ids, has)
                                                           : 0;
    guessed = shared > most ? shared == 1 : guessed || (shared == most && most > 0);
    if (shared > most) std::tie(best, most) = std::pair(at, shared);
  }
  if (best == held_.end()) {
    // It was taken before the collector started.
    const auto feed = feeds_.find(transfer.object);
    if (feed == feeds_.end() || ids.empty()) return;
    return AddHandOver(transfer, size, feed->second, 0, kMessageIsGuessed, events);
  }
  AddHandOver(transfer, size, best->queue, best->mark,
              best->bits | (guessed ? kMessageIsGuessed : 0), events);
  if (feeds_.size() == kMostHeld) feeds_.clear();
  if (!guessed) feeds_[transfer.object] = best->queue;
  held_.erase(best);
}

}  // namespace stitch::queues
