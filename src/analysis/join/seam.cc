#include "analysis/join/seam.h"

#include <algorithm>
#include <utility>

#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "analysis/graph/link_time.h"
#include "analysis/join/piece.h"

namespace stitch::join {
namespace {

uint64_t NameOf(Link link) {
  return Mix(link.connection, uint64_t{link_time::StreamOf(link)} << 32 | link.position);
}

// As the join's marks tell hops apart.
uint64_t NameIn(Window window, Link link) {
  return Mix(NameOf({link.connection, link.position}), window);
}

// The sealed results have read no later window, so a later hop with a taken link is another.
bool MayBeTaken(const PackedHop::Outline& hop, Window seal) {
  return hop.link.connection != 0 && hop.cluster_start < StartOf(seal + kSkewWindows);
}

Tally& BackgroundOf(Ledger& ledger) {
  return ledger.unmatched[static_cast<size_t>(Unmatched::kBackground)];
}

}  // namespace

void Taken::AddGraphs(std::string_view graphs) {
  ForEachRequest(graphs, [&](const Request& request) {
    for (const Node& node : OwnNodes(request)) {
      if (!node.open) hops_of_host[std::string(node.hop.host)].push_back(NameOf(node.hop.link));
    }
  });
}

void Taken::AddWaiting(PackedHop packed) {
  Hop hop;
  packed.Decode(hop);
  hops_of_host[std::string(hop.host)].push_back(NameOf(hop.link));
  waiting += hop.events;
}

void Taken::AddMarks(std::span<const Mark> marks) {
  for (const Mark& mark : marks) {
    if (mark.fate.state == Fate::kSettled) ahead.push_back(NameIn(mark.window, mark.link));
  }
}

bool SeamSurvey::Take(Link link) {
  const auto found = taken_.find(NameOf(link));
  if (found == taken_.end()) return false;
  taken_.erase(found);
  return true;
}

void SeamSurvey::Add(Window window, std::string_view records) {
  const HostWindow decoded = HostWindow::Decode(records);
  BundleReader reader;
  BundleWriter missed(missed_);
  reader.Read(decoded.bundle, [&](PackedHop packed, uint64_t tag) {
    if (tag % 2 == 1) return;
    const PackedHop::Outline hop = packed.outline();
    const bool taken = MayBeTaken(hop, seal_) && Take(hop.link);
    if (window < seal_) {
      const bool recent = hop.cluster_start + hop.duration >= StartOf(seal_ - kSeamWindows);
      const bool may_be_request = hop.link.connection != 0 && (hop.flags & kHopSetUp) == 0;
      if (!taken && recent && may_be_request) missed.Add(packed, 0);
    } else if (!ahead_.contains(NameIn(window, hop.link))) {
      booked_ += hop.events;
      if (taken) repeated_.push_back(NameOf(hop.link));
    }
  });
  missed.End();
  if (window < seal_) return;
  arrived_ += decoded.ledger.arrived;
  for (const Tally& unmatched : decoded.ledger.unmatched) booked_ += unmatched;
}

Tally EventsIn(std::string_view bundles) {
  Tally events;
  BundleReader().Read(bundles, [&](PackedHop hop, uint64_t) { events += hop.outline().events; });
  return events;
}

std::string RecordsOf(std::string_view bundles, std::string_view trails) {
  WireWriter out;
  out.Raw(HostWindow::WithHops(HostWindowWriter().Finish(), {}, bundles));
  if (!trails.empty()) out.String(trails);
  return out.Take();
}

std::string WithoutRepeated(std::string_view records, Window seal,
                            std::span<const uint64_t> repeated) {
  HostWindow decoded = HostWindow::Decode(records);
  BundleReader reader;
  WireWriter bundle;
  BundleWriter kept(bundle);
  reader.Read(decoded.bundle, [&](PackedHop packed, uint64_t tag) {
    const PackedHop::Outline hop = packed.outline();
    if (!MayBeTaken(hop, seal) || !std::ranges::binary_search(repeated, NameOf(hop.link))) {
      kept.Add(packed, tag);
    } else if (tag % 2 == 0) {
      BackgroundOf(decoded.ledger) += hop.events;
    }
  });
  kept.End();
  return HostWindow::WithHops(records, decoded.ledger, bundle.view());
}

Tally Unaccounted(const Ledger& sealed, const Tally& to_be_booked) {
  Tally booked = to_be_booked;
  booked += sealed.in_graphs;
  for (const Tally& unmatched : sealed.unmatched) booked += unmatched;
  return sealed.arrived.Since(booked);
}

Tally BookUnaccounted(Tally unaccounted, Ledger& later) {
  const auto book = [&](Tally& tally) {
    const bool enough = static_cast<int64_t>(tally.count + unaccounted.count) >= 0;
    enough ? tally += std::exchange(unaccounted, {}) : unaccounted += std::exchange(tally, {});
  };
  // With too little background to take them back from, they have been counted in something else.
  book(BackgroundOf(later));
  book(later.in_graphs);
  std::ranges::for_each(later.unmatched, book);
  return unaccounted;
}

}  // namespace stitch::join
