#include "cluster/results/store/thin_keeper.h"

#include "cluster/control/state.h"
#include "cluster/control/zones.h"
#include "cluster/results/store/placing.h"
#include "cluster/results/store/rollup.h"

namespace stitch::results {
namespace {

constexpr Nanos kPutTimeout = 10 * kSecond;
constexpr Nanos kSealTimeout = 10 * kSecond;
constexpr Nanos kSealPoll = 20 * kMillisecond;
// Holders keep its blocks for so many seals, whether or not one names them.
constexpr uint64_t kSealsToSpare = 1000;
// An era ends after this part of a node's room for results, so that all disks fill alike.
constexpr uint64_t kErasOnADisk = 64;

}  // namespace

ThinKeeper::ThinKeeper(Context& context) : context_(context) {
  Serve(context.network, kDue, [this](const auto&, const auto& respond) {
    wire::DueReply reply;
    *reply.mutable_windows() = ToWire(Due());
    reply.set_all_live(std::ranges::all_of(context_.view.state().members(), &pb::Member::live));
    respond(Pack(reply));
  });
  Serve(context.network, kThin, [this](const auto& request, const auto& respond) {
    Keep(DecodeBlock(request.parts), respond);
  });
}

WindowRange ThinKeeper::Due() const {
  if (!context_.open || busy_) return {};
  const pb::ControlState& state = context_.view.state();
  const pb::Member* coordinator = Coordinator(state);
  if (coordinator == nullptr || coordinator->id() != context_.view.self() ||
      std::ssize(StayingSites(state)) < CopiesOf(state)) {
    return {};
  }
  return DueForThinning(context_.catalogs.sealed);
}

wire::Placement ThinKeeper::Place(WindowRange windows, uint64_t bytes) {
  const pb::ControlState& state = context_.view.state();
  const Window longest = SpanOf(kRollupLevels);
  std::optional<wire::Placement> placement = std::exchange(placement_, std::nullopt);
  const bool goes_on = placement && last_.epoch == state.epoch() &&
                       last_.together != SpanZones(FitSites(context_)) &&
                       last_.era.windows().end() == windows.begin && windows.begin % longest != 0 &&
                       era_bytes_ < context_.budget.limit(Budget::kResultDisk) / kErasOnADisk;
  era_bytes_ = (goes_on ? era_bytes_ : 0) + bytes;
  if (!goes_on) {
    placement.emplace().set_era(context_.loop.Random());
    std::multimap<double, Sites::value_type> emptiest;
    for (const auto& site : FitSites(context_))
      emptiest.emplace(context_.MeansOf(site.first).disk_used(), site);
    for (const auto& [used, site] : emptiest) {
      placement->add_addresses(site.first);
      placement->add_zones(site.second);
    }
  }
  placement->set_partitions(1);
  placement->set_copies(CopiesOf(state));
  placement->set_seal(context_.catalogs.sealed.version() + kSealsToSpare);
  placement->set_age_ns(context_.catalogs.sealed.floors().thin_age_ns());
  placement->set_timeout_ns(kPutTimeout);
  return *placement;
}

void ThinKeeper::Keep(Block block, const Network::Respond& respond) {
  const WindowRange due = Due();
  if (Empty(due) || block.windows.begin < due.begin || block.windows.end > due.end)
    throw Error("those windows are not to be thinned now");
  busy_ = true;
  uint64_t bytes = 0;
  for (const Entry& entry : block.entries) bytes += entry.bytes.size();
  const wire::Placement placement = Place(block.windows, bytes);
  last_ = {StretchOf(placement.era(), 1, block.windows).era(), placement.seal(),
           context_.view.state().epoch(), context_.conditions,
           !stitch::SpanZones(placement.zones())};
  StorePartition(context_, placement, 0, block.windows, std::move(block.entries),
                 [this, placement, respond](const wire::PutReply& reply) {
                   busy_ = reply.error().empty();
                   if (!busy_) return respond(Failure(reply.error()));
                   context_.replacement = last_;
                   placement_ = placement;
                   AwaitSeal(context_.loop.Steady() + kSealTimeout, respond);
                 });
}

void ThinKeeper::AwaitSeal(Nanos deadline, const Network::Respond& respond) {
  const WindowRange windows = FromWire(last_.era.windows());
  const std::vector<EraSpan> spans = context_.catalogs.Spans(Category::kKept, windows);
  const bool sealed = !spans.empty() && spans.back().era == last_.era.id();
  if (!sealed && context_.loop.Steady() < deadline)
    return context_.loop.After(kSealPoll, [=, this] { AwaitSeal(deadline, respond); });
  context_.replacement.reset();
  busy_ = false;
  if (!sealed) placement_.reset();
  respond(sealed ? Message() : Failure("the seal has not taken the thinned results"));
}

}  // namespace stitch::results
