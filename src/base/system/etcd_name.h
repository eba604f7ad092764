#pragma once

#include <set>
#include <string>

#include "base/system/etcd.pb.h"

namespace stitch {

// `stitch etcd` gives its cluster a random name. etcd's own id of a cluster follows from its first
// members' addresses, so it tells nothing.
inline constexpr const char* kEtcdNameKey = "stitch-etcd/name";

// Tells the members of a client's own etcd cluster from strangers at their addresses. Its own is
// the one that a majority of the given addresses name. With no name, every member is trusted.
class EtcdName {
 public:
  explicit EtcdName(size_t addresses) : addresses_(addresses) {}

  const std::string& own() const { return own_; }
  bool IsMajority(size_t members) const { return 2 * members > addresses_; }
  void Learn(std::string name) { own_ = std::move(name); }

  // Makes a request read the name as well.
  static void Ask(etcd::TxnRequest& request);
  // Takes that out of its response. Empty if the member's cluster has no name.
  static std::string Take(etcd::TxnResponse& response);
  // Makes a request ask, and write nothing to a stranger.
  void Guard(etcd::TxnRequest& request) const;
  // Notes whose a member is. The name is forgotten once a majority in a row were strangers, since
  // its cluster is then gone, and the caller must find that out.
  void Note(size_t member, bool stranger);

 private:
  size_t addresses_;
  std::string own_;
  std::set<size_t> strangers_;
};

}  // namespace stitch
