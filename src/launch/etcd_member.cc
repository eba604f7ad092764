// No member can tell that its own disk is an old copy, and with one it may vote for a leader that
// lacks acknowledged writes. So a member that starts while the others have a majority never trusts
// its disk: it is removed, and added again as new.
#include "launch/etcd_member.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <sys/file.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "launch/child.h"
#include "system/credentials.h"
#include "system/etcd.pb.h"
#include "system/system.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

// Blocking calls to one member.
class Admin {
 public:
  Admin(const std::string& address, const Security& security)
      : channel_(Dialer(security, kEtcdRole).Dial(address, 1 << 20)) {}

  template <typename Response = etcd::Ignored, typename Request>
  std::optional<Response> Call(const char* method, const Request& request, Nanos timeout) {
    grpc::CompletionQueue queue;
    grpc::ClientContext context;
    context.set_deadline(gpr_time_from_nanos(timeout, GPR_TIMESPAN));
    const auto call = grpc::TemplatedGenericStub<Request, Response>(channel_).PrepareUnaryCall(
        &context, fmt::format("/etcdserverpb.{}", method), request, &queue);
    Response response;
    grpc::Status status;
    call->StartCall();
    call->Finish(&response, &status, &status);
    void* tag = nullptr;
    bool ok = false;
    queue.Next(&tag, &ok);
    return status.ok() ? std::optional(response) : std::nullopt;
  }

 private:
  std::shared_ptr<grpc::Channel> channel_;
};

std::string Url(const std::string& host, int port, const Security& security) {
  return fmt::format("{}://{}:{}", security.certs.empty() ? "http" : "https", host, port);
}

std::string PeerUrl(const std::string& member, const Security& security) {
  const auto [host, port] = SplitAddress(member);
  return Url(host, port + 1, security);
}

// Returns whether the member at `address` has added us as new.
bool Replace(const std::string& address, const EtcdMemberOptions& options, int folder) {
  constexpr Nanos kTimeout = 5 * kSecond;
  Admin admin(address, options.members.security);
  const std::string url = PeerUrl(options.listen, options.members.security);
  const auto list = admin.Call<etcd::MemberListResponse>("Cluster/MemberList",
                                                         etcd::MemberListRequest(), kTimeout);
  if (!list) return false;
  // First, and in one step: etcd ends at once if it is started with an identity that was removed.
  const fs::path discarded = options.data / "discarded";
  if (fs::exists(options.data / "member")) {
    fs::remove_all(discarded);
    fs::rename(options.data / "member", discarded);
    if (fsync(folder) != 0) throw Error("cannot sync {}", options.data.string());
  }
  for (const etcd::Member& member : list->members()) {
    if (std::ranges::count(member.peer_urls(), url) == 0) continue;
    etcd::MemberRemoveRequest remove;
    remove.set_id(member.id());
    admin.Call("Cluster/MemberRemove", remove, kTimeout);
  }
  etcd::MemberAddRequest add;
  add.add_peer_urls(url);
  if (!admin.Call("Cluster/MemberAdd", add, kTimeout)) return false;
  fs::remove_all(discarded);
  return true;
}

// Returns whether we were added as new. Otherwise we start from our own disk.
bool Rejoin(const EtcdMemberOptions& options, int folder) {
  for (int round = 0;; ++round) {
    for (const std::string& other : options.members.addresses) {
      if (other == options.listen || !EtcdHasQuorum(other, options.members.security)) continue;
      if (Replace(other, options, folder)) return true;
    }
    // The others cannot go on without us. If this disk is old, the stitchers notice and stop.
    if (fs::exists(options.data / "member/wal")) return false;
    if (round % 50 == 0) {
      Log("{} is empty: waiting for a majority of the others, to join as a new member. For a new "
          "cluster, give --bootstrap",
          options.data.string());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

std::vector<std::string> EtcdCommand(const EtcdMemberOptions& options) {
  const Security& security = options.members.security;
  const auto [host, port] = SplitAddress(options.listen);
  // etcd binds only to numbers.
  in_addr ipv4{};
  const bool numeric = host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &ipv4) == 1;
  const std::string bound = numeric ? host : IsLoopback(options.listen) ? "127.0.0.1" : "0.0.0.0";
  std::vector<std::string> peers;
  peers.reserve(options.members.addresses.size());
  for (const std::string& member : options.members.addresses) {
    peers.push_back(fmt::format("{}={}", member, PeerUrl(member, security)));
  }
  std::vector<std::string> command = {
      "etcd",
      "--name=" + options.listen,
      "--data-dir=" + options.data.string(),
      "--listen-client-urls=" + Url(bound, port, security),
      "--advertise-client-urls=" + Url(host, port, security),
      "--listen-peer-urls=" + Url(bound, port + 1, security),
      "--initial-advertise-peer-urls=" + Url(host, port + 1, security),
      fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
      fmt::format("--initial-cluster-state={}", options.bootstrap ? "new" : "existing"),
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=1m",
      "--snapshot-count=5000",
      "--pre-vote",
      "--strict-reconfig-check=false",  // It would keep a member out for 5 s after each removal.
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=warn"};
  if (security.certs.empty()) return command;
  for (const char* side : {"", "peer-"}) {
    command.push_back(fmt::format("--{}client-cert-auth", side));
    for (const auto& [flag, file] :
         {std::pair("trusted-ca", "ca.pem"), {"cert", "cert.pem"}, {"key", "key.pem"}}) {
      command.push_back(
          fmt::format("--{}{}-file={}", side, flag, (security.certs / file).string()));
    }
  }
  return command;
}

}  // namespace

bool EtcdHasQuorum(const std::string& address, const Security& security) {
  etcd::TxnRequest read;
  read.add_success()->mutable_read()->set_key("health");
  return Admin(address, security).Call("KV/Txn", read, kSecond).has_value();
}

void BecomeEtcdMember(const EtcdMemberOptions& options) {
  const auto& [members, security] = options.members;
  if (std::ranges::count(members, options.listen) != 1) {
    throw UsageError("--listen {} must be among --members, once", options.listen);
  }
  for (const std::string& member : members) CheckAddress(member, security);
  PrepareGrpc();
  OpenDisk(options.data);  // Creates the folder, and fails if a member runs on it.
  // etcd inherits this lock, so that a second start cannot replace a running member.
  const int folder = open(options.data.c_str(), O_RDONLY);
  if (flock(folder, LOCK_EX | LOCK_NB) != 0) {
    throw Error("cannot lock {}", options.data.string());
  }
  if (!options.bootstrap && Rejoin(options, folder)) Log("joining the other members as a new one");
  Execute(EtcdCommand(options));
  throw Error("cannot run etcd: {}. Debian's package is etcd-server", std::strerror(errno));
}

}  // namespace stitch
