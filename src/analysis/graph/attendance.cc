#include "analysis/graph/attendance.h"

namespace stitch {
namespace {

constexpr uint8_t kGone = 1;
constexpr uint8_t kHasPortrait = 2;
constexpr uint8_t kStopped = 4;
constexpr uint8_t kSteps = 8;
constexpr uint8_t kHasNetworks = 16;

}  // namespace

void Portrait::Encode(WireWriter& out) const {
  out.Varint(names.size());
  for (const auto& [name, since] : names) {
    out.Fixed(name);
    out.Signed(since);
  }
  out.Varint(guises.size());
  for (const Guise guise : guises) out.Fixed(guise);
  out.Varint(networks.size());
  for (const auto& [hash, of_containers] : networks) {
    out.Fixed(hash);
    out.Fixed<uint8_t>(of_containers);
  }
}

Portrait Portrait::Decode(WireReader& in, bool has_networks) {
  constexpr Window kLast = WindowOf(INT64_MAX);
  Portrait portrait;
  portrait.names.resize(in.Count());
  for (Traced& traced : portrait.names) {
    traced = {in.Fixed<TracedName>(), std::clamp(in.Signed(), -kLast, kLast)};
  }
  portrait.guises.resize(in.Count());
  for (Guise& guise : portrait.guises) guise = in.Fixed<Guise>();
  portrait.networks.resize(has_networks ? in.Count() : 0);
  for (Network& network : portrait.networks)
    network = {in.Fixed<Guise>(), in.Fixed<uint8_t>() != 0};
  return portrait;
}

void Attendance::Encode(WireWriter& out) const {
  out.Fixed(stream);
  out.Fixed<uint8_t>((gone ? kGone : 0) | (portrait ? kHasPortrait | kHasNetworks : 0) |
                     (stopped ? kStopped : 0) | (steps_to != 0 ? kSteps : 0));
  if (steps_to != 0) out.Signed(steps_to);
  out.Varint(epoch);
  out.Varint(watches.size());
  for (const auto& [since, until] : watches) {
    out.Fixed(since);
    out.Fixed(until);
  }
  if (portrait) portrait->Encode(out);
}

Attendance Attendance::Decode(WireReader& in) {
  Attendance attendance{in.Fixed<StreamId>()};
  const auto bits = in.Fixed<uint8_t>();
  attendance.gone = bits & kGone;
  attendance.stopped = bits & kStopped;
  if (bits & kSteps) attendance.steps_to = in.Signed();
  attendance.epoch = in.Varint();
  attendance.watches.resize(in.Count());
  for (TimeSpan& watch : attendance.watches) watch = {in.Fixed<Nanos>(), in.Fixed<Nanos>()};
  if (bits & kHasPortrait) attendance.portrait = Portrait::Decode(in, bits & kHasNetworks);
  return attendance;
}

Window Attendance::StepOf(std::string_view attendances) {
  if (attendances.empty()) return 0;
  WireReader in(attendances);
  in.Fixed<StreamId>();
  return in.Fixed<uint8_t>() & kSteps ? in.Signed() : 0;
}

}  // namespace stitch
