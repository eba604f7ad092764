// Puts what another release has stored into an empty state.
#pragma once

#include <tuple>

#include "analysis/slice/stream.h"

namespace stitch::slice::carry {

class Takeover {
 public:
  explicit Takeover(StreamState& state) : state_(state) {}

  // For the hop, job or call that had this serial. It may be yet to come, or gone.
  template <typename T>
  void Refer(uint32_t serial, Ref<T>& ref) {
    if (serial == 0) return;
    Ref<T>& known = std::get<Renumbering<T>>(refs_)[serial];
    if (!known) {
      Host& host = state_.host;
      T& entry = std::get<Pool<T>&>(std::tie(host.hops, host.jobs, host.calls)).Add();
      known = std::exchange(entry.self, {entry.self.slot});
    }
    ref = known;
  }

  // Drops the entries that never came, and works out what follows from the rest.
  void Finish();

 private:
  template <typename T>
  using Renumbering = absl::flat_hash_map<uint32_t, Ref<T>>;

  StreamState& state_;
  std::tuple<Renumbering<OpenHop>, Renumbering<Job>, Renumbering<OpenCall>> refs_;
};

// Each of these adds an item, which `read` fills in.
template <typename T>
void ReadItem(Pool<T>& pool, auto read) {
  T entry;
  read(entry);
  if (T* place = pool.Find(entry.self)) *place = std::move(entry);
}
template <typename T>
void ReadItem(IdTable<T>& table, auto read) {
  T entry;
  read(entry);
  std::swap(table[entry.id], entry);
}
void ReadItem(Timeline& timeline, auto read) {
  Span span;
  read(span);
  timeline.Append(span.start, span.activity);
}
void ReadItem(std::ranges::range auto& items, auto read) { read(items.emplace_back()); }

}  // namespace stitch::slice::carry
