#include "trace/protocol/cluster_network.h"

#include "base/core/wire.h"
#include "trace/protocol/cluster.pb.h"
#include "trace/protocol/ingest.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

bool IsBetweenStitchers(std::string_view method) {
  return method.starts_with("peer.") && method != kRetireMethod && method != kDrainMethod &&
         method != kRawMethod && method != kRevokeMethod;
}

// Collectors before 0.3.0 name no cluster. An append gets "try again", so they open their stream.
// That is refused for its version, which they log, and keep their spool.
Message WithoutVersion(Message request) {
  auto open = Unpack<pb::OpenRequest>(request).value_or(pb::OpenRequest());
  open.clear_version();
  request.head = open.SerializeAsString();
  return request;
}

}  // namespace

Message Stamped(Message message, uint64_t id, std::string_view tag) {
  WireWriter out;
  out.Fixed(id);
  message.head.insert(0, std::string(tag) + out.Take());
  return message;
}

std::optional<uint64_t> TakeStamp(Message& message, std::string_view tag) {
  const size_t bytes = tag.size() + sizeof(uint64_t);
  const std::string_view head = message.head;
  if (head.size() < bytes || !head.starts_with(tag)) return std::nullopt;
  const auto id = WireReader(head.substr(tag.size())).Fixed<uint64_t>();
  message.head.erase(0, bytes);
  return id;
}

ClusterNetwork::ClusterNetwork(Network& network, std::function<ClusterId()> cluster,
                               OnStranger on_stranger)
    : network_(network), cluster_(std::move(cluster)), on_stranger_(std::move(on_stranger)) {}

void ClusterNetwork::Call(const std::string& address, Lane lane, std::string_view method,
                          Message request, Nanos timeout, Done done) {
  const ClusterId cluster = cluster_();
  network_.Call(address, lane, method, Stamped(std::move(request), cluster), timeout,
                [this, address, cluster, done = std::move(done)](std::optional<Message> reply) {
                  const std::optional<ClusterId> theirs = reply ? TakeStamp(*reply) : std::nullopt;
                  if (theirs == cluster && cluster == cluster_()) return done(std::move(reply));
                  if (theirs.value_or(0) != 0 && theirs != cluster_()) on_stranger_(address);
                  done(std::nullopt);
                });
}

void ClusterNetwork::Tell(const std::string& address, Lane lane, std::string_view method,
                          Message message, Nanos timeout) {
  network_.Tell(address, lane, method, Stamped(std::move(message), cluster_()), timeout);
}

void ClusterNetwork::Handle(std::string_view method, Handler handler) {
  network_.Handle(method, [this, name = std::string(method), must_name = IsBetweenStitchers(method),
                           opens = method == kOpenMethod, appends = method == kAppendMethod,
                           handler = std::move(handler)](Message request, Respond respond) {
    const std::optional<ClusterId> theirs = TakeStamp(request);
    if (!theirs && (opens || appends)) {
      opens ? handler(WithoutVersion(std::move(request)), std::move(respond)) : respond({});
    } else if (!theirs) {
      // No reply at all, since an empty one passes for success in some methods.
      if (!must_name) handler(std::move(request), std::move(respond));
    } else if (*theirs != cluster_()) {
      on_strangers_call_(name);
      respond(Stamped({}, cluster_()));
    } else {
      handler(std::move(request), [cluster = *theirs, respond = std::move(respond)](Message reply) {
        respond(Stamped(std::move(reply), cluster));
      });
    }
  });
}

void ClusterNetwork::Introduce(std::function<std::vector<std::string>()> members,
                               std::function<bool()> awaits_rebuild) {
  network_.Handle(kClusterMethod, [=, this](const Message&, const Respond& respond) {
    pb::ClusterReply reply;
    reply.set_cluster(cluster_());
    for (const std::string& address : members()) reply.add_addresses(address);
    reply.set_members(reply.addresses_size());
    reply.set_awaits_rebuild(awaits_rebuild());
    respond(Pack(reply));
  });
}

}  // namespace stitch
