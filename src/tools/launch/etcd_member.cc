// No member can tell that its own disk is an old copy, and with one it may vote for a leader that
// lacks acknowledged writes. So a member that starts while the others have a majority never trusts
// its disk: it is removed, and added again as new.
#include "tools/launch/etcd_member.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/system/etcd.pb.h"
#include "base/system/etcd_dialer.h"
#include "base/system/system.h"
#include "tools/launch/child.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kRest(200);
constexpr Nanos kTimeout = 5 * kSecond;

// Blocking calls to one member.
class Admin {
 public:
  Admin(const std::string& address, const Security& security)
      : channel_(EtcdDialer(security).Dial(address, 1 << 20)) {}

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

// The reverse of PeerUrl.
std::string AddressOf(const std::string& peer_url) {
  const auto [host, port] = SplitAddress(peer_url.substr(peer_url.find("//") + 2));
  return fmt::format("{}:{}", host, port - 1);
}

using Members = google::protobuf::RepeatedPtrField<etcd::Member>;
using Addresses = std::vector<std::string>;

Addresses AddressesOf(const Members& members) {
  Addresses addresses;
  for (const etcd::Member& member : members) {
    for (const std::string& url : member.peer_urls()) addresses.push_back(AddressOf(url));
  }
  return addresses;
}

// A newcomer beside a dead member raises the majority, and the dead one would count for ever.
void CheckRoll(const Addresses& roll, const EtcdMemberOptions& options) {
  if (std::ranges::count(roll, options.listen) != 0) return;
  for (const std::string& member : roll) {
    if (member == options.replaces) {
      if (!EtcdHasQuorum(member, options.members.security)) continue;
      throw Error("{} is still running: stop it before it is replaced", member);
    }
    if (std::ranges::count(options.members.addresses, member) != 0) continue;
    throw Error(
        "{0} is a member of the cluster, but not among --members. Add it there, or if this member "
        "takes its place, give --replaces {0}",
        member);
  }
}

std::optional<etcd::MemberListResponse> List(Admin& admin, Nanos timeout) {
  return admin.Call<etcd::MemberListResponse>("Cluster/MemberList", etcd::MemberListRequest(),
                                              timeout);
}

// A new etcd asks any one member for the list, and ends if that one has not yet heard of it.
void AwaitSameList(const Members& members, const EtcdMemberOptions& options) {
  constexpr int kTries = 10;
  for (const std::string& other : AddressesOf(members)) {
    if (other == options.listen) continue;
    Admin admin(other, options.members.security);
    for (int tries = 0; tries < kTries; ++tries) {
      const auto list = List(admin, kSecond);
      if (!list || std::ranges::is_permutation(list->members(), members, {}, &etcd::Member::id,
                                               &etcd::Member::id))
        break;
      std::this_thread::sleep_for(kRest);
    }
  }
}

// A lone member adds two newcomers at once if both ask, and etcd then ends on the first. A lease is
// granted once for each id, and unlike a key it leaves the revision alone, which stitchers watch.
bool TakeTurn(Admin& admin) {
  etcd::LeaseGrantRequest turn;
  turn.set_id(1);
  turn.set_ttl(kTimeout / kSecond);
  return admin.Call("Lease/LeaseGrant", turn, kTimeout).has_value();
}

// Has the member at `address` add us as new. Returns all the members then, or nothing on failure.
std::optional<Addresses> Replace(const std::string& address, const EtcdMemberOptions& options,
                                 int folder) {
  Admin admin(address, options.members.security);
  const auto list = List(admin, kTimeout);
  if (!list) return std::nullopt;
  const Addresses roll = AddressesOf(list->members());
  CheckRoll(roll, options);
  if (roll.size() == 1 && !TakeTurn(admin)) return std::nullopt;
  // First, and in one step: etcd ends at once if it is started with an identity that was removed.
  const fs::path discarded = options.data / "discarded";
  if (fs::exists(options.data / "member")) {
    fs::remove_all(discarded);
    fs::rename(options.data / "member", discarded);
    if (fsync(folder) != 0) throw Error("cannot sync {}", options.data.string());
  }
  const std::string& leaver =
      std::ranges::count(roll, options.listen) != 0 ? options.listen : options.replaces;
  for (const etcd::Member& member : list->members()) {
    if (std::ranges::none_of(member.peer_urls(),
                             [&](auto& url) { return AddressOf(url) == leaver; }))
      continue;
    etcd::MemberRemoveRequest remove;
    remove.set_id(member.id());
    if (!admin.Call("Cluster/MemberRemove", remove, kTimeout)) return std::nullopt;
  }
  etcd::MemberAddRequest add;
  add.add_peer_urls(PeerUrl(options.listen, options.members.security));
  const auto added = admin.Call<etcd::MemberAddResponse>("Cluster/MemberAdd", add, kTimeout);
  if (!added) return std::nullopt;
  fs::remove_all(discarded);
  AwaitSameList(added->members(), options);
  return AddressesOf(added->members());
}

bool HasData(const EtcdMemberOptions& options) { return fs::exists(options.data / "member/wal"); }

// Every version logs this, while not all of them write a file for it.
bool SavedSnapshot(const fs::path& log) {
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(R"("msg":"saved snapshot)") != std::string::npos) return true;
  }
  return false;
}

bool IsNewCluster(const EtcdMemberOptions& options) {
  return !HasData(options) && std::ranges::none_of(options.members.addresses, [&](auto& member) {
    return EtcdHasQuorum(member, options.members.security);
  });
}

// Returns the members to start with. etcd ends unless a new member names exactly those that the
// cluster has, whatever --members says.
Addresses Rejoin(const EtcdMemberOptions& options, int folder) {
  for (int round = 0;; ++round) {
    for (const std::string& other : options.members.addresses) {
      if (other == options.listen || !EtcdHasQuorum(other, options.members.security)) continue;
      if (const auto roll = Replace(other, options, folder)) {
        Log("joining the other members as a new one");
        return *roll;
      }
    }
    // The others cannot go on without us. If this disk is old, the stitchers notice and stop.
    if (HasData(options)) return options.members.addresses;
    if (round % 50 == 0) {
      Log("{} is empty: waiting for a majority of the others, to join as a new member. For a new "
          "cluster, give --bootstrap",
          options.data.string());
    }
    std::this_thread::sleep_for(kRest);
  }
}

std::vector<std::string> EtcdCommand(const EtcdMemberOptions& options, const Addresses& members,
                                     bool bootstrap = false) {
  const Security& security = options.members.security;
  const auto [host, port] = SplitAddress(options.listen);
  // etcd binds only to numbers.
  in_addr ipv4{};
  const bool numeric = host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &ipv4) == 1;
  const std::string bound = numeric ? host : IsLoopback(options.listen) ? "127.0.0.1" : "0.0.0.0";
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const std::string& member : members) {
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
      fmt::format("--initial-cluster-state={}", bootstrap ? "new" : "existing"),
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

// Checks the options and locks the folder, which it returns open.
int Prepare(const EtcdMemberOptions& options) {
  const auto& [members, security] = options.members;
  if (std::ranges::count(members, options.listen) != 1) {
    throw UsageError("--listen {} must be among --members, once", options.listen);
  }
  if (std::ranges::count(members, options.replaces) != 0) {
    throw UsageError("--replaces {} must not be among --members", options.replaces);
  }
  for (const std::string& member : members) CheckAddress(member, security);
  PrepareGrpc();
  OpenDisk(options.data);  // Creates the folder, and fails if a member runs on it.
  // etcd inherits this lock, so that a second start cannot replace a running member.
  const int folder = open(options.data.c_str(), O_RDONLY);
  if (flock(folder, LOCK_EX | LOCK_NB) != 0) {
    throw Error("cannot lock {}", options.data.string());
  }
  return folder;
}

}  // namespace

bool EtcdHasQuorum(const std::string& address, const Security& security) {
  etcd::TxnRequest read;
  read.add_success()->mutable_read()->set_key("health");
  return Admin(address, security).Call("KV/Txn", read, kSecond).has_value();
}

void BecomeEtcdMember(const EtcdMemberOptions& options) {
  const int folder = Prepare(options);
  const bool bootstrap = options.bootstrap || (options.bootstrap_if_new && IsNewCluster(options));
  Execute(EtcdCommand(options, bootstrap ? options.members.addresses : Rejoin(options, folder),
                      bootstrap));
  throw Error("cannot run etcd: {}. Debian's package is etcd-server", std::strerror(errno));
}

void RecoverEtcdMember(const EtcdMemberOptions& options) {
  Prepare(options);
  const auto& [members, security] = options.members;
  if (!HasData(options))
    throw Error("{} is empty: it has nothing to recover", options.data.string());
  for (const std::string& other : members) {
    if (!EtcdHasQuorum(other, security)) continue;
    throw Error("{} has a majority, so nothing is lost: start this member without --recover",
                other);
  }
  std::vector<std::string> command = EtcdCommand(options, members);
  // This cuts off the log's last entries, which after a crash the database may hold all the same.
  // Members that replayed that log would differ for ever. After a snapshot they get the database.
  command.insert(command.end(), {"--force-new-cluster", "--snapshot-count=1", "--log-level=info"});
  fs::remove(options.data / "recovery.log");
  Child etcd(command, options.data / "recovery.log");
  while (!EtcdHasQuorum(options.listen, security) || !SavedSnapshot(etcd.log())) {
    if (!etcd.Running())
      throw Error("etcd ended with {}: see {}", etcd.Ending(), etcd.log().string());
    std::this_thread::sleep_for(kRest);
  }
  kill(etcd.pid(), SIGTERM);  // It finishes the snapshot first.
  while (etcd.Running()) std::this_thread::sleep_for(kRest);
  Log("this member is now the whole cluster: start it, and then the others with empty folders");
}

}  // namespace stitch
