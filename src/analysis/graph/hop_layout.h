// The bits of a packed hop: docs/formats/hops.md.
#pragma once

#include <bit>
#include <cstdint>

#include "analysis/graph/doubts.h"
#include "analysis/graph/hop.h"

namespace stitch::hop_layout {

// Bits of the body's first byte, above the hop's flags.
inline constexpr uint8_t kHasExtras = 32;
inline constexpr uint8_t kInferred = 64;
inline constexpr uint8_t kInTicks = 128;
// Bits of the byte that follows the calls with kHasExtras.
inline constexpr uint8_t kHasStream = 1;
inline constexpr uint8_t kHasRoute = 2;
inline constexpr uint8_t kHasTrace = 4;
inline constexpr uint8_t kHasStacks = 8;
inline constexpr uint8_t kHasUnits = 16;
inline constexpr uint8_t kHasTasks = 32;
inline constexpr int kStatusShift = 6;
// That byte is never this, which instead announces a byte of rare fields before it.
inline constexpr uint8_t kRareFieldsFollow = 0;
// Bits of that byte, and of a call's second. Below them stands the outcome.
inline constexpr uint8_t kHasCode = 8;
inline constexpr uint8_t kWasQueued = 16;  // These four are a hop's,
inline constexpr uint8_t kHasDoubts = 32;
inline constexpr uint8_t kHasParentSpan = 64;
inline constexpr uint8_t kIsUnsampled = 128;
inline constexpr uint8_t kHasOperation = 32;  // and a call has this and its status.
// In the number that has the doubts, from bit 1.
inline constexpr uint64_t kIsFirstOfProgram = 1;
inline constexpr uint64_t kIsUnproven = uint64_t{1} << 32;
static_assert(kDoubtTexts.size() < 32);
inline constexpr uint64_t kWasNotListening = uint64_t{1} << 33;
inline constexpr uint64_t kHasQueueNotes = uint64_t{1} << 34;
inline constexpr uint64_t kHasAsker = uint64_t{1} << 40;
// A route's label that begins with this byte has its protocol in the next two: twice the framing,
// plus 1 for TLS, and then PackSuccess.
inline constexpr char kProtocolFollows = 0;
// A call's first byte is its evidence, twice its reason, and this if a second follows.
inline constexpr uint8_t kCallSaysMore = 128;
static_assert(2 * kReasonNames.size() <= kCallSaysMore);
// In place of a kind, this begins a remark on the next segment, with the bits below.
inline constexpr uint8_t kRemark = 15;
inline constexpr uint8_t kHasReason = 16;
inline constexpr uint8_t kHasStack = 32;
inline constexpr uint8_t kHasHolderStack = 64;
inline constexpr uint8_t kIsChained = 128;
// Bits of the byte that follows with kHasReason, above the reason.
inline constexpr uint8_t kKindIsInferred = 64;
inline constexpr uint8_t kHolderIsInferred = 128;
static_assert(kReasonNames.size() <= kKindIsInferred);
// A segment's first byte: its kind, then this bit, then its actor's index if that is small.
inline constexpr uint8_t kHasDetails = 16;
inline constexpr int kActorShift = 5;
inline constexpr uint32_t kActorFollows = 7;
// Bits of the byte that follows with kHasDetails. Above them stands what the holder did.
inline constexpr uint8_t kHasCall = 1;
inline constexpr uint8_t kHasLock = 2;
inline constexpr uint8_t kHasHolder = 4;
inline constexpr uint8_t kHasSyscall = 8;
inline constexpr int kDoingShift = 4;
inline constexpr uint8_t kNoDetails = static_cast<uint8_t>(Kind::kUnknown) << kDoingShift;

// What holds where nothing else is written.
constexpr Outcome UsualOutcome(bool replied) {
  return replied ? Outcome::kReplied : Outcome::kUnknown;
}
constexpr Doubts DoubtsOfFlags(uint8_t flags) {
  Doubts doubts;
  if (flags & kHopTouchesGap) doubts.Add(Doubt::kGap);
  if (flags & kHopTruncated) doubts.Add(Doubt::kEndUnseen);
  if (flags & kHopUnsplit) doubts.Add(Doubt::kUnsplit);
  return doubts;
}

inline constexpr int kTickBits = std::countr_zero(static_cast<uint64_t>(kTick));

}  // namespace stitch::hop_layout
