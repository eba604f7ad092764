#include "base/system/etcd_name.h"

namespace stitch {

void EtcdName::Ask(etcd::TxnRequest& request) {
  request.add_success()->mutable_read()->set_key(kEtcdNameKey);
  request.add_failure()->mutable_read()->set_key(kEtcdNameKey);
}

std::string EtcdName::Take(etcd::TxnResponse& response) {
  if (response.results().empty()) return "";
  const etcd::RangeResult read = response.results().rbegin()->read();
  response.mutable_results()->RemoveLast();
  return read.entries().empty() ? "" : read.entries(0).value();
}

void EtcdName::Guard(etcd::TxnRequest& request) const {
  etcd::Compare& compare = *request.add_compare();
  compare.set_target(etcd::Compare::VALUE);
  compare.set_key(kEtcdNameKey);
  compare.set_value(own_);
  Ask(request);
}

void EtcdName::Note(size_t member, bool stranger) {
  if (!stranger) return strangers_.clear();
  strangers_.insert(member);
  if (!IsMajority(strangers_.size())) return;
  own_.clear();
  strangers_.clear();
}

}  // namespace stitch
