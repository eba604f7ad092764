#include "analysis/detect/culprits.h"

#include <cmath>
#include <map>

namespace stitch {
namespace {

constexpr Nanos kNoTime = CulpritCounts::kLeastTime / 2;

// Those that have failed enough requests, or of whose time some request had `least` more than most.
std::vector<CulpritKey> CulpritsIn(const Tracks& traffic, double least) {
  struct Seen {
    uint64_t requests = 0;
    Nanos longest = 0;
  };
  std::map<CulpritKey, Seen> all;
  traffic.ForEachBlock([&](const TimeBlock& block) {
    if (block.culprits == nullptr) return;
    for (const CulpritCounts::Cell& cell : block.culprits->cells()) {
      Seen& seen = all[cell.culprit];
      seen = {seen.requests + cell.requests, std::max(seen.longest, cell.time())};
    }
  });
  std::vector<CulpritKey> culprits;
  for (const auto& [culprit, seen] : all) {
    if (seen.requests >= Policy::kLeastHarmed &&
        (culprit.fate != Fate::kFine || seen.longest >= least))
      culprits.push_back(culprit);
  }
  return culprits;
}

// The one that has the block's failures, or its longest time. Else 0.
uint16_t HostOf(const TimeBlock& block, CulpritKey culprit) {
  const auto cells = block.culprits->Of(culprit);
  return cells.empty() ? 0 : cells.back().host;
}

// A fault may move from one host of a tier to another. Each then has a rise of its own.
void AddByHost(const Incident& rise, TimeBlocks own, std::vector<Incident>& found) {
  Timeline shows;
  std::ranges::copy_if(BlocksIn(own, rise.range), std::back_inserter(shows), rise.ShowsIn());
  std::vector<Incident> turns;
  size_t in_turns = 0;
  for (size_t begin = 0, end = 1; end <= shows.size(); ++end) {
    const uint16_t host = HostOf(shows[begin], *rise.culprit);
    if (end < shows.size() && HostOf(shows[end], *rise.culprit) == host) continue;
    const TimeBlocks run = TimeBlocks(shows).subspan(begin, end - begin);
    begin = end;
    if (host == 0 || std::ssize(run) < Policy::kLull) continue;
    in_turns += run.size();
    if (turns.empty() || turns.back().host != host) {
      Incident& turn = turns.emplace_back(rise);
      turn.host = host;
      turn.began = turn.range.begin = run[0].windows.begin;
    }
    turns.back().ended = turns.back().range.end = run.back().windows.end;
  }
  if (turns.empty() || in_turns < Policy::kPlainShare * shows.size() || !rise.earlier.empty())
    return found.push_back(rise);
  std::tie(turns[0].began, turns[0].range.begin) = std::pair(rise.began, rise.range.begin);
  std::tie(turns.back().ended, turns.back().range.end) = std::pair(rise.ended, rise.range.end);
  std::ranges::move(turns, std::back_inserter(found));
}

// A culprit's time begins anew where its tier, or one on the way there, came into sight.
std::vector<Incident> RisesInSight(Tracks own, const Gauge& gauge, const Search& search,
                                   double searches, Sights& sights) {
  std::vector<Incident> found;
  for (Window seen_from = INT64_MIN;;) {
    std::vector<Incident> rises = own.Rises(gauge, search, searches);
    const Window before = seen_from;
    for (const Incident& rise : rises) {
      const WindowRange lead_up = {rise.baseline.begin, rise.lasted().begin + rise.precision};
      if (!search.baseline && rise.kind == Incident::Kind::kSlow)
        seen_from = std::max(seen_from, sights.LastGainedIn(lead_up).value_or(seen_from));
    }
    for (Incident& rise : rises) {
      if (seen_from == before || rise.lasted().end < seen_from) found.push_back(std::move(rise));
    }
    if (seen_from == before) return found;
    own = own.Map([&](TimeBlocks blocks) {
      blocks = BlocksIn(blocks, {seen_from, INT64_MAX});
      return Timeline(blocks.begin(), blocks.end());
    });
  }
}

// Own time may rise by chance, or when a call beside it stops hiding it. An incident begins with
// its harm.
void DateByItsHarm(Incident& rise, TimeBlocks all, std::span<const Incident> of_latency) {
  const auto slow = std::ranges::find_if(of_latency, [&](const Incident& whole) {
    return whole.kind == rise.kind && Meet(whole.lasted(), rise.range);
  });
  const auto rose = [&](WindowRange time) {
    const Outcomes now = SumOf(BlocksIn(all, time)), usual = SumOf(BlocksIn(all, rise.baseline));
    return std::ranges::any_of(std::array{rise.gauge.percentile, 90.0, 50.0}, [&](double at) {
      return TestCounts(Gauge::Latency(at), now, usual).is_rise();
    });
  };
  if (slow == of_latency.end() && !rose(rise.range)) rise.own_part = 0;
  if (slow == of_latency.end() || slow->lasted().begin < rise.range.begin + Policy::kLull) return;
  if (!rose({rise.range.begin, slow->lasted().begin}))
    rise.began = rise.range.begin = slow->lasted().begin;
}

}  // namespace

Timeline OwnTimeline(TimeBlocks all, CulpritKey culprit) {
  Timeline own;
  own.reserve(all.size());
  for (const TimeBlock& block : all) {
    if (block.culprits == nullptr) continue;
    Outcomes outcomes{block.outcomes, {}, block.outcomes.slowest};
    uint64_t hit = 0;
    const auto cells = block.culprits->Of(culprit);
    for (const CulpritCounts::Cell& cell : cells) {
      hit += cell.requests;
      if (culprit.fate == Fate::kFine) {
        // Cells are coarse, and the longest wait dates a stall.
        const bool slowest = &cell == &cells.back() && 4 * cell.time() >= 3 * outcomes.slowest;
        outcomes.histogram.Add(slowest ? outcomes.slowest : cell.time(), cell.requests);
      }
    }
    if (culprit.fate == Fate::kFine) {
      const uint64_t requests = block.culprits->requests();
      outcomes.histogram.Add(kNoTime, requests - std::min(hit, requests));
      outcomes.slowest = outcomes.histogram.Percentile(100, outcomes.slowest);
    } else {
      outcomes.histogram = block.outcomes.histogram;
      if (culprit.fate == Fate::kRefused) outcomes.refused = hit;
      if (culprit.fate == Fate::kDropped) outcomes.dropped = hit;
      if (culprit.fate != Fate::kRefused)
        outcomes.failed = outcomes.dropped + (culprit.fate == Fate::kError ? hit : 0);
    }
    const bool in_the_stall = Policy::kFarLonger * outcomes.slowest >= block.outcomes.slowest;
    own.push_back({block.windows, std::move(outcomes), block.endpoints,
                   in_the_stall ? block.stalled : 0, block.culprits});
  }
  return own;
}

std::vector<Incident> CulpritsRises(const Tracks& traffic, const Searched& searched,
                                    const Search& search, std::span<const Incident> of_latency,
                                    Sights& sights) {
  const Gauge latency = Gauge::Latency(search.percentile);
  const Timeline& all = traffic.Over(search.range.begin);
  if (all.empty()) return {};
  // Less time than this could not make a rise of even the quickest moments.
  const double least =
      std::expm1(Policy::kLeastHeight) * std::exp(Quantile(latency.Levels(all), 0.1)) / 2;
  const std::vector<CulpritKey> culprits = CulpritsIn(traffic, least);
  std::vector<Incident> found;
  for (const CulpritKey culprit : culprits) {
    const Tracks own = traffic.Map([&](TimeBlocks blocks) { return OwnTimeline(blocks, culprit); });
    Gauge gauge = culprit.fate == Fate::kFine ? latency : Gauge::Of(culprit.fate, all);
    gauge.percentile = search.percentile;
    for (Incident& rise : RisesInSight(own, gauge, search, searched.searches, sights)) {
      rise.traffic = searched.traffic;
      if (rise.kind == Incident::Kind::kDip) {
        found.push_back(rise);
        continue;
      }
      rise.culprit = culprit;
      // A few seconds do not show how a request's time is usually shared out.
      const bool stark = !rise.only_waits() && rise.test.height >= Policy::kPauseHeight;
      if (!rise.of_failures() && Length(rise.baseline) < Policy::kLull / (stark ? 2 : 1)) continue;
      if (!rise.of_failures() && rise.gain() < least) continue;
      if (rise.of_failures() && rise.earlier.size() == 1) {
        // Requests that fail sooner for another culprit do not get there.
        const Outcomes between = SumOf(
            BlocksIn(traffic.Over(rise.earlier[0].begin), {rise.earlier[0].end, rise.range.begin}));
        if (between.failed + between.refused >= Policy::kPlainShare * between.histogram.Count() &&
            between.histogram.Count() > 0) {
          rise.range.begin = std::exchange(rise.earlier, {})[0].begin;
          rise.now = SumOf(BlocksIn(own.Over(rise.range.begin), rise.range));
        }
      }
      if (!rise.of_failures() && !search.baseline)
        DateByItsHarm(rise, traffic.Over(rise.baseline.begin), of_latency);
      AddByHost(rise, own.Over(rise.range.begin), found);
    }
  }
  return found;
}

}  // namespace stitch
