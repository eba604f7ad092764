// Where events went. Every acknowledged event is in one graph, unmatched for one reason, or open.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "trace/event/batch.h"

namespace stitch {

// Sees the tally arithmetic of one thread, which is how the deep audit learns what is in a tally.
class TallyWatcher {
 public:
  virtual ~TallyWatcher() = default;
  virtual void Added(uint64_t first_checksum, uint64_t second_checksum) = 0;
  virtual void Subtracted(uint64_t whole_checksum, uint64_t part_checksum) = 0;

  static inline constinit thread_local TallyWatcher* current = nullptr;

  // The callers are hot, and need not save registers for this.
  [[gnu::cold, gnu::noinline, clang::preserve_most]] static void Add(uint64_t a, uint64_t b) {
    current->Added(a, b);
  }
};

// A set of events: how many, and the sum of their EventChecksum.
struct Tally {
  uint64_t count = 0;
  uint64_t checksum = 0;

  Tally& operator+=(const Tally& other) {
    if (TallyWatcher::current) [[unlikely]]
      TallyWatcher::Add(checksum, other.checksum);
    count += other.count;
    checksum += other.checksum;
    return *this;
  }
  // What has been added since this tally was `earlier`.
  Tally Since(const Tally& earlier) const {
    if (TallyWatcher::current) [[unlikely]]
      TallyWatcher::current->Subtracted(checksum, earlier.checksum);
    return {count - earlier.count, checksum - earlier.checksum};
  }
  bool operator==(const Tally&) const = default;
};

enum class Unmatched : uint8_t {
  kBackground,  // The thread was idle, or worked for no request.
  kSetUp,       // A connection's opening exchanges.
  kNoReply,     // Input that was never answered.
  kUnclaimed,   // A hop whose caller's request was settled without it.
  kGap,         // Lost events made its request unknowable.
  kLate,        // It arrived for a window that was already sealed.
  kOverLimit,   // A limit on size or age was passed.
  kMalformed,   // Its batch passed the checksum but could not be decoded.
};
inline constexpr std::array<std::string_view, 8> kUnmatchedNames = {
    "background", "set_up", "no_reply", "unclaimed", "gap", "late", "over_limit", "malformed"};

// One window's movements. What is open is the running sum of `arrived` less the rest.
struct Ledger {
  Tally arrived;
  Tally in_graphs;
  std::array<Tally, kUnmatchedNames.size()> unmatched{};
  LossCounts lost{};

  Ledger& operator+=(const Ledger& other) {
    arrived += other.arrived;
    in_graphs += other.in_graphs;
    for (size_t i = 0; i < unmatched.size(); ++i) unmatched[i] += other.unmatched[i];
    for (size_t i = 0; i < lost.size(); ++i) lost[i] += other.lost[i];
    return *this;
  }
  bool operator==(const Ledger&) const = default;
};

}  // namespace stitch
