#include "cluster/results/assembly/room.h"

namespace stitch::results {

void Room::Reserve(uint64_t bytes, Rank rank, Task granted) {
  halves_[rank != Rank::kFresh].waiting.emplace_back(bytes, std::move(granted));
  Grant(halves_[rank != Rank::kFresh]);
}

void Room::Release(uint64_t bytes, Rank rank) {
  halves_[rank != Rank::kFresh].used -= bytes;
  budget_.Add(Budget::kResultMemory, -static_cast<int64_t>(bytes));
  Grant(halves_[rank != Rank::kFresh]);
}

void Room::Grant(Half& half) {
  for (; !half.waiting.empty(); half.waiting.pop_front()) {
    auto& [bytes, granted] = half.waiting.front();
    if (half.used > 0 && (budget_.tight() || half.used + bytes > this->half())) return;
    half.used += bytes;
    budget_.Add(Budget::kResultMemory, static_cast<int64_t>(bytes));
    loop_.Post(std::move(granted));
  }
}

}  // namespace stitch::results
