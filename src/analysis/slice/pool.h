// Tables whose entries keep their addresses, and whose order depends only on what was done to them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "trace/event/event.h"

namespace stitch::slice {

// Names an entry of a Pool<T>, and nothing once that entry is gone.
template <typename T>
struct Ref {
  uint32_t slot = 0;
  uint32_t serial = 0;  // 0 for none.

  explicit operator bool() const { return serial != 0; }
  auto operator<=>(const Ref&) const = default;
};

template <typename T>
void Prefetch(const T& entry) {
  for (size_t line = 0; line < sizeof entry; line += 64) {
    __builtin_prefetch(reinterpret_cast<const char*>(&entry) + line);
  }
}

// T has a member `Ref<T> self`.
template <typename T>
class Pool {
 public:
  Pool() = default;
  Pool(Pool&&) = default;

  T& Add() {
    if (free_.empty()) {
      free_.push_back(slots_.size());
      slots_.push_back({std::make_unique<T>()});
    }
    Slot& slot = slots_[free_.back()];
    if (++serial_ == 0) serial_ = 1;
    slot.serial = serial_;
    // An entry is cleared as it is taken, when it has to come into the cache anyway.
    std::destroy_at(slot.entry.get());
    T& entry = *new (slot.entry.get()) T;
    entry.self = {free_.back(), serial_};
    free_.pop_back();
    if (!free_.empty()) Prefetch(*slots_[free_.back()].entry);
    return entry;
  }
  void Remove(T& entry) {
    free_.push_back(entry.self.slot);
    slots_[entry.self.slot].serial = 0;
  }
  T* Find(Ref<T> ref) const {
    if (!ref) return nullptr;
    const Slot& slot = slots_[ref.slot];
    return slot.serial == ref.serial ? slot.entry.get() : nullptr;
  }
  // `visit` may remove entries.
  template <typename Visit>
  void ForEach(Visit visit) const {
    for (const Slot& slot : slots_) {
      if (slot.serial != 0) visit(*slot.entry);
    }
  }
  size_t size() const { return slots_.size() - free_.size(); }
  size_t capacity() const { return slots_.size(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(slots_, free_, serial_);
  }

 private:
  struct Slot {
    std::unique_ptr<T> entry;
    uint32_t serial = 0;  // 0 while it is free.

    template <typename Archive>
    void Transfer(Archive& archive) {
      if (entry == nullptr) entry = std::make_unique<T>();
      archive(serial);
      if (serial != 0) archive(*entry);
    }
  };

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_;
  uint32_t serial_ = 0;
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
    for (const std::unique_ptr<T>& entry : entries_) visit(*entry);
  }
  template <typename Predicate>
  void RemoveIf(Predicate doomed) {
    std::erase_if(entries_, [&](const std::unique_ptr<T>& entry) {
      if (!doomed(*entry)) return false;
      cache_[entry->id % cache_.size()] = nullptr;
      index_.erase(entry->id);
      return true;
    });
  }
  size_t size() const { return entries_.size(); }

  template <typename Archive>
  void Transfer(Archive& archive) {
    archive(entries_);
    for (const std::unique_ptr<T>& entry : entries_) index_[entry->id] = entry.get();
  }

 private:
  T* LookUp(Id id) {
    T* cached = cache_[id % cache_.size()];
    if (cached != nullptr && cached->id == id) [[likely]] {
      return cached;
    }
    return FindInIndex(id);
  }
  [[gnu::noinline]] T* FindInIndex(Id id) {
    const auto found = index_.find(id);
    return found == index_.end() ? nullptr : cache_[id % cache_.size()] = found->second;
  }
  [[gnu::noinline]] T& Add(Id id) {
    T& entry = *entries_.emplace_back(std::make_unique<T>());
    entry.id = id;
    index_[id] = &entry;
    return entry;
  }

  std::array<T*, 2048> cache_{};
  absl::flat_hash_map<Id, T*> index_;
  std::vector<std::unique_ptr<T>> entries_;
};

}  // namespace stitch::slice
