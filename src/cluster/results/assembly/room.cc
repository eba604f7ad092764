#include "cluster/results/assembly/room.h"

namespace stitch::results {

void Room::Reserve(uint64_t bytes, bool yields, Task granted) {
  halves_[yields].waiting.emplace_back(bytes, std::move(granted));
  Grant(halves_[yields]);
}

void Room::Release(uint64_t bytes, bool yields) {
  halves_[yields].used -= bytes;
  budget_.Add(Budget::kResultMemory, -static_cast<int64_t>(bytes));
  Grant(halves_[yields]);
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
