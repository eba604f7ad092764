#include "cluster/results/late/supplementer.h"

#include "analysis/graph/fields.h"
#include "analysis/graph/host_window.h"
#include "base/core/compress.h"
#include "base/core/log.h"
#include "cluster/control/gaps.h"
#include "cluster/control/zones.h"
#include "cluster/results/late/finality.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

constexpr Nanos kTickInterval = kWindowLength / 2;
constexpr Nanos kTimeout = 10 * kSecond;
// Holders keep its blocks for so many seals, whether or not one lists them.
constexpr uint64_t kSealsToSpare = 100;
// A block has about so many bytes of records: ten seconds of a busy host.
constexpr uint64_t kMostBytes = 8 << 20;

// The join never sees these records, so whatever they settle is late to it.
Ledger LateLedgerOf(std::string_view records) {
  const HostWindow window = HostWindow::Decode(records);
  Ledger ledger{.arrived = window.ledger.arrived, .lost = window.ledger.lost};
  Tally& late = ledger.unmatched[static_cast<size_t>(Unmatched::kLate)];
  for (const Tally& unmatched : window.ledger.unmatched) late += unmatched;
  window.ForEachHop([&](PackedHop hop, bool open) {
    if (!open) late += hop.outline().events;
  });
  return ledger;
}

}  // namespace

Supplementer::Supplementer(Context& context, const Task& offered) : context_(context) {
  Serve(context.network, kOffer, [this, offered](const auto& request, const auto& respond) {
    for (const wire::SupplementOffer& offer : request.head.all())
      context_.offers[offer.supplement().tenure()] = offer;
    offered();
    respond({});
  });
}

void Supplementer::Tick() {
  context_.loop.OnNext(kTickInterval, [this] { Tick(); });
  const pb::ControlState& state = context_.view.state();
  for (auto* offers : {&offers_, &context_.offers}) {
    std::erase_if(*offers, [&](const auto& one) {
      return !IsOpen(one.second, state, context_.catalogs.sealed);
    });
  }
  std::erase_if(eras_, [&](const auto& one) {
    const pb::Tenure* tenure = FindById(state.roster(), one.first);
    return tenure == nullptr || tenure->gaps().empty() || one.second.epoch != state.epoch();
  });
  SendOffers();
  StartNext();
}

void Supplementer::SendOffers() {
  const pb::Member* coordinator = Coordinator(context_.view.state());
  if (offers_.empty() || coordinator == nullptr) return;
  wire::SupplementOffers request;
  for (const auto& [id, offer] : offers_) *request.add_all() = offer;
  CallOne(context_.network, coordinator->address(), kOffer, {request}, kTimeout,
          [](const auto&) {});
}

void Supplementer::StartNext() {
  const pb::ControlState& state = context_.view.state();
  if (busy_ || std::ssize(StayingSites(state)) < CopiesOf(state)) return;
  const std::map<TenureId, uint64_t> tails = TailsOf(context_.catalogs.sealed);
  const auto& roster = state.roster();
  const int first = std::ranges::upper_bound(roster, latest_, {}, &pb::Tenure::id) - roster.begin();
  for (int i = 0; i < roster.size(); ++i) {
    const pb::Tenure& tenure = roster[(first + i) % roster.size()];
    if (tenure.gaps().empty() || offers_.contains(tenure.id()) || !StartOn(tenure, tails)) continue;
    latest_ = tenure.id();
    return;
  }
}

bool Supplementer::StartOn(const pb::Tenure& tenure, const std::map<TenureId, uint64_t>& tails) {
  const std::optional<SlicerPlace> place = context_.view.PlaceOfSlicer(tenure.id());
  if (!place) return false;
  WindowRange due = DueForSupplement(tenure, place->complete_before, context_.view.seal());
  // An offer is joinable as a whole, or not at all.
  if (const Window joinable = FirstJoinable(context_.catalogs.sealed); due.begin < joinable)
    due.end = std::min(due.end, joinable);
  const auto tail = tails.find(tenure.id());
  const bool lacks_tail = HasOpenGap(tenure) && place->idle &&
                          place->complete_before != kEndOfTime &&
                          (tail == tails.end() || tail->second < place->next_sequence);
  if (Empty(due) && !lacks_tail) return false;
  busy_ = true;
  wire::SupplementOffer offer;
  offer.set_epoch(context_.view.state().epoch());
  wire::Supplement& supplement = *offer.mutable_supplement();
  supplement.set_tenure(tenure.id());
  supplement.set_host(tenure.host());
  supplement.set_stream(tenure.stream());
  supplement.set_gap(
      (Empty(due) ? *tenure.gaps().rbegin() : *GapAt(tenure, due.begin)).opened_in());
  if (Empty(due)) {
    context_.view.ReadTail(tenure.id(), [=, this](std::optional<Tail> read) mutable {
      if (!read) return Finish(offer, "its stream has moved");
      offer.mutable_supplement()->set_tail_at(read->next_sequence);
      offer.mutable_supplement()->set_tail_from(read->complete_before);
      Store(std::move(offer), std::move(read->records));
    });
    return true;
  }
  const uint64_t bytes = std::min({kMostBytes, context_.budget.limit(Budget::kResultMemory) / 8,
                                   context_.budget.limit(Budget::kResultDisk) / 32});
  context_.view.ReadLateRecords(tenure.id(), due, bytes, [=, this](auto read) mutable {
    if (!read) return Finish(offer, "its stream has moved");
    *offer.mutable_windows() = ToWire(WindowRange{due.begin, read->end});
    Store(std::move(offer), std::move(read->records));
  });
  return true;
}

void Supplementer::Store(wire::SupplementOffer offer, std::vector<TenureWindow> records) {
  struct Packed {
    Ledger ledger;
    std::vector<Entry> entries;
  };
  const auto packed = std::make_shared<Packed>();
  uint64_t bytes = 0;
  for (const TenureWindow& one : records) bytes += one.records.size();
  const auto pack = [packed, records = std::move(records)] {
    for (const TenureWindow& one : records) {
      packed->ledger += LateLedgerOf(one.records.view());
      packed->entries.push_back(
          {one.window, Field::kLateRecords, Bytes(Compress(one.records.view()))});
    }
  };
  Attempt(context_.loop, {Rank::kBacklog, Demand::kAssemble, bytes}, pack,
          [this, packed, offer = std::move(offer)](const std::string& error) mutable {
            if (!error.empty()) return Finish(offer, error);
            WireWriter ledger;
            EncodeLedger(packed->ledger, ledger);
            offer.mutable_supplement()->set_ledger(ledger.Take());
            Put(std::move(offer), std::move(packed->entries));
          });
}

Supplementer::Era Supplementer::EraFor(const wire::Supplement& supplement, Window from) {
  const pb::ControlState& state = context_.view.state();
  const auto last = eras_.extract(supplement.tenure());
  if (last && last.mapped().gap == supplement.gap() && last.mapped().epoch == state.epoch() &&
      last.mapped().end == from && !supplement.has_tail_at()) {
    return last.mapped();
  }
  Era era{PlaceAtRandom(context_, kTimeout), supplement.gap(), state.epoch()};
  era.placement.set_supplement(true);
  return era;
}

void Supplementer::Put(wire::SupplementOffer offer, std::vector<Entry> entries) {
  const wire::Catalog& sealed = context_.catalogs.sealed;
  offer.set_last_seal(sealed.version() + kSealsToSpare);
  // Retention treats a supplement as it does the graphs of its windows.
  std::erase_if(entries, [&](const Entry& one) { return one.window < sealed.floors().graphs(); });
  if (entries.empty()) return Finish(offer, "");
  const TenureId tenure = offer.supplement().tenure();
  Era era = EraFor(offer.supplement(), offer.windows().begin());
  const WindowRange windows{era.end != 0 ? era.stored_before : entries.front().window,
                            entries.back().window + 1};
  era.stored_before = windows.end;
  era.end = offer.windows().end();
  era.placement.set_seal(offer.last_seal());
  era.placement.set_written(context_.view.NowOrLater());
  *offer.mutable_supplement()->mutable_era() = StretchOf(era.placement.era(), 1, windows).era();
  offer.set_together(!stitch::SpanZones(era.placement.zones()) &&
                     SpanZones(StayingSites(context_.view.state())));
  StorePartition(context_, era.placement, 0, windows, std::move(entries),
                 [=, this](const wire::PutReply& reply) {
                   if (reply.error().empty() && !offer.supplement().has_tail_at())
                     eras_[tenure] = era;
                   Finish(offer, reply.error());
                 });
}

void Supplementer::Finish(const wire::SupplementOffer& offer, const std::string& error) {
  busy_ = false;
  context_.view.NoteStep("storing late events", error);
  if (!error.empty()) {
    if (!complaints_.Due(context_.loop.Steady())) return;
    return Log("cannot store the late events of host {:?} yet: {}", offer.supplement().host(),
               error);
  }
  offers_[offer.supplement().tenure()] = offer;
  StartNext();
  if (!busy_) SendOffers();
}

}  // namespace stitch::results
