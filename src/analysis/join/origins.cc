#include "analysis/join/origins.h"

#include <algorithm>
#include <array>

#include "analysis/graph/fields.h"

namespace stitch::join {
namespace {

// A call that was made just outside a watch may seem to arrive this far inside it, by its time on
// the way and the usual error of two clocks. More would doubt requests whose callers were watched.
constexpr Nanos kSlack = 25 * kMillisecond;
constexpr Window kNever = INT64_MIN;

bool Touches(const TimeSpan& time, Nanos began) {
  return time.since <= WrappingSum(began, kSlack) && WrappingDifference(began, kSlack) < time.until;
}

}  // namespace

Origin Suspects::OriginOf(Guise guise, Nanos began) const {
  if (never_met_.contains(guise)) return Origin::kInternal;
  const auto found = unwatched_.find(guise);
  const auto touches = [&](const TimeSpan& time) { return Touches(time, began); };
  const bool unwatched = found != unwatched_.end() && std::ranges::any_of(found->second, touches);
  return unwatched ? Origin::kUnknown : Origin::kOutside;
}

bool Suspects::MayBeNew(const Guises& guises, Nanos began) const {
  const auto [exact, address, network] = guises;
  const auto may_own = [&](const Awaited& gap) {
    return gap.times.since <= began && began < gap.times.until &&
           (gap.begin == kNever || !origins_->IsRegular(address, gap.begin));
  };
  if (awaited_.empty()) return false;
  const auto own = by_network_.find(network);
  if (own != by_network_.end() && std::ranges::any_of(own->second, may_own)) return true;
  const auto traced = traced_->find(network);
  return traced != traced_->end() && std::ranges::any_of(awaited_, [&](const Awaited& gap) {
           return (traced->second || !gap.placed) && may_own(gap);
         });
}

// Answered calls to untraced servers are forgotten all the time, and users may share a translated
// address with a server. So for those it takes a sign that callees are late.
bool Suspects::MayBeOverdue(Guise guise, const RootNote& note) const {
  if (note.forgotten == Forgotten::kNone) return false;
  if (!sighted_) sighted_ = origins_->sightings().AllMet(window_);
  const auto late = sighted_->find(guise);
  return note.from_a_server ||
         (late != sighted_->end() && (late->second || note.forgotten == Forgotten::kGivenUp));
}

Origin Suspects::OriginOf(const Guises& guises, Nanos began, const RootNote& note) const {
  if (note.origin) return *note.origin;
  for (const Guise guise : {guises[0], guises[1]}) {
    if (const Origin origin = OriginOf(guise, began); origin != Origin::kOutside) return origin;
  }
  return MayBeNew(guises, began) || MayBeOverdue(guises[0], note) ? Origin::kUnknown
                                                                  : Origin::kOutside;
}

void Origins::Load(const Residue& residue) {
  for (const auto& [connection, process, window] : residue.clients) {
    clients_[window][connection] = process;
  }
  for (const Sighting& sighting : residue.sightings) sightings_.Add(sighting);
  if (!residue.roll.empty()) roll_ = settled_roll_ = Roll::Decode(residue.roll);
  for (const StreamId stream : roll_.Streams()) untold_.insert(stream);
  gaps_.Add(DecodeGaps(residue.gaps));
  regulars_.Load(residue.regulars);
}

void Origins::LoadLooks(std::string_view looks) {
  for (WireReader in(looks); !in.done();) {
    const Looks one = Looks::Decode(in);
    if (roll_.Add(one)) settled_roll_.Add(one);
  }
}

std::optional<Looks> Origins::LooksOf(StreamId stream) const {
  std::optional<Looks> looks = roll_.LooksOf(stream);
  if (looks) {
    std::ranges::copy(sightings_.Of(stream, looks->heard, INT64_MAX),
                      std::back_inserter(looks->portrait.guises));
  }
  return looks;
}

std::string Origins::TakeLooks() {
  WireWriter out;
  for (const StreamId stream : std::exchange(untold_, {})) {
    if (const std::optional<Looks> looks = LooksOf(stream)) looks->Encode(out);
  }
  return out.Take();
}

absl::flat_hash_set<Guise> Origins::AllGuises() const {
  absl::flat_hash_set<Guise> all;
  for (const StreamId stream : roll_.Streams()) {
    const std::vector<Guise> guises = LooksOf(stream).value_or(Looks()).portrait.guises;
    all.insert(guises.begin(), guises.end());
  }
  return all;
}

bool Origins::Add(const Sighting& sighting) {
  if (sighting.stream == 0) return regulars_.Add(sighting.guise, sighting.window);
  const bool news = sightings_.Add(sighting);
  if (news) untold_.insert(sighting.stream);
  return news;
}

void Origins::Read(Window window, std::span<const Share> shares,
                   std::span<const HeldHop> open_hops) {
  std::string& attendances = unsettled_[window];
  Clients& clients = clients_[window];
  const Clients& before = clients_[window - 1];
  clients.reserve(before.size());
  const auto add = [&](uint64_t connection, TracedName process) {
    TracedName& known = clients.try_emplace(connection, process).first->second;
    known = known == kSpecimen || process == kSpecimen ? kSpecimen : std::min(known, process);
  };
  // A client is remembered for as long as its call or its callee is open, though it may have left.
  const auto keep = [&](uint64_t connection) {
    if (const auto found = before.find(connection); found != before.end()) {
      add(connection, found->second);
    }
  };
  for (const Share& share : shares) {
    attendances += share.attendances;
    for (WireReader in(share.uses); !in.done();) {
      const auto [connection, side, process] = ConnectionUse::Decode(in);
      side == ConnectionUse::kServing ? keep(connection) : add(connection, process);
    }
    for (WireReader in(share.specimens); !in.done();)
      add(in.Fixed<Specimen>().connection, kSpecimen);
    for (WireReader in(share.open_calls); !in.done();) keep(CallRange::Decode(in).link.connection);
  }
  for (const HeldHop& held : open_hops) keep(held.key.link.connection);
  for (const StreamId stream : roll_.Add(window, attendances)) untold_.insert(stream);
}

// It reads one window alone, so that reading it again after a restart finds the same.
void Origins::Examine(Window window, std::span<const Share> shares, std::span<const HeldHop> hops,
                      const TracedServers& servers) {
  std::vector<Specimen> specimens;
  absl::flat_hash_map<uint64_t, std::optional<Guise>> seen;
  for (const Share& share : shares) {
    for (WireReader in(share.specimens); !in.done();) {
      seen[specimens.emplace_back(in.Fixed<Specimen>()).connection];
    }
  }
  if (specimens.empty()) return;
  for (const HeldHop& held : hops) {
    const auto found = seen.find(held.key.link.connection);
    if (found == seen.end()) continue;
    found->second = std::max(found->second.value_or(0), held.key.guise);
  }
  for (const auto& [connection, stream, server, expected] : specimens) {
    const std::optional<Guise> guise = seen[connection];
    if (guise) Note({stream, *guise, 1, window});
    if (server != 0 && (guise || servers.SeenIn({server, window}))) {
      Note({stream, static_cast<Guise>(expected), guise ? 1U : 0U, window});
    }
  }
}

void Origins::CallRoll(Window window, Window visible) {
  absent_names_.clear();
  RollCall& call = calls_[window] = {.networks = roll_.AllNetworks()};
  std::ranges::copy_if(gaps_.all(), std::back_inserter(call.gaps), [&](const Gap& gap) {
    return gap.windows.begin <= visible && !gap.IsLongBefore(window);
  });
  call.absentees = roll_.Absentees(window, visible, call.gaps);
  for (const Absentee& absentee : call.absentees) {
    for (const Portrait::Traced& traced : absentee.portrait->names) {
      absent_names_.insert(traced.name);
    }
  }
}

std::optional<Origin> Origins::OriginOf(uint64_t connection, Window window) const {
  std::optional<Origin> origin;
  for (auto at = clients_.lower_bound(window - kSkewWindows);
       at != clients_.end() && at->first <= window + kSkewWindows; ++at) {
    const auto found = at->second.find(connection);
    if (found == at->second.end()) continue;
    // A server may be deep in requests that it read under its last collector.
    if (found->second == kServer || found->second == kSpecimen ||
        absent_names_.contains(found->second))
      return Origin::kInternal;
    origin = Origin::kOutside;
  }
  return origin;
}

bool Origins::IsSpecimen(uint64_t connection, Window window) const {
  return std::ranges::any_of(std::array{window - 1, window}, [&](Window one) {
    const auto clients = clients_.find(one);
    if (clients == clients_.end()) return false;
    const auto found = clients->second.find(connection);
    return found != clients->second.end() && found->second == kSpecimen;
  });
}

void Origins::NoteUntold(const Guises& guises, Window window) {
  const bool next_door = guises[0] == guises[1];
  if (!preview_ && (next_door || roll_.AllNetworks()->contains(guises[2])))
    Note({.guise = guises[1], .window = window});
}

void Origins::AddGap(const Gap& gap, Suspects& suspects) {
  for (const Guise address : gap.addresses) suspects.unwatched_[address].push_back(gap.Times());
  Suspects::Awaited awaited{gap.Times(), gap.windows.begin, gap.told};
  awaited.times.until = std::min(awaited.times.until, StartOf(gap.given_up_from));
  suspects.awaited_.push_back(awaited);
  for (const Guise network : gap.networks) suspects.by_network_[network].push_back(awaited);
  // No address shows which of the earlier clients were its own, so it must have watched them.
  if (gap.windows.begin <= gap.watched_from + kSkewWindows) awaited.begin = kNever;
  for (const Guise machine : gap.machines) suspects.by_network_[machine].push_back(awaited);
}

std::map<Window, Suspects> Origins::TakeSuspects(const Run& run) {
  std::map<Window, Suspects> all;
  for (const auto& [window, call] : std::exchange(calls_, {})) {
    Suspects& suspects = all[window];
    suspects.origins_ = this;
    suspects.window_ = window;
    suspects.traced_ = call.networks;
    for (const Gap& gap : call.gaps) AddGap(gap, suspects);
    const std::vector<Guise> never_met = sightings_.NeverMet(window, run.Visible(window));
    suspects.never_met_.insert(never_met.begin(), never_met.end());
    for (const auto& [stream, portrait, unwatched] : call.absentees) {
      if (unwatched.empty()) continue;
      std::vector<Guise> guises = sightings_.Of(stream, window, run.Visible(window));
      guises.insert(guises.end(), portrait->guises.begin(), portrait->guises.end());
      for (const Guise guise : guises) {
        std::ranges::copy(unwatched, std::back_inserter(suspects.unwatched_[guise]));
      }
    }
  }
  return all;
}

void Origins::Close(Window frontier) {
  while (!unsettled_.empty() && unsettled_.begin()->first < frontier) {
    const auto attendances = unsettled_.extract(unsettled_.begin());
    settled_roll_.Add(attendances.key(), attendances.mapped());
  }
  clients_.erase(clients_.begin(), clients_.lower_bound(frontier - kSkewWindows));
  sightings_.Forget(frontier);
  gaps_.Forget(frontier);
  regulars_.Forget(frontier);
}

void Origins::Save(Window frontier, Residue& residue) const {
  for (const auto& [window, clients] : clients_) {
    if (window >= frontier) break;
    for (const auto& [connection, process] : clients) {
      residue.clients.push_back({connection, process, window});
    }
  }
  std::ranges::sort(residue.clients, {}, [](const KnownClient& client) {
    return std::pair(client.window, client.connection);
  });
  std::ranges::copy_if(sightings_.all(), std::back_inserter(residue.sightings),
                       [&](const Sighting& sighting) { return sighting.window < frontier; });
  residue.roll = settled_roll_.Encode();
  residue.gaps = EncodeGaps(gaps_.all());
  residue.regulars = regulars_.Encode();
}

}  // namespace stitch::join
