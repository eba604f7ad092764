#include "cluster/control/same_host.h"

namespace stitch {

bool IsSameHost(const HostTraits& a, const HostTraits& b) {
  const bool key = a.key_ != kNoHost && a.key_ == b.key_;
  const bool name = a.name_ == b.name_ && !a.shares_name_ && !b.shares_name_;
  const bool machine = a.machine_ == 0 || b.machine_ == 0 || a.machine_ == b.machine_;
  return key + name + machine >= 2;
}

HostIndex::HostIndex(const google::protobuf::RepeatedPtrField<pb::Tenure>& tenures) {
  for (const pb::Tenure& tenure : tenures) Add(tenure);
}

void HostIndex::Add(const pb::Tenure& tenure) {
  const HostTraits host(tenure);
  if (host.key_ != kNoHost) by_key_.emplace(host.key_, &tenure);
  by_name_.emplace(host.name_, &tenure);
}

std::vector<const pb::Tenure*> HostIndex::Candidates(const HostTraits& host) const {
  std::vector<const pb::Tenure*> found;
  for (auto [at, end] = by_name_.equal_range(host.name_); at != end; ++at)
    found.push_back(at->second);
  for (auto [at, end] = by_key_.equal_range(host.key_); at != end; ++at) {
    if (at->second->host() != host.name_) found.push_back(at->second);
  }
  return found;
}

std::vector<const pb::Tenure*> HostIndex::TenuresOf(const HostTraits& host) const {
  std::vector<const pb::Tenure*> found = Candidates(host);
  std::erase_if(found, [&](const pb::Tenure* other) { return !IsSameHost(host, *other); });
  return found;
}

Nanos SucceededAt(const pb::Tenure& tenure, Nanos progress) {
  if (tenure.succeeded_at() >= progress && tenure.succeeded_at() != 0) return tenure.succeeded_at();
  return tenure.name_taken_at() >= progress ? tenure.name_taken_at() : 0;
}

}  // namespace stitch
