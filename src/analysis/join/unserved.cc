#include "analysis/join/unserved.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "analysis/join/keys.h"
#include "analysis/join/roll.h"

namespace stitch::join {
namespace {

// Of each sort. All shards together have four times what Linux lets a listen queue hold.
constexpr size_t kMostInAShard = 16;

bool HasLapsed(const UnservedCall& call, Window now) {
  return call.window + (call.answered ? kHorizonWindows : kRememberedWindows) <= now;
}

bool IsMark(const UnservedCall& call) { return call.first == 1 && call.last == 0; }

auto Age(const UnservedCall& call) {
  return std::tuple(call.window, call.connection, call.answered, call.specimen, IsMark(call));
}

// A shard has a mark for answered calls and one for the others, for the latest call that it lost.
void Mark(const UnservedCall& lost, std::vector<UnservedCall>& calls) {
  const UnservedCall mark{lost.connection, lost.window, lost.answered, 1, 0};
  const auto known = std::ranges::find_if(calls, [&](const UnservedCall& call) {
    return IsMark(call) && call.answered == mark.answered;
  });
  if (known == calls.end()) return calls.push_back(mark);
  if (Age(*known) < Age(mark)) *known = mark;
}

}  // namespace

void LackingCalls::Add(const UnservedCall& call) {
  std::vector<UnservedCall>& calls = by_shard_[ShardOf(call.connection)];
  if (IsMark(call)) return Mark(call, calls);
  UnservedCall* oldest = nullptr;
  size_t alike = 0;
  for (UnservedCall& known : calls) {
    if (known.answered != call.answered || known.specimen != call.specimen || IsMark(known))
      continue;
    if (known.connection == call.connection) {
      if (HasLapsed(known, call.window)) known = call;
      known = {call.connection,
               call.window,
               call.answered,
               std::min(known.first, call.first),
               std::max(known.last, call.last),
               call.specimen};
      return;
    }
    if (alike++ == 0 || Age(known) < Age(*oldest)) oldest = &known;
  }
  if (alike < kMostInAShard) return calls.push_back(call);
  Mark(Age(*oldest) < Age(call) ? std::exchange(*oldest, call) : call, calls);
}

void LackingCalls::Remove(uint64_t connection, Window window) {
  const auto shard = by_shard_.find(ShardOf(connection));
  if (shard == by_shard_.end()) return;
  std::erase_if(shard->second, [&](const UnservedCall& call) {
    return call.connection == connection && call.window == window && !IsMark(call);
  });
}

bool LackingCalls::Has(Link hop, Window now) const {
  const auto shard = by_shard_.find(ShardOf(hop.connection));
  return shard != by_shard_.end() && std::ranges::any_of(shard->second, [&](const auto& call) {
           return call.connection == hop.connection && call.first <= hop.position &&
                  hop.position <= call.last && !HasLapsed(call, now);
         });
}

Forgotten LackingCalls::MayHaveLost(uint64_t connection, Window now) const {
  Forgotten lost = Forgotten::kNone;
  const auto shard = by_shard_.find(ShardOf(connection));
  if (shard == by_shard_.end()) return lost;
  for (const UnservedCall& call : shard->second) {
    if (IsMark(call) && !HasLapsed(call, now))
      lost = std::max(lost, call.answered ? Forgotten::kAnswered : Forgotten::kGivenUp);
  }
  return lost;
}

std::vector<UnservedCall> LackingCalls::All(Window now) const {
  std::vector<UnservedCall> all;
  for (const auto& [shard, calls] : by_shard_) {
    std::ranges::copy_if(calls, std::back_inserter(all),
                         [&](const UnservedCall& call) { return !HasLapsed(call, now); });
  }
  std::ranges::sort(all, {}, Age);
  return all;
}

size_t LackingCalls::MemoryBytes() const {
  return by_shard_.size() * (4 * kMostInAShard + 2) * sizeof(UnservedCall);
}

}  // namespace stitch::join
