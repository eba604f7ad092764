// What StatefulSets cannot do for a release's stitchers. See journal/product/under-a-kubelet.md.
#pragma once

#include "tools/admin/client.h"
#include "tools/kube/api.h"

namespace stitch::kube {

// Whether `sets` want some stitchers, but not that pod. With none wanted, they are only stopped.
bool IsScaledAway(const std::string& pod, const Json& sets);

// For a pod that is being ended: drains its stitcher, which is at POD.DOMAIN, if it is scaled away.
void Leave(const Api& api, const std::string& release, const std::string& pod,
           const std::string& domain, ClusterClient& cluster);

// The outdated pod that may be replaced now, or null. Only those of sets that do not roll by
// themselves, and only while all others are ready.
Json NextToRoll(const Json& sets, const Json& pods);

// Each call evicts that pod, if the call before found the same.
class Roller {
 public:
  Roller(Api api, std::string release) : api_(std::move(api)), release_(std::move(release)) {}
  void Step();

 private:
  Api api_;
  std::string release_;
  std::string chosen_;  // Its uid.
};

// Raises the claims of a component to that size. Then deletes its StatefulSets, whose templates of
// claims cannot be changed, and leaves their pods to the next ones.
void Grow(const Api& api, const std::string& release, const std::string& component,
          uint64_t gibibytes);

}  // namespace stitch::kube
