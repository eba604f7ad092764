#pragma once

#include <span>
#include <vector>

#include "trace/collector/bpf/records.h"
#include "trace/event/batch.h"
#include "trace/event/unread.h"

namespace stitch {

// What the kernel reported since the last poll.
struct Harvest {
  // For what is done every second or so. The next poll may be long in coming, so nearly will do.
  bool HasPassed(Nanos time) const { return progress + 10 * kMillisecond >= time; }

  std::vector<cgroups_record> cgroups;
  std::vector<thread_record> threads;
  std::vector<object_record> objects;
  std::vector<site_record> sites;
  std::span<Event> events;  // In time order, and all before `progress`.
  Nanos progress = 0;       // No CPU can still deliver an earlier event.
  // Free for one extension to make other `events` in. It is in the caches.
  std::vector<Event> room;
  LossCounts lost{};  // Since the last poll.
  // If `hole_end` is not 0, some events between these times are missing. It may pass `progress`.
  Nanos hole_begin = 0;
  Nanos hole_end = 0;
  // Since the start. These leave no hole.
  uint64_t unseen = 0;    // Switches, wakes and arrivals at which the kernel ran no program.
  uint64_t uncopied = 0;  // Transfers that found the ring of excerpts full.
  bool raced = false;     // Two threads may have been in calls on one pipe or Unix socket at once.
  bool wary = false;      // The next poll should not wait for news,
  bool hurry = false;     // or should come even sooner.

  // Not from the kernel: see secret.h. It is empty until the cluster has told it.
  std::string secret;
  std::string book_folder;  // Nor is this: see statements/book.h.
  // From the framers: threads that have used a connection with TLS, each once a second at most.
  std::vector<Id> tls_users;
  std::vector<Unread> unread_ports;  // From them too: where they see no plaintext.
};

}  // namespace stitch
