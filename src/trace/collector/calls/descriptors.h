#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "trace/collector/catalog.h"

namespace stitch {

// Which socket or pipe each descriptor of a process stood for when it was last used. At the exit of
// a close the kernel no longer knows.
class Descriptors {
 public:
  explicit Descriptors(Catalog& catalog) : catalog_(catalog) {}

  void Use(Id thread, uint32_t fd, Id object) {
    const LastUse use = {object, thread, fd};
    if (std::exchange(last_uses_[object % last_uses_.size()], use) != use) Note(use);
  }

  // Returns what was closed, or 0. `successor` is what another thread has since opened under that
  // number, if anything.
  Id Close(Id thread, uint32_t fd, Id successor);

  // Of the thread's process, which has ended.
  std::vector<Id> CloseAll(Id thread);

 private:
  struct LastUse {
    Id object = 0;
    Id thread = 0;
    uint32_t fd = 0;

    bool operator==(const LastUse&) const = default;
  };

  struct Entry {
    Id object = 0;
    Id previous = 0;  // If no close of it was seen.
  };
  using Table = absl::flat_hash_map<uint32_t, Entry>;

  uint64_t ProcessOf(Id thread) const;
  void Note(const LastUse& use);
  void Release(Id object);

  Catalog& catalog_;
  absl::flat_hash_map<uint64_t, Table> tables_;
  size_t entries_ = 0;
  std::array<LastUse, 1 << 12> last_uses_{};  // Spares most calls the tables.
};

}  // namespace stitch
