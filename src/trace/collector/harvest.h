#pragma once

#include <span>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/event/batch.h"

namespace stitch {

// What the kernel reported since the last poll.
struct Harvest {
  std::vector<cgroups_record> cgroups;
  std::vector<thread_record> threads;
  std::vector<object_record> objects;
  std::vector<site_record> sites;
  std::span<Event> events;  // In time order, and all before `progress`.
  Nanos progress = 0;       // No CPU can still deliver an earlier event.
  LossCounts lost{};        // Since the last poll.
  // If `hole_end` is not 0, some events between these times are missing. It may pass `progress`.
  Nanos hole_begin = 0;
  Nanos hole_end = 0;
  // Since the start. These leave no hole.
  uint64_t unseen = 0;    // Switches, wakes and arrivals at which the kernel ran no program.
  uint64_t uncopied = 0;  // Transfers that found the ring of excerpts full.
  bool hurry = false;     // The next poll should come sooner.

  // Not from the kernel: see secret.h. It is empty until the cluster has told it.
  std::string secret;
  std::string book_folder;  // Nor is this: see statements/book.h.
};

}  // namespace stitch
