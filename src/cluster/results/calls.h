// The calls of the results plane, and the plumbing that turns an Error on any thread into a failed
// reply.
#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "base/core/error.h"
#include "base/runtime/runtime.h"
#include "cluster/results/results.pb.h"
#include "trace/protocol/rpc.h"

namespace stitch::results {

// An empty error is success.
using Finished = std::function<void(std::string error)>;

inline constexpr Network::Lane kBulk = Network::Lane::kBulk;
inline constexpr Method<wire::PublishRequest, wire::PublishReply> kPublish{"peer.results.publish"};
inline constexpr Method<wire::SurveyRequest, wire::Survey> kSurvey{"peer.results.survey"};
inline constexpr Method<wire::ReadRequest, wire::ReadReply> kRead{"peer.results.read", kBulk};
// The same call, for replies that are small and that a user waits for.
inline constexpr Method<wire::ReadRequest, wire::ReadReply> kReadReduced{kRead.name};
inline constexpr Method<wire::FindRequest, wire::Status> kFind{"peer.results.find"};
inline constexpr Method<wire::PutRequest, wire::PutReply> kPut{"peer.results.put",
                                                               Network::Lane::kCopies};
inline constexpr Method<wire::SupplementOffers, wire::Status> kOffer{"peer.results.supplement"};
inline constexpr Method<wire::Status, wire::AuditReply> kAudit{"peer.results.audit"};
inline constexpr Method<wire::SeamRequest, wire::SeamReply> kSeam{"peer.results.seam", kBulk};

inline uint32_t ToWire(Rank rank) { return static_cast<uint32_t>(rank); }
inline Rank RankOf(const auto& request) {
  return static_cast<Rank>(std::min(request.rank(), ToWire(Rank::kExact)));
}
// For the short jobs of a step that other nodes wait for. They go before assembly.
inline Demand Awaited(Rank rank, Demand::Kind kind, uint64_t bytes) {
  return {rank, kind, bytes, -1};
}
// The same call, on the connection for that rank.
template <typename M>
M Ranked(const M& method, Rank rank) {
  return {method.name, Network::LaneFor(rank, method.lane)};
}

Message Failure(std::string_view error);

// As Loop::Offload, and gives `done` the Error that it threw.
void Attempt(Loop& loop, Demand demand, Task work, Finished done);

}  // namespace stitch::results
