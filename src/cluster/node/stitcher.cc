#include "cluster/node/stitcher.h"

#include "cluster/control/state.h"
#include "cluster/ingest/ingest_node.h"
#include "cluster/results/plane.h"
#include "cluster/store/limited_disk.h"

namespace stitch {

struct Stitcher::Planes {
  Planes(Loop& loop, Disk& folder, Network& any, MetaStore& meta, NodeOptions node_options)
      : loop(loop),
        options(std::move(node_options)),
        budget(options.memory, options.disk),
        disk(folder, options.disk, options.overflow_bytes),
        network(any, [this] { return ingest.cluster(); }),
        ingest(loop, disk, network, meta, budget, options, [this] { Start(); }),
        results(loop, disk, network, meta, ingest, budget, options) {
    options.describe_sealing = [this](pb::Sealing& sealing) { sealing = results.sealing(); };
  }

  void Start() {
    results.Start();
    AnnounceWhenReady();
  }

  void AnnounceWhenReady() {
    if (results.ready() && ingest.informed()) return options.on_ready();
    loop.After(10 * kMillisecond, [this] { AnnounceWhenReady(); });
  }

  Loop& loop;
  NodeOptions options;
  Budget budget;
  LimitedDisk disk;
  ClusterNetwork network;
  IngestNode ingest;
  ResultsPlane results;
};

Stitcher::Stitcher(Loop& loop, Disk& disk, Network& network, MetaStore& meta, NodeOptions options)
    : planes_(std::make_unique<Planes>(loop, disk, network, meta, std::move(options))) {}

Stitcher::~Stitcher() = default;

bool Stitcher::ready() const {
  return planes_->ingest.informed() && planes_->results.ready() && !planes_->ingest.CutOff() &&
         !planes_->ingest.LeftOut();
}

void Stitcher::Transact(MetaStore::Transaction transaction, MetaStore::Finished done) {
  planes_->ingest.Transact(std::move(transaction), std::move(done));
}

Disk& Stitcher::disk() const { return planes_->disk; }

ClusterId Stitcher::cluster() const { return planes_->ingest.cluster(); }

std::vector<std::string> Stitcher::members() const { return AddressesOf(planes_->ingest.state()); }
std::string Stitcher::secret() const { return planes_->ingest.state().secret(); }

Nanos Stitcher::Now() const { return planes_->ingest.Now(); }

pb::ClusterStatus Stitcher::Status() const { return planes_->ingest.Status(); }

void Stitcher::NoteStep(std::string_view step, std::string_view error) {
  planes_->ingest.NoteStep(step, error);
}

}  // namespace stitch
