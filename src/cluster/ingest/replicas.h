// This node's copies, and the calls by which owners write and read them.
//
// The fence: a call is served only in the epoch that this node's view of the state gives its
// tenure, and a write is confirmed only if that still holds once it is synced. So after a new owner
// has read a copy, no old owner can get a batch acknowledged through it. The fence needs no write
// of its own, since a node that starts reads the state before it serves.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "cluster/ingest/context.h"
#include "cluster/ingest/copy.h"

namespace stitch {

inline constexpr std::string_view kStoreMethod = "peer.store";
inline constexpr std::string_view kFetchMethod = "peer.fetch";

class Replicas {
 public:
  explicit Replicas(IngestContext& context);

  // Makes the copies that the state gives this node, from `remains` if they have any, and drops
  // the others.
  void FollowState(const std::map<uint64_t, Remains>& remains);
  void FollowSeal();

  const std::shared_ptr<Copy>& Of(TenureId tenure) const { return copies_.at(tenure); }
  size_t size() const { return copies_.size(); }
  uint64_t cached_bytes() const;
  uint64_t spilled_windows() const;

 private:
  using Handler = void (Replicas::*)(const pb::CopyRequest&, std::vector<Bytes>, Network::Respond);

  void Handle(std::string_view method, Handler handler);
  // Null if the request is fenced off.
  std::shared_ptr<Copy> Admit(const pb::CopyRequest& request) const;
  void Store(const pb::CopyRequest& request, std::vector<Bytes> parts, Network::Respond respond);
  void Fetch(const pb::CopyRequest& request, std::vector<Bytes> parts, Network::Respond respond);

  IngestContext& context_;
  std::map<TenureId, std::shared_ptr<Copy>> copies_;
  std::set<TenureId> ended_;  // Those of them whose end is noted in the log.
};

}  // namespace stitch
