#include "cluster/results/plane.h"

#include <algorithm>

#include "base/core/log.h"
#include "cluster/control/missing.h"
#include "cluster/results/assembly/assembler.h"
#include "cluster/results/driver/handover.h"
#include "cluster/results/driver/preview.h"
#include "cluster/results/driver/publisher.h"
#include "cluster/results/driver/sealer.h"
#include "cluster/results/late/finality.h"
#include "cluster/results/late/rejoin_lane.h"
#include "cluster/results/late/supplementer.h"
#include "cluster/results/link/link_service.h"
#include "cluster/results/member_network.h"
#include "cluster/results/store/holder.h"
#include "cluster/results/store/repairer.h"
#include "cluster/results/supply/supplier.h"
#include "cluster/results/tracked_network.h"

namespace stitch {

using namespace results;

namespace {

constexpr Nanos kPokePeriod = 100 * kMillisecond;

bool CaughtUp(const ClusterView& view, const wire::Catalog& sealed) {
  const Front front = Front::Of(view);
  const Position stored{view.seal().sealed_before(), view.seal().read_before(), sealed.drained()};
  // The seal that follows a host's end or retirement may be still to come.
  const bool final = !sealed.has_awaited_from() || !view.state().refused().empty();
  return final && HasAllSupplements(view, sealed) && view.seal().number() == sealed.version() &&
         front.open == 0 && !WholeGoal(front, stored, kEndOfTime);
}

}  // namespace

class ResultsPlane::Plane {
 public:
  Plane(Loop& loop, LimitedDisk& disk, Network& network, MetaStore& meta, ClusterView& view,
        Budget& budget, const NodeOptions& options)
      : members_(network, view),
        network_(loop, members_, options.address),
        context_{loop,
                 disk,
                 network_,
                 view,
                 budget,
                 options,
                 {disk, loop.Random(), SegmentBytes(budget)},
                 {loop, meta, view}} {
    Serve(network_, kAudit, [this](const auto&, const auto& respond) { Audit(respond); });
    Serve(network_, kSeam, [this](const auto& request, const auto& respond) {
      SurveySeam(context_, request.head, respond);
    });
  }

  void Start() {
    context_.view.SetHoldsResults(true);
    Attempt(
        context_.loop, kDiskJob,
        [this] {
          context_.store.Open();
          holder_.Load();
        },
        [this](const std::string& error) {
          if (error.empty()) return Run();
          Log("cannot open stored results: {}", error);
          context_.loop.After(kSecond, [this] { Start(); });
        });
  }

  bool ready() const { return context_.open; }
  pb::Sealing sealing() const {
    pb::Sealing report = sealer_.Report();
    report.set_behind(preview_.overloaded());
    return report;
  }

 private:
  void Run() {
    if (!ReadSeal()) return;
    context_.open = true;
    context_.view.Watch([this] { Poke(); });
    context_.view.TakeResultsHealthFrom([this] {
      ResultsHealth health = repairer_.Health();
      health.apart &= !sealer_.MaySealTogether();
      return health;
    });
    holder_.Start();
    repairer_.Survey();
    supplementer_.Start();
    Tick();
  }

  void Tick() {
    repairer_.Tick();
    linkers_.Tick();
    Poke();
    context_.view.NoteStep("the join", sealer_.Report().failure());
    context_.loop.After(kPokePeriod, [this] { Tick(); });
  }

  bool ReadSeal() {
    const pb::Seal& seal = context_.view.seal();
    try {
      if (seal.number() > context_.catalogs.sealed.version()) {
        context_.catalogs.sealed = ParseCatalog(seal.payload());
      }
      return true;
    } catch (const Error& error) {
      context_.options.on_stop(true, error.what());
      return false;
    }
  }

  void Poke() {
    if (!ReadSeal()) return;
    const pb::Member* coordinator = Coordinator(context_.view.state());
    if (!coordinator || coordinator->id() != context_.view.self()) {
      ReportProgress();
      sealer_.Stop();
      rejoin_lane_.Stop();
      preview_.Stop();
      context_.album.Stop();
      return;
    }
    context_.album.Poke();
    const Front front = Front::Of(context_.view);
    preview_.Observe(front);
    rejoin_lane_.Poke(front);
    sealer_.Poke(front, preview_.RankOfExact(front, sealer_.lane().Head().read_before));
    if (!Handover::Due(context_))
      preview_.Poke(front, sealer_.lane().reach(), sealer_.lane().linkers());
    publisher_.Poke();
  }

  // The coordinator waits for the slowest stream that keeps up, so only that is worth a message.
  void ReportProgress() {
    const Window joined = EndOf(context_.catalogs.provisional);
    Window slowest = kEndOfTime;
    for (const pb::Tenure& tenure : context_.view.state().roster()) {
      if (tenure.owner() != context_.view.self()) continue;
      const Window passed = context_.view.ProgressOf(tenure).complete_before;
      if (passed > joined) slowest = std::min(slowest, passed);
    }
    if (std::exchange(reported_, slowest) != slowest) context_.view.ReportProgress();
  }

  // The seal is read first, so all that it has settled is in the count.
  void Audit(const Network::Respond& respond) {
    context_.RequireOpen();
    const wire::Catalog sealed = ParseCatalog(context_.view.seal().payload());
    if (sealed.version() < context_.catalogs.sealed.version()) context_.view.Refresh([](bool) {});
    const bool supplement_due = !HasAllSupplements(context_.view, sealed);
    context_.view.CountAcknowledged([=, this](std::optional<IngestTotals> totals) {
      if (!totals) return respond(Failure("some stream's owner cannot be reached just now"));
      wire::AuditReply reply;
      reply.set_acknowledged(totals->acknowledged);
      reply.mutable_lost()->Assign(totals->lost.begin(), totals->lost.end());
      *reply.mutable_sealed() = sealed;
      *reply.mutable_missing() = ListMissing(context_.view.state());
      reply.set_caught_up(CaughtUp(context_.view, sealed));
      reply.set_results_lost(repairer_.Health().lost);
      reply.set_supplement_due(supplement_due);
      respond(Pack(reply));
    });
  }

  MemberNetwork members_;
  TrackedNetwork network_;
  Context context_;
  const Task poke_ = [this] { context_.loop.Post([this] { Poke(); }); };
  Holder holder_{context_};
  Supplier supplier_{context_};
  Assembler assembler_{context_};
  LinkService linkers_{context_};
  Sealer sealer_{context_, poke_};
  RejoinLane rejoin_lane_{context_, poke_};
  Preview preview_{context_, poke_};
  Publisher publisher_{context_, [this](const wire::Floors& floors) { sealer_.Want(floors); }};
  Supplementer supplementer_{context_, poke_};
  Surveyor surveyor_{context_};
  Repairer repairer_{context_, holder_};
  Window reported_ = 0;
};

ResultsPlane::ResultsPlane(Loop& loop, LimitedDisk& disk, Network& network, MetaStore& meta,
                           ClusterView& view, Budget& budget, const NodeOptions& options)
    : plane_(std::make_unique<Plane>(loop, disk, network, meta, view, budget, options)) {}

ResultsPlane::~ResultsPlane() = default;

void ResultsPlane::Start() { plane_->Start(); }

bool ResultsPlane::ready() const { return plane_->ready(); }

pb::Sealing ResultsPlane::sealing() const { return plane_->sealing(); }

}  // namespace stitch
