#include "analysis/join/unserved.h"

#include <algorithm>
#include <tuple>

#include "analysis/join/keys.h"
#include "analysis/join/roll.h"

namespace stitch::join {
namespace {

// Of each sort. All shards together have four times what Linux lets a listen queue hold.
constexpr size_t kMostInAShard = 16;

bool HasLapsed(const UnservedCall& call, Window now) {
  return call.window + (call.answered ? kHorizonWindows : kRememberedWindows) <= now;
}

auto Age(const UnservedCall& call) {
  return std::tuple(call.window, call.connection, call.answered);
}

}  // namespace

void LackingCalls::Add(const UnservedCall& call) {
  std::vector<UnservedCall>& calls = by_shard_[ShardOf(call.connection)];
  UnservedCall* oldest = nullptr;
  size_t alike = 0;
  for (UnservedCall& known : calls) {
    if (known.answered != call.answered) continue;
    if (known.connection == call.connection) {
      if (HasLapsed(known, call.window)) known = call;
      known = {call.connection, call.window, call.answered, std::min(known.first, call.first),
               std::max(known.last, call.last)};
      return;
    }
    if (alike++ == 0 || Age(known) < Age(*oldest)) oldest = &known;
  }
  if (alike < kMostInAShard) return calls.push_back(call);
  if (Age(*oldest) < Age(call)) *oldest = call;
}

void LackingCalls::Remove(uint64_t connection, Window window) {
  const auto shard = by_shard_.find(ShardOf(connection));
  if (shard == by_shard_.end()) return;
  std::erase_if(shard->second, [&](const UnservedCall& call) {
    return call.connection == connection && call.window == window;
  });
}

bool LackingCalls::Has(Link hop, Window now) const {
  const auto shard = by_shard_.find(ShardOf(hop.connection));
  return shard != by_shard_.end() && std::ranges::any_of(shard->second, [&](const auto& call) {
           return call.connection == hop.connection && call.first <= hop.position &&
                  hop.position <= call.last && !HasLapsed(call, now);
         });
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
  return by_shard_.size() * 2 * kMostInAShard * sizeof(UnservedCall);
}

}  // namespace stitch::join
