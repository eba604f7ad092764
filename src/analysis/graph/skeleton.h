// A hop without its detail: all that decides its request, and that request's time by tier.
#pragma once

#include <span>
#include <string_view>

#include "analysis/graph/attendance.h"
#include "analysis/graph/hop.h"

namespace stitch {

using TierKey = uint64_t;
inline TierKey KeyOfTier(std::string_view name) { return HashBytes(name); }

// Those under which a hop's caller may be known. The second is for any port, if that can tell it.
using Guises = std::array<Guise, 2>;

// Its calls, leads and segments follow it in memory. All have a fixed size and hold no pointer, so
// the whole record can be copied as bytes. Fields with no comment are as in Hop, Call and Segment.
struct Skeleton {
  struct Call {
    Lead AsLead() const {
      return {link, end - start, inferred ? Evidence::kInferred : Evidence::kProven};
    }

    Link link;
    uint32_t size = 0;
    bool answered : 1 = true;
    bool lead : 1 = false;      // It is a Lead, whose span is from `start` to `end`,
    bool inferred : 1 = false;  // and this its evidence.
    Reason reason = Reason::kNone;
    Outcome outcome = Outcome::kReplied;
    Nanos start = 0;
    Nanos end = 0;
    Nanos transit = 0;
    uint64_t server = 0;  // Its ServerKey, AsKnownTo the caller.
  };
  // Neighbours that are surely the tier's own time are one segment, of kUnknown. In a trail, the
  // waits that name nothing are kept apart from those, as kWait.
  struct Segment {
    static constexpr uint8_t kNoLead = UINT8_MAX;  // Or none that is ever followed.

    Nanos duration = 0;
    uint32_t call = kNone;
    Kind kind = Kind::kUnknown;
    Reason reason = Reason::kNone;
    uint8_t lead = kNoLead;
    uint8_t count = 1;  // In a trail, how many it stands for.
  };
  // What many hops of a host have in common.
  struct Traits {
    TierKey tier = 0;
    uint64_t endpoint = 0;  // Route::id
    Nanos clock_offset = 0;
    uint32_t host = 0;   // A hash of its name.
    uint32_t place = 0;  // The low half of its precedence.
    Doubts doubts;
    uint8_t flags = 0;
    Outcome outcome = Outcome::kReplied;
    Status status = Status::kUnknown;
    uint8_t open = 0;  // No bool, since any byte may be read into it.
  };

  // The first of some records, which are aligned.
  static const Skeleton& At(std::string_view records) {
    return *reinterpret_cast<const Skeleton*>(records.data());
  }

  // Its calls, and then its leads.
  std::span<const Call> ranges() const {
    return {reinterpret_cast<const Call*>(this + 1), size_t{call_count} + lead_count};
  }
  std::span<const Call> calls() const { return ranges().first(call_count); }
  std::span<const Call> leads() const { return ranges().last(lead_count); }
  // At least one. They add up to end - start.
  std::span<const Segment> segments() const {
    return {reinterpret_cast<const Segment*>(ranges().data() + ranges().size()), segment_count};
  }
  std::string_view record() const {
    return {reinterpret_cast<const char*>(this),
            sizeof *this + ranges().size_bytes() + segments().size_bytes()};
  }
  // Among the hops that have its link.
  uint64_t precedence() const { return uint64_t{shape} << 32 | traits.place; }

  Traits traits;
  Guises guises{};
  Tally events;
  Nanos start = 0;
  Nanos end = 0;
  Link link;
  uint32_t id = 0;          // In its host window, from 1. Trails are numbered after the hops.
  uint32_t bytes = 0;       // Of the packed hop's body.
  uint32_t shape = 0;       // The high half of its precedence.
  uint32_t trail_size = 0;  // For a trail, its `request_size`.
  uint32_t waits = 0;       // No fewer than those that its segments stand behind.
  uint32_t call_count = 0;
  uint32_t lead_count = 0;
  uint32_t segment_count = 0;
};

void ForEachSkeleton(std::string_view records, const auto& visit) {
  while (!records.empty()) {
    const Skeleton& skeleton = Skeleton::At(records);
    records.remove_prefix(skeleton.record().size());
    visit(skeleton);
  }
}

}  // namespace stitch
