#include "cluster/control/departures.h"

#include <fmt/core.h>

#include <cstring>

#include "cluster/control/meta_reads.h"

namespace stitch {
namespace {

// The mark of a stream that may go on is kept so much longer than that of one that cannot.
constexpr Nanos kMayReturnFor = 30 * 86400 * kSecond;

std::string KeyOf(StreamId stream) { return fmt::format("{}{:016x}", kDeparturePrefix, stream); }

void Read(MetaStore& meta, std::vector<std::string> prefixes, OnDepartures done) {
  ReadPrefixes(meta, std::move(prefixes), [done = std::move(done)](const auto& entries) {
    if (!entries) return done(std::nullopt);
    Departures found;
    for (const MetaStore::Entry& entry : *entries)
      found[std::strtoull(&entry.key[std::strlen(kDeparturePrefix)], nullptr, 16)].ParseFromString(
          entry.value);
    done(std::move(found));
  });
}

}  // namespace

pb::Departure DepartureOf(const pb::Tenure& tenure) {
  pb::Departure departure;
  departure.set_ending(tenure.ending());
  *departure.mutable_end() = tenure.end();
  departure.set_death_counted(tenure.death_counted());
  if (!tenure.host().empty()) departure.set_host(HashBytes(tenure.host()));
  departure.set_host_id(tenure.host_id());
  departure.set_enrolment(tenure.enrolment());
  return departure;
}

MetaStore::Transaction::Write StoreDeparture(const pb::Tenure& tenure) {
  return {KeyOf(tenure.stream()), DepartureOf(tenure).SerializeAsString()};
}

void ReadDepartures(MetaStore& meta, std::vector<StreamId> streams, OnDepartures done) {
  std::vector<std::string> keys(streams.size());
  std::ranges::transform(streams, keys.begin(), KeyOf);
  Read(meta, std::move(keys), std::move(done));
}

void ReadDepartureGroup(MetaStore& meta, uint8_t group, OnDepartures done) {
  Read(meta, {fmt::format("{}{:02x}", kDeparturePrefix, group)}, std::move(done));
}

std::vector<MetaStore::Transaction::Write> ForgetDepartures(const Departures& group, size_t kept,
                                                            Window sealed_before,
                                                            pb::ControlState& state) {
  std::vector<std::pair<Nanos, StreamId>> by_age;
  for (const auto& [stream, departure] : group) {
    const Nanos grace = EndsForGood(departure.ending()) ? 0 : kMayReturnFor;
    if (departure.end().progress() < StartOf(sealed_before)) {
      by_age.emplace_back(departure.end().progress() + grace, stream);
    }
  }
  std::ranges::sort(by_age);
  std::vector<MetaStore::Transaction::Write> writes;
  for (const auto& [age, stream] : by_age) {
    if (group.size() - writes.size() <= kept || writes.size() == Registry::kMostWrites) break;
    const Nanos ended = group.at(stream).end().progress();
    writes.push_back({KeyOf(stream), std::nullopt});
    state.set_forgotten_by(std::max(state.forgotten_by(), ended));
  }
  return writes;
}

}  // namespace stitch
