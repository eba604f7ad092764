#include "analysis/slice/archive.h"
#include "analysis/slice/queues/depot.h"

namespace stitch::slice {
namespace {

uint64_t LayoutOfDepot() {
  static const uint64_t kHash = [] {
    Layout layout;
    Archive{layout}(*std::make_unique<Depot>());
    return layout.hash;
  }();
  return kHash;
}

}  // namespace

HostQueues::HostQueues() = default;
HostQueues::HostQueues(HostQueues&&) noexcept = default;
HostQueues::~HostQueues() = default;

Depot& HostQueues::depot() {
  if (!depot_) depot_ = std::make_unique<Depot>();
  return *depot_;
}

void HostQueues::Save(WireWriter& out) const {
  WireWriter saved;
  if (depot_) {
    saved.Fixed(LayoutOfDepot());
    saved.Varint(has_workers_ ? 1 : 0);
    Archive{saved}(*depot_);
  }
  out.String(saved.view());
}

void HostQueues::Load(WireReader& in) {
  WireReader saved(in.String());
  if (saved.done() || saved.Fixed<uint64_t>() != LayoutOfDepot()) return;
  has_workers_ = saved.Varint() != 0;
  Archive{saved}(depot());
}

}  // namespace stitch::slice
