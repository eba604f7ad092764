// Blocking calls to one etcd member, about the cluster's members. Each gives up within seconds.
#pragma once

#include <grpcpp/grpcpp.h>

#include <optional>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "base/system/etcd.pb.h"
#include "base/system/security.h"

namespace stitch {

using EtcdRoll = google::protobuf::RepeatedPtrField<etcd::Member>;

class EtcdAdmin {
 public:
  EtcdAdmin(const std::string& address, const Security& security);
  explicit EtcdAdmin(const char* unix_socket);

  // A key's value, or "" if there is none. Nothing unless it is part of a working majority.
  std::optional<std::string> Read(const std::string& key);
  bool HasQuorum() { return Read("health").has_value(); }
  // True also when it has lost its majority, but not before it has had one since its start.
  bool Runs();
  // Creates a key, unless it is there. False if that is not known to be done.
  bool Create(const std::string& key, const std::string& value = "");
  std::optional<EtcdRoll> List(Nanos timeout = kTimeout);
  // Returns all the members then.
  std::optional<EtcdRoll> Add(const std::string& peer_url, bool learner);
  bool Remove(const etcd::Member& member) { return Change("Cluster/MemberRemove", member); }
  bool Move(const etcd::Member& member, const std::string& peer_url);
  // Fails until the learner has caught up.
  bool Promote(const etcd::Member& learner) { return Change("Cluster/MemberPromote", learner); }

 private:
  static constexpr Nanos kTimeout = 5 * kSecond;

  template <typename Response = etcd::Ignored, typename Request>
  std::optional<Response> Call(const char* method, const Request& request, Nanos timeout);
  bool Change(const char* method, const etcd::Member& member);

  std::shared_ptr<grpc::Channel> channel_;
};

}  // namespace stitch
