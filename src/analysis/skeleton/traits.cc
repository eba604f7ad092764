#include "analysis/skeleton/traits.h"

#include <algorithm>
#include <utility>

#include "analysis/explain/summary_tables.h"

namespace stitch::linking {
namespace {

constexpr int kDigits = 16;

// A set, so that hops which differ only in the number of their calls are of one kind. Servers go by
// port, since a large tier has hundreds of addresses.
uint64_t SortsOf(std::span<const Call> calls) {
  uint64_t sorts = 0;
  for (const Call& call : calls) {
    const uint64_t sort = HashOfFields(call.operation.id, Pair(call.server.port, call.code),
                                       Quad(call.outcome, call.status, call.answered, call.reason));
    sorts |= uint64_t{1} << sort % 64 | uint64_t{1} << sort / 64 % 64;
  }
  return sorts;
}

}  // namespace

Traits TraitsReader::Read(PackedHop packed) {
  packed.DecodeTimes(hop_, path_);
  if (std::exchange(place_, hop_.place) != hop_.place) tier_ = HashBytes(hop_.tier);
  // Each host tells of a start only once.
  const bool starts = hop_.first_of_program || hop_.not_listening != 0;
  const auto latency = static_cast<uint64_t>(std::max<Nanos>(hop_.end - hop_.start, 0));
  const int scale = std::max(static_cast<int>(std::bit_width(latency)) - kDigits, 0);
  Traits traits;
  traits.kind = HashOfFields(tier_, hop_.route.id, Pair(hop_.code, hop_.doubts.bits),
                             Quad(hop_.status, hop_.outcome, hop_.flags, hop_.stream != 0),
                             path_.stacks != 0, SortsOf(hop_.calls), starts ? hop_.place : 0);
  traits.place = hop_.place;
  traits.scale = scale;
  traits.digits = latency >> scale;
  return traits;
}

}  // namespace stitch::linking
