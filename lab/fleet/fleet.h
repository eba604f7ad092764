// A seeded simulator of a three-tier fleet, as its collectors would report it.
#pragma once

#include <cstdint>
#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "trace/event/batch.h"

namespace stitch::fleet {

enum class Shape : uint8_t {
  kFleet,  // About 2,250 events and 10 to 12 hops a request.
  kLean,   // About 100 events and 3 hops a request.
  kReal,   // As real hosts: 5 hops of about 40 events each, nearly all markers, and their frames.
};

enum class Incident : uint8_t {
  kNone,
  kLock,   // A compactor on the busiest ledger host holds a lock while it syncs.
  kDisk,   // Writes on the busiest ledger host wait for a slow disk.
  kStall,  // Every order worker sleeps 500 ms in each request.
};

struct Options {
  int hosts = 6;
  Nanos duration = 10 * kSecond;
  uint64_t seed = 1;
  Shape shape = Shape::kFleet;
  double events_per_second = 300'000;  // The mean over hosts.
  Incident incident = Incident::kLock;
  double incident_from = 0.6;  // As parts of `duration`.
  double incident_to = 0.9;
  Nanos start = 1'767'225'600 * kSecond;  // Cluster time.
  Nanos skew = 5 * kMillisecond;          // How far apart the hosts' clocks start.
  double drift = 200e-6;                  // How far apart their rates are.
  std::string prefix;                     // Of host names.
  int network = 0;                        // Up to 63. Fleets in two of them share no address.
  int truth_every = 1;                    // The truth describes one request in so many.
  int threads = 1;
  bool live = false;  // Hosts cut their batches as collectors do, and not each kBatchLength.
};

struct Totals {
  uint64_t requests = 0;
  uint64_t hops = 0;
  uint64_t events = 0;
  uint64_t frames = 0;  // Of the events, those that only describe messages.
  uint64_t bytes = 0;
};

inline constexpr Nanos kBatchLength = 100 * kMillisecond;

// One encoded batch of each host, always in the same order, and the simulated time at their end.
// That of a `live` host is empty if none is due.
using Sink = std::function<void(std::vector<std::string> batches, Nanos elapsed)>;

// The output depends on every option but `threads`. Requests arrive for `duration`, and the streams
// end when the last has been answered. `truth` may be null.
Totals Simulate(const Options& options, std::ostream* truth, const Sink& sink);

}  // namespace stitch::fleet
