// Tables whose entries keep their addresses, and whose order depends only on what was done to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "analysis/slice/small_vector.h"
#include "trace/event/event.h"

namespace stitch::slice {

// Names an entry of a Pool<T>, and nothing once that entry is gone.
template <typename T>
struct Ref {
  uint32_t slot = 0;
  uint32_t serial = 0;  // 0 for none.

  explicit operator bool() const { return serial != 0; }
  auto operator<=>(const Ref&) const = default;
  bool operator==(const Ref& other) const {
    return std::bit_cast<uint64_t>(*this) == std::bit_cast<uint64_t>(other);
  }
};

template <typename T>
void Prefetch(const T& entry) {
  for (size_t line = 0; line < sizeof entry; line += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + line);
  }
}

// New entries for one table. A large table's are allocated many at a time, so that they lie side by
// side, and a sweep of an overflowed heap maps each of their pages once.
template <typename T>
class Spares {
 public:
  std::unique_ptr<T> Take(size_t table_size) {
    if (spares_.empty()) {
      spares_.resize(1 + table_size / 16);
      std::ranges::generate(spares_, [] { return std::make_unique<T>(); });
      std::ranges::sort(spares_, std::greater());
    }
    std::unique_ptr<T> entry = std::move(spares_.back());
    spares_.pop_back();
    return entry;
  }

 private:
  std::vector<std::unique_ptr<T>> spares_;
};

// T has a member `Ref<T> self`.
template <typename T>
class Pool {
 public:
  Pool() = default;
  Pool(Pool&&) = default;

  T& Add() {
    if (free_.empty()) [[unlikely]] {
      AddSlot();
    }
    Slot& slot = first_[free_.back()];
    if (++serial_ == kFree) serial_ = 1;
    slot.serial = serial_;
    // An entry is cleared as it is taken, when it has to come into the cache anyway.
    std::destroy_at(slot.entry.get());
    T& entry = *new (slot.entry.get()) T;
    entry.self = {free_.back(), serial_};
    free_.pop_back();
    if (!free_.empty()) Prefetch(*first_[free_.back()].entry);
    return entry;
  }
  void Remove(T& entry) {
    free_.push_back(entry.self.slot);
    first_[entry.self.slot].serial = kFree;
  }
  T* Find(Ref<T> ref) const {
    const Slot& slot = first_[ref.slot];
    if (slot.serial != ref.serial) return nullptr;
    T* const entry = slot.entry.get();
    __builtin_assume(entry != nullptr);
    return entry;
  }
  // `visit` may remove entries.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const Slot& slot : slots_) {
      if (slot.serial != kFree) visit(*slot.entry);
    }
  }
  size_t size() const { return slots_.size() - free_.size(); }
  size_t capacity() const { return slots_.size(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(slots_, free_, serial_);
    if (!slots_.empty()) first_ = slots_.data();
  }

 private:
  // No Ref has this serial, so an empty one needs no test of its own.
  static constexpr uint32_t kFree = UINT32_MAX;

  struct Slot {
    std::unique_ptr<T> entry;
    uint32_t serial = kFree;

    template <typename Archive>
    void Transfer(Archive& archive) {
      if (entry == nullptr) entry = std::make_unique<T>();
      uint32_t stored = serial == kFree ? 0 : serial;
      archive(stored);
      serial = stored == 0 ? kFree : stored;
      if (stored != 0 || Archive::kDescribing) archive(*entry);
    }
  };

  [[gnu::noinline]] void AddSlot() {
    free_.push_back(slots_.size());
    slots_.push_back({spares_.Take(slots_.size())});
    first_ = slots_.data();
  }

  static inline Slot no_slot_;
  Slot* first_ = &no_slot_;
  std::vector<Slot> slots_;
  SmallVector<uint32_t, 2> free_;
  uint32_t serial_ = 0;
  Spares<T> spares_;
};

// Entries by the stream's ids. T has a member `Id id`.
template <typename T>
class IdTable {
 public:
  IdTable() = default;
  IdTable(IdTable&&) = default;

  // Id 0 finds nothing, even if it has an entry.
  T* Find(Id id) { return id != 0 ? LookUp(id) : nullptr; }
  // Adds the entry if it is missing.
  T& operator[](Id id) {
    T* entry = LookUp(id);
    return entry != nullptr ? *entry : Add(id);
  }
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (size_t i = 0; i < entries_.size(); ++i) {
      if (i + kAhead < entries_.size()) PrefetchHead(*entries_[i + kAhead]);
      visit(*entries_[i]);
    }
  }
  // Most entries of a large table are not in the cache. So `fetch` is shown each one a little
  // before `doomed` is, to ask for whatever that will read beyond the entry's head.
  template <typename Predicate, typename Fetch>
  void RemoveIf(Predicate doomed, Fetch fetch) {
    const size_t size = entries_.size();
    size_t kept = 0;
    for (size_t i = 0; i < size; ++i) {
      if (i + 2 * kAhead < size) PrefetchHead(*entries_[i + 2 * kAhead]);
      if (i + kAhead < size) fetch(*entries_[i + kAhead]);
      if (doomed(*entries_[i])) {
        CachedAt(entries_[i]->id) = nullptr;
        index_.erase(entries_[i]->id);
        entries_[i].reset();
      } else {
        entries_[i].swap(entries_[kept++]);
      }
    }
    entries_.resize(kept);
  }
  template <typename Predicate>
  void RemoveIf(Predicate doomed) {
    RemoveIf(doomed, [](const T&) {});
  }
  size_t size() const { return entries_.size(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(entries_);
    for (const std::unique_ptr<T>& entry : entries_) index_[entry->id] = entry.get();
    FitCache();
  }

 private:
  static constexpr size_t kAhead = 8;
  static constexpr size_t kLeastCached = 2048;

  static void PrefetchHead(const T& entry) {
    __builtin_prefetch(&entry);
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + 64);
  }
  T*& CachedAt(Id id) { return cache_[id & mask_]; }
  T* LookUp(Id id) {
    T* cached = CachedAt(id);
    if (cached != nullptr && cached->id == id) [[likely]] {
      return cached;
    }
    return FindInIndex(id);
  }
  [[gnu::noinline]] T* FindInIndex(Id id) {
    const auto found = index_.find(id);
    return found == index_.end() ? nullptr : CachedAt(id) = found->second;
  }
  [[gnu::noinline]] T& Add(Id id) {
    T& entry = *entries_.emplace_back(spares_.Take(entries_.size()));
    entry.id = id;
    FitCache();
    CachedAt(id) = index_[id] = &entry;
    return entry;
  }
  // Ids are handed out in order, so in a cache of twice the table's size few have the same place.
  void FitCache() {
    if (2 * entries_.size() <= cache_.size()) return;
    cache_.assign(std::bit_ceil(2 * entries_.size()), nullptr);
    mask_ = cache_.size() - 1;
    for (const auto& [id, entry] : index_) CachedAt(id) = entry;
  }

  std::vector<T*> cache_ = std::vector<T*>(kLeastCached);
  Id mask_ = kLeastCached - 1;
  absl::flat_hash_map<Id, T*> index_;
  std::vector<std::unique_ptr<T>> entries_;
  Spares<T> spares_;
};

}  // namespace stitch::slice
