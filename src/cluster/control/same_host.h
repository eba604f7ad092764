// The one rule for whether two streams are of the same host. Pure.
//
// A host is known by its id, which comes from the key in its spool. But a disk image gives one key
// to many machines, and a collector that has lost its spool has a new key. So two of three must
// agree:
//
// | Key   | Name  | Machine | What has happened                             | Same host |
// |-------|-------|---------|-----------------------------------------------|-----------|
// | Same  | Other | Same    | It was renamed                                | Yes       |
// | Same  | Same  | Other   | Its spool has moved                           | Yes       |
// | Other | Same  | Same    | It has an empty spool, or never had a key     | Yes       |
// | Same  | Other | Other   | A clone of its disk has started               | No        |
// | Other | Same  | Other   | Another machine has its name                  | No        |
//
// A name does not count once two collectors have used it at one time. Machines count as the same
// unless both are known, and differ. See journal/cluster/the-same-host.md.
#pragma once

#include <map>
#include <vector>

#include "cluster/control/state.h"

namespace stitch {

// What a stream shows of its host. Only IsSameHost can compare these. It must not outlive its
// source.
class HostTraits {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  HostTraits(const pb::Tenure& tenure) : HostTraits(tenure, tenure.origin().machine()) {}
  // Of a record that has these fields of a tenure.
  HostTraits(const auto& record, uint64_t machine)
      : key_(HostId{record.host_id()}),
        name_(record.host()),
        shares_name_(record.shares_name()),
        machine_(machine) {}

  friend bool IsSameHost(const HostTraits& a, const HostTraits& b);

 private:
  friend class HostIndex;

  HostId key_;  // kNoHost if it has none.
  std::string_view name_;
  bool shares_name_;
  uint64_t machine_;  // 0 if it is unknown.
};

bool IsSameHost(const HostTraits& a, const HostTraits& b);

// Finds a host's tenures among many. They must outlive it.
class HostIndex {
 public:
  HostIndex() = default;
  explicit HostIndex(const google::protobuf::RepeatedPtrField<pb::Tenure>& tenures);

  void Add(const pb::Tenure& tenure);
  // Those with the same key or the same name, which may be of other hosts.
  std::vector<const pb::Tenure*> Candidates(const HostTraits& host) const;
  // Those of the same host.
  std::vector<const pb::Tenure*> TenuresOf(const HostTraits& host) const;

 private:
  std::multimap<HostId, const pb::Tenure*> by_key_;
  std::multimap<std::string_view, const pb::Tenure*> by_name_;
};

// When the time ends for which a stream that broke off at `progress` is missing: with its host's
// next collector, or failing that with the machine that took its name. 0 if there is neither.
Nanos SucceededAt(const pb::Tenure& tenure, Nanos progress);

}  // namespace stitch
