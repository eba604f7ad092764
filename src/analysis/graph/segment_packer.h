// Packs a hop's segments one by one, so that whoever finds them need not list them first.
#pragma once

#include <algorithm>
#include <string_view>

#include "analysis/graph/fields.h"
#include "analysis/graph/hop_layout.h"
#include "base/core/wire.h"

namespace stitch {

struct PackedSegments {
  std::string_view bytes;
  size_t count = 0;
  int shift = 0;  // How many low bits all of the hop's durations do without.
};

// Those of `hop.segments`. Valid until the thread's next call.
PackedSegments PackSegments(const Hop& hop);

// As a local variable it stays in registers.
class SegmentPacker {
 public:
  // `hop` has its times, calls and leads. `duration_bits` is the bitwise or of the durations of the
  // `count` segments. The result lasts until `buffer` changes.
  SegmentPacker(const Hop& hop, size_t count, Nanos duration_bits, WireWriter& buffer)
      : hop_(hop), count_(count), out_(buffer.Open(kMostBytes * count)), begin_(out_.at()) {
    duration_bits |= hop.start | hop.end;
    for (const Call& call : hop.calls) duration_bits |= call.start | call.end;
    shift_ = (duration_bits & (kTick - 1)) == 0 ? hop_layout::kTickBits : 0;
  }

  // Before Add, for a segment that may have one.
  [[gnu::always_inline]] void AddRemark(const Segment& segment) {
    out_ = PutRemark(segment, hop_, out_);
  }

  // All but its remark: the reason, evidence, stacks, lead and what it stands behind.
  [[gnu::always_inline]] void Add(const Segment& segment) {
    using namespace hop_layout;
    // kNone is written as 0.
    const uint32_t actor = segment.actor + 1, call = segment.call + 1, lock = segment.lock + 1,
                   holder = segment.holder + 1;
    const uint8_t details = (call != 0 ? kHasCall : 0) | (lock != 0 ? kHasLock : 0) |
                            (holder != 0 ? kHasHolder : 0) |
                            (segment.syscall != Segment::kNoSyscall ? kHasSyscall : 0) |
                            static_cast<uint8_t>(segment.doing) << kDoingShift;
    out_.Fixed<uint8_t>(static_cast<uint8_t>(segment.kind) |
                        (details != kNoDetails ? kHasDetails : 0) |
                        std::min(actor, kActorFollows) << kActorShift);
    if (actor >= kActorFollows) [[unlikely]]
      out_.Varint(actor);
    out_.MixedVarint(std::clamp<Nanos>(segment.duration, 0, kLongest) >> shift_);
    // Which of these a segment has is as good as random.
    PutIf(details != kNoDetails, details);
    if ((call | lock | holder) < 0x80) [[likely]] {
      for (const uint32_t index : {call, lock, holder}) PutIf(index != 0, index);
    } else {
      for (const uint32_t index : {call, lock, holder}) {
        if (index != 0) out_.Varint(index);
      }
    }
    if (details & kHasSyscall) out_.MixedVarint(segment.syscall);
  }

  PackedSegments Finish() const { return {{begin_, out_.at()}, count_, shift_}; }

 private:
  // With every varint at its longest.
  static constexpr size_t kMostBytes = 96;

  static WireCursor PutRemark(const Segment& segment, const Hop& hop, WireCursor out);

  [[gnu::always_inline]] void PutIf(bool wanted, uint8_t byte) {
    if (__builtin_constant_p(wanted) && !wanted) return;
    *out_.at() = static_cast<char>(byte);
    out_ = WireCursor(out_.at() + wanted);
  }

  const Hop& hop_;
  const size_t count_;
  WireCursor out_;
  const char* const begin_;
  int shift_;
};

}  // namespace stitch
