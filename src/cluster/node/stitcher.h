#pragma once

#include <memory>

#include "base/runtime/runtime.h"
#include "cluster/control/options.h"
#include "trace/protocol/admin.pb.h"
#include "trace/protocol/cluster_network.h"

namespace stitch {

// One stitcher: the control, ingest and results planes. The constructor registers every handler
// and starts the work. Construct and use it on the loop, or before the loop runs. Destroy it only
// when none of its tasks, jobs or handlers can run any more.
class Stitcher {
 public:
  // `disk` is the data folder.
  Stitcher(Loop& loop, Disk& disk, Network& network, MetaStore& meta, NodeOptions options);
  ~Stitcher();

  bool ready() const;
  // For the keys of other parts. The outcome is unknown unless the store answers, and is this
  // cluster's.
  void Transact(MetaStore::Transaction transaction, MetaStore::Finished done);
  Disk& disk() const;  // The data folder, within --disk. Any thread may use it.
  ClusterId cluster() const;
  std::vector<std::string> members() const;  // Their addresses.
  std::string secret() const;                // Collectors key their ids with it.
  Nanos Now() const;                         // By the cluster's clock.
  // As this node last heard, which in a large cluster leaves out most hosts' counts. "query.status"
  // serves the whole.
  pb::ClusterStatus Status() const;
  // As in ClusterView, for the steps that run outside its planes.
  void NoteStep(std::string_view step, std::string_view error);

 private:
  struct Planes;
  std::unique_ptr<Planes> planes_;
};

}  // namespace stitch
