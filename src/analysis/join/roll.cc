#include "analysis/join/roll.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "analysis/graph/first_calls.h"

namespace stitch::join {
namespace {

// Two streams that have had one name at the same time for longer trace different processes.
constexpr Window kLongestHandover = 4;
constexpr Window kForgetOneIn = 16;
// Often enough for their servers not to lapse. A large fleet has many that are dead.
constexpr Window kSilentOneIn = 16;

// No request that ends in `window` began earlier.
Nanos EarliestStart(Window window) { return StartOf(window - kHorizonWindows - kSkewWindows); }

// Takes `watch` out of the times, which are in order.
void Subtract(const TimeSpan& watch, std::vector<TimeSpan>& times) {
  if (watch.since >= watch.until) return;
  const auto first = std::ranges::upper_bound(times, watch.since, {}, &TimeSpan::until);
  const auto end = std::ranges::lower_bound(first, times.end(), watch.until, {}, &TimeSpan::since);
  if (first == end) return;
  const TimeSpan before{first->since, watch.since};
  const TimeSpan after{watch.until, end[-1].until};
  auto at = times.erase(first, end);
  for (const TimeSpan& left : {after, before}) {
    if (left.since < left.until) at = times.insert(at, left);
  }
}

void Unite(TimeSpan more, std::vector<TimeSpan>& times) {
  // One that is open has a margin of its own.
  if (!times.empty() && times.back().until == TimeSpan::kOpenEnd)
    more.until = std::min(more.until, times.back().since);
  if (more.since >= more.until) return;
  Subtract(more, times);
  times.insert(std::ranges::upper_bound(times, more.since, {}, &TimeSpan::since), more);
}

}  // namespace

bool Roll::Stream::Add(Window window, Attendance attendance) {
  const bool news = HourOf(heard) != HourOf(window) || gone != attendance.gone;
  for (const TimeSpan& watch : attendance.watches) {
    const auto known = std::find_if(watches.rbegin(), watches.rend(), [&](const TimeSpan& piece) {
      return watch.since <= piece.since && piece.since <= watch.until;
    });
    if (known != watches.rend()) {
      // It may have watched windows that were joined without it, but that is of no use here.
      if (known->until < StartOf(window)) {
        watches.push_back({std::min(StartOf(window + 1), watch.until), watch.until});
      } else {
        known->until = watch.until;
      }
      continue;
    }
    // Its end was lost.
    if (!watches.empty() && watches.back().until == TimeSpan::kOpenEnd) {
      watches.back().until = StartOf(heard + 1);
    }
    watches.push_back(watch);
  }
  std::erase_if(watches,
                [&](const TimeSpan& watch) { return watch.until < EarliestStart(window); });
  heard = window;
  gone = attendance.gone;
  stopped = attendance.stopped;
  // A slicer that has begun in mid-stream has yet to see which of its processes serve.
  const bool blind = std::ranges::none_of(
      attendance.watches, [&](const TimeSpan& watch) { return watch.since < StartOf(window + 1); });
  if (!attendance.portrait || (blind && !portrait->names.empty())) return news;
  if (*attendance.portrait == *portrait) return news;
  portrait = std::make_shared<Portrait>(std::move(*attendance.portrait));
  return true;
}

bool Roll::Add(const Looks& looks) {
  Stream& stream = streams_[looks.stream];
  if (HasCalled(*stream.portrait)) return false;
  networks_.reset();
  stream = {std::max(stream.heard, looks.heard),
            looks.gone,
            false,
            {},
            std::make_shared<Portrait>(looks.portrait)};
  return true;
}

std::vector<StreamId> Roll::Streams() const {
  std::vector<StreamId> all;
  for (const auto& [id, stream] : streams_) all.push_back(id);
  return all;
}

std::optional<Looks> Roll::LooksOf(StreamId stream) const {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return std::nullopt;
  const Stream& known = found->second;
  return Looks{stream, known.heard, known.gone, *known.portrait};
}

std::vector<StreamId> Roll::Add(Window window, std::string_view attendances) {
  std::vector<StreamId> news;
  if (attendances.empty()) return news;
  uint64_t epoch = 0;
  bool mixed = false;
  for (WireReader in(attendances); !in.done();) {
    Attendance attendance = Attendance::Decode(in);
    if (attendance.steps_to != 0) continue;
    if (epoch == 0) epoch = attendance.epoch;
    mixed |= attendance.epoch != 0 && attendance.epoch != epoch;
    const StreamId id = attendance.stream;
    Stream& stream = streams_[id];
    const std::shared_ptr<const Portrait> earlier = stream.portrait;
    if (stream.Add(window, std::move(attendance))) news.push_back(id);
    if (stream.portrait->networks != earlier->networks) networks_.reset();
  }
  if (mixed) {
    const TimeSpan around{StartOf(window - kSkewWindows), StartOf(window + 1 + kSkewWindows)};
    if (mixed_.empty() || mixed_.back().until < around.since) mixed_.push_back(around);
    mixed_.back().until = around.until;
  }
  if (window % kForgetOneIn == 0) Forget(window);
  return news;
}

std::shared_ptr<const Roll::Networks> Roll::AllNetworks() {
  if (networks_) return networks_;
  Networks all;
  for (const auto& [id, stream] : streams_) {
    for (const auto& [network, of_containers] : stream.portrait->networks)
      all[network] |= of_containers;
  }
  return networks_ = std::make_shared<Networks>(std::move(all));
}

std::vector<Absentee> Roll::Absentees(Window window, Window visible,
                                      std::span<const Gap> gaps) const {
  const Nanos earliest = EarliestStart(window);
  const auto throughout = [&](const TimeSpan& watch) {
    return watch.since <= earliest && WindowOf(watch.until) > visible;
  };
  std::vector<Absentee> absentees;
  for (const auto& [id, stream] : streams_) {
    const auto own = std::ranges::equal_range(gaps, id, {}, &Gap::stream);
    if (mixed_.empty() && own.empty() && std::ranges::any_of(stream.watches, throughout)) continue;
    absentees.push_back({id, stream.portrait, {{earliest}}});
    std::vector<TimeSpan>& unwatched = absentees.back().unwatched;
    for (const TimeSpan& watch : stream.watches) Subtract(watch, unwatched);
    for (const Gap& gap : own) Unite(gap.Times(), unwatched);
  }
  if (!absentees.empty()) ExcuseRelieved(absentees);
  for (Absentee& absentee : absentees) {
    // A callee whose clock is behind seems to begin before its caller was last heard of.
    if (auto& times = absentee.unwatched;
        !times.empty() && times.back().until == TimeSpan::kOpenEnd)
      times.back().since -= StartOf(kSkewWindows);
    std::erase_if(absentee.unwatched,
                  [&](const TimeSpan& time) { return WindowOf(time.since) > visible; });
    absentee.unwatched.insert(absentee.unwatched.end(), mixed_.begin(), mixed_.end());
  }
  return absentees;
}

std::vector<StreamId> Roll::Blind(Window window) const {
  std::vector<Absentee> absentees = Absentees(window, window);
  // The end of each stream's latest watch is unwatched too.
  std::erase_if(absentees, [&](const Absentee& absentee) {
    return absentee.unwatched.empty() ||
           WindowOf(absentee.unwatched[0].since) >= window - kSkewWindows;
  });
  std::vector<StreamId> blind;
  absl::flat_hash_map<TracedName, Window> last_heard;  // Of those.
  // One that died before it saw any process may have been on any host.
  Window nameless_heard = INT64_MIN;
  for (const Absentee& absentee : absentees) {
    const Stream& stream = streams_.at(absentee.stream);
    if (stream.stopped || (stream.heard < window - kHorizonWindows && window % kSilentOneIn != 0))
      continue;
    blind.push_back(absentee.stream);
    if (stream.portrait->names.empty() && stream.heard < window)
      nameless_heard = std::max(nameless_heard, stream.heard);
    for (const auto& [name, since] : stream.portrait->names)
      last_heard[name] = std::max(last_heard[name], stream.heard);
  }
  for (const Absentee& absentee : absentees) {
    const Stream& stream = streams_.at(absentee.stream);
    const auto has_blind_heir = [&](const Portrait::Traced& traced) {
      const auto heir = last_heard.find(traced.name);
      return heir != last_heard.end() && heir->second >= stream.heard;
    };
    if (stream.stopped && (nameless_heard >= stream.heard ||
                           std::ranges::any_of(stream.portrait->names, has_blind_heir)))
      blind.push_back(absentee.stream);
  }
  if (window % kSilentOneIn == 0) AddSilent(window, blind);
  return blind;
}

// One that only serves leaves its watch open, and says nothing whether it is idle or cut off.
void Roll::AddSilent(Window window, std::vector<StreamId>& streams) const {
  absl::flat_hash_set<TracedName> present;
  for (const auto& [id, stream] : streams_) {
    if (stream.heard < window) continue;
    for (const auto& [name, since] : stream.portrait->names) present.insert(name);
  }
  const auto is_present = [&](const Portrait::Traced& one) { return present.contains(one.name); };
  for (const auto& [id, stream] : streams_) {
    if (stream.heard < window && !stream.gone && !stream.stopped &&
        std::ranges::none_of(stream.portrait->names, is_present))
      streams.push_back(id);
  }
}

// A stream is relieved by one that traced the same tier or process, before or after it.
void Roll::ExcuseRelieved(std::vector<Absentee>& absentees) const {
  struct Holder {
    Absentee* absentee = nullptr;
    WindowRange windows;
  };
  absl::flat_hash_map<TracedName, std::vector<Holder>> holders;
  for (Absentee& absentee : absentees) {
    const Window heard = streams_.at(absentee.stream).heard;
    for (const auto& [name, since] : absentee.portrait->names) {
      holders[name].push_back({&absentee, {since, heard}});
    }
  }
  for (const auto& [id, other] : streams_) {
    for (const auto& [name, since] : other.portrait->names) {
      const auto found = holders.find(name);
      if (found == holders.end()) continue;
      for (const auto& [absentee, windows] : found->second) {
        const Window together = std::min(windows.end, other.heard) - std::max(windows.begin, since);
        if (absentee->stream == id || together > kLongestHandover) continue;
        for (const TimeSpan& watch : other.watches) {
          Subtract({std::max(watch.since, StartOf(since)), watch.until}, absentee->unwatched);
        }
      }
    }
  }
}

void Roll::Forget(Window now) {
  const size_t known = streams_.size();
  // Requests are decided so far behind the latest window that has been read.
  const Window oldest = now - kForgetOneIn;
  std::erase_if(mixed_, [&](const TimeSpan& time) { return time.until < EarliestStart(oldest); });
  for (const Absentee& absentee : Absentees(oldest, oldest)) {
    const bool silent = streams_.at(absentee.stream).heard < oldest - kHorizonWindows;
    if (silent && absentee.unwatched.empty()) streams_.erase(absentee.stream);
  }
  absl::erase_if(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return stream.heard < oldest - (stream.gone ? 2 * kHorizonWindows : kRememberedWindows);
  });
  if (streams_.size() != known) networks_.reset();
}

std::string Roll::Encode() const {
  if (streams_.empty()) return {};
  WireWriter out;
  Attendance{.watches = mixed_}.Encode(out);
  for (const auto& [id, stream] : streams_) {
    Attendance{id, 0, stream.gone, stream.stopped, stream.watches, *stream.portrait}.Encode(out);
    out.Signed(stream.heard);
  }
  return out.Take();
}

Roll Roll::Decode(std::string_view bytes) {
  Roll roll;
  WireReader in(bytes);
  if (!in.done()) roll.mixed_ = Attendance::Decode(in).watches;
  while (!in.done()) {
    Attendance attendance = Attendance::Decode(in);
    const Window heard = in.Signed();
    // Releases before 0.6.0 put it here.
    if (!attendance.portrait) attendance.portrait = Portrait::Decode(in, false);
    roll.streams_[attendance.stream] = {
        heard, attendance.gone, attendance.stopped, std::move(attendance.watches),
        std::make_shared<Portrait>(std::move(*attendance.portrait))};
  }
  return roll;
}

}  // namespace stitch::join
