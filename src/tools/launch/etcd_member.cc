// No member can tell that its own disk is an old copy, and with one it may vote for a leader that
// lacks acknowledged writes. So a member that starts while the others have a majority never trusts
// its disk: it is removed, and added again as new.
#include "tools/launch/etcd_member.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "base/core/detached.h"
#include "base/core/error.h"
#include "base/core/log.h"
#include "base/system/etcd_dialer.h"
#include "base/system/etcd_name.h"
#include "base/system/system.h"
#include "tools/launch/child.h"
#include "tools/launch/etcd_admin.h"
#include "tools/launch/etcd_door.h"
#include "tools/launch/etcd_peer.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kRest(200);
// For clients and for peers. Every etcd takes such names, as files in its working directory.
constexpr std::array kSockets = {"client:0", "peer:0"};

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

using Addresses = std::vector<std::string>;

Addresses AddressesOf(const EtcdRoll& members) {
  Addresses addresses;
  for (const etcd::Member& member : members) {
    for (const std::string& url : member.peer_urls()) addresses.push_back(AddressOf(url));
  }
  return addresses;
}

// A newcomer beside a dead member raises the majority, and the dead one would count for ever.
void CheckRoll(const Addresses& roll, const EtcdMemberOptions& options) {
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

// A new etcd asks any one member for the list, and ends if that one has not yet heard of it.
void AwaitSameList(const EtcdRoll& members, const EtcdMemberOptions& options) {
  constexpr int kTries = 10;
  for (const std::string& other : AddressesOf(members)) {
    if (other == options.listen) continue;
    EtcdAdmin admin(other, options.members.security);
    for (int tries = 0; tries < kTries; ++tries) {
      const auto list = admin.List(kSecond);
      if (!list ||
          std::ranges::is_permutation(*list, members, {}, &etcd::Member::id, &etcd::Member::id))
        break;
      std::this_thread::sleep_for(kRest);
    }
  }
}

bool IsAt(const etcd::Member& member, const std::string& address) {
  return std::ranges::any_of(member.peer_urls(),
                             [&](auto& url) { return AddressOf(url) == address; });
}

// A member whose disk was started at another address takes that as its name, while the roll still
// has the old one. Likewise one that has been given certificates. Returns whether the roll was
// corrected.
bool FollowMovedMember(EtcdAdmin& admin, const EtcdRoll& roll, const EtcdMemberOptions& options) {
  const auto& [members, security] = options.members;
  return std::ranges::any_of(roll, [&](const etcd::Member& member) {
    const std::string& name = member.name();
    return name != options.listen && std::ranges::count(members, name) != 0 &&
           std::ranges::count(member.peer_urls(), PeerUrl(name, security)) == 0 &&
           admin.Move(member, PeerUrl(name, security));
  });
}

// The roll cannot be corrected where two members have swapped addresses.
void RefuseIfMoved(const etcd::Member& member, const std::string& listed,
                   const EtcdMemberOptions& options) {
  const auto& [members, security] = options.members;
  const std::string& name = member.name();
  if (name == listed || name == options.listen || std::ranges::count(members, name) == 0 ||
      !EtcdAdmin(name, security).Runs())
    return;
  throw Error("the member of {} now runs at {}: start each folder at its own address", listed,
              name);
}

// Has the member at `address` add us as new. Returns all the members then, or nothing on failure.
// `was_member` lasts from one try to the next, since a failed one may have removed us.
std::optional<Addresses> Replace(const std::string& address, const EtcdMemberOptions& options,
                                 int folder, bool& was_member) {
  EtcdAdmin admin(address, options.members.security);
  auto list = admin.List();
  if (list && FollowMovedMember(admin, *list, options)) list = admin.List();
  if (!list) return std::nullopt;
  const Addresses roll = AddressesOf(*list);
  was_member |= std::ranges::count(roll, options.listen) != 0;
  if (!was_member) CheckRoll(roll, options);
  const std::string& leaver = was_member ? options.listen : options.replaces;
  int voters = 0;
  for (const etcd::Member& member : *list) {
    if (IsAt(member, leaver)) {
      RefuseIfMoved(member, leaver, options);
      continue;
    }
    if (member.learner()) return std::nullopt;  // One newcomer at a time.
    ++voters;
  }
  if (voters == 0) {
    throw Error("{} is the cluster's only member, and answers at {}: it cannot be replaced", leaver,
                address);
  }
  // First, and in one step: etcd ends at once if it is started with an identity that was removed.
  const fs::path discarded = options.data / "discarded";
  if (fs::exists(options.data / "member")) {
    fs::remove_all(discarded);
    fs::rename(options.data / "member", discarded);
    if (fsync(folder) != 0) throw Error("cannot sync {}", options.data.string());
  }
  for (const etcd::Member& member : *list) {
    if (IsAt(member, leaver) && !admin.Remove(member)) return std::nullopt;
  }
  // One of two is no majority, should our start fail. So beside a single voter we begin as a
  // learner.
  const auto added = admin.Add(PeerUrl(options.listen, options.members.security), voters == 1);
  if (!added) return std::nullopt;
  fs::remove_all(discarded);
  AwaitSameList(*added, options);
  return AddressesOf(*added);
}

bool HasData(const EtcdMemberOptions& options) { return fs::exists(options.data / "member/wal"); }

// It is kept among etcd's own files, so that it goes when they do.
fs::path ClusterFile(const EtcdMemberOptions& options) { return options.data / "member/cluster"; }

// Gives the cluster a name, unless it has one, and notes it.
void NoteCluster(const EtcdMemberOptions& options) {
  EtcdAdmin own(options.listen, options.members.security);
  std::optional<std::string> name;
  while ((name = own.Read(kEtcdNameKey)).value_or("").empty()) {
    if (name) own.Create(kEtcdNameKey, fmt::format("{:08x}", std::random_device()()));
    std::this_thread::sleep_for(kRest);
  }
  std::ofstream(ClusterFile(options)) << *name << '\n';
}

// Whether another cluster than the folder's answers at a member's address.
bool MeetsStranger(const EtcdMemberOptions& options) {
  std::string own;
  if (!(std::ifstream(ClusterFile(options)) >> own)) return false;
  return std::ranges::any_of(options.members.addresses, [&](const std::string& other) {
    if (other == options.listen ||
        EtcdAdmin(other, options.members.security).Read(kEtcdNameKey).value_or(own) == own)
      return false;
    Log("{} is of another etcd cluster, so this member keeps its data. To join that one, empty {}",
        other, options.data.string());
    return true;
  });
}

// Every version logs this, while not all of them write a file for it.
bool SavedSnapshot(const fs::path& log) {
  std::ifstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(R"("msg":"saved snapshot)") != std::string::npos) return true;
  }
  return false;
}

bool IsNewCluster(const EtcdMemberOptions& options) {
  const auto was_founded = [&](const std::string& member) {
    return member != options.listen &&
           (EtcdAdmin(member, options.members.security).Runs() ||
            std::ranges::any_of(AskForEtcdPeers(member, options.members.security),
                                &EtcdPeer::has_served));
  };
  return !HasData(options) && std::ranges::none_of(options.members.addresses, was_founded);
}

// Whether this member's disk has it call too many of the others without TLS while it uses TLS, or
// the reverse. Only a majority could change that.
bool CallsPeersWrongly(const EtcdMemberOptions& options) {
  const std::vector peers = AskForEtcdPeers(options.listen, options.members.security);
  const auto wrong = std::ranges::count_if(peers, [&](const EtcdPeer& peer) {
    const std::string address = AddressOf(peer.url);
    return address != options.listen && peer.url != PeerUrl(address, options.members.security);
  });
  return wrong > 0 && 2 * wrong >= std::ssize(peers);
}

// etcd ends with this process.
[[noreturn]] void RefuseChangeOfTls(const Security& security) {
  Log("these members began {} --certs, and can form no majority {} it. Stop the stitchers and all "
      "members, and run this member's command once with --recover. Then start it, the others one "
      "at a time, and the stitchers",
      security.certs.empty() ? "with" : "without", security.certs.empty() ? "without" : "with");
  _exit(1);
}

// Has this member promoted if it is a learner, which etcd allows once it has caught up. Then notes
// its cluster.
void AwaitVote(const EtcdMemberOptions& options) try {
  const auto& [members, security] = options.members;
  // While etcd replays its log, it lists the members of long ago.
  constexpr int kWrongListsBorne = 4;
  for (int wrong = 0; !EtcdHasQuorum(options.listen, security);
       std::this_thread::sleep_for(kRest)) {
    wrong = CallsPeersWrongly(options) ? wrong + 1 : 0;
    if (wrong == kWrongListsBorne) RefuseChangeOfTls(security);
    if (!EtcdAdmin(options.listen, security).Runs()) continue;
    for (const std::string& other : members) {
      if (other == options.listen) continue;
      EtcdAdmin admin(other, security);
      const auto list = admin.List(kSecond).value_or(EtcdRoll());
      for (const etcd::Member& member : list) {
        if (member.learner() && IsAt(member, options.listen)) {
          admin.Promote(member);
        }
      }
    }
  }
  NoteCluster(options);
} catch (const Error&) {  // NOLINT(*-empty-catch): the parent meets the same, and reports it.
}

// A newcomer whose start failed would keep out the next for ever.
void DropSilentLearner(const std::string& address, const Security& security) {
  EtcdAdmin admin(address, security);
  for (const etcd::Member& member : admin.List().value_or(EtcdRoll())) {
    if (member.learner() && !EtcdAdmin(AddressOf(member.peer_urls(0)), security).Runs())
      admin.Remove(member);
  }
}

// With TLS, a member admits a peer only from an address that it finds under a name of the
// certificate, and a new etcd ends if it is refused. Its DNS may know our address only later.
void AwaitAdmission(const std::string& other, const Security& security, Nanos deadline) {
  while (!security.certs.empty() && AskForEtcdPeers(other, security).empty() &&
         SteadyClock() < deadline && EtcdHasQuorum(other, security))
    std::this_thread::sleep_for(kRest);
}

// Returns the members to start with. etcd ends unless a new member names exactly those that the
// cluster has, whatever --members says.
Addresses Rejoin(const EtcdMemberOptions& options, int folder) {
  constexpr int kRefusalsBorne = 40;  // 8 s.
  bool was_member = false;
  const Nanos admitted_by = SteadyClock() + 60 * kSecond;
  for (int round = 0, refusals = 0;; ++round) {
    for (const std::string& other : options.members.addresses) {
      if (other == options.listen || !EtcdHasQuorum(other, options.members.security)) continue;
      if (MeetsStranger(options)) return options.members.addresses;
      AwaitAdmission(other, options.members.security, admitted_by);
      if (const auto roll = Replace(other, options, folder, was_member)) {
        Log("joining the other members as a new one");
        return *roll;
      }
      if (++refusals % kRefusalsBorne == 0) DropSilentLearner(other, options.members.security);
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

// etcd binds only to numbers.
std::string BoundHost(const EtcdMemberOptions& options) {
  const std::string host = SplitAddress(options.listen).host;
  in_addr ipv4{};
  const bool numeric = host.starts_with('[') || inet_pton(AF_INET, host.c_str(), &ipv4) == 1;
  return numeric ? host : IsLoopback(options.listen) ? "127.0.0.1" : "0.0.0.0";
}

bool NeedsDoors(const EtcdMemberOptions& options) {
  return options.members.security.certs.empty() && !options.members.security.insecure;
}

std::vector<std::string> EtcdCommand(const EtcdMemberOptions& options, const Addresses& members,
                                     bool on_sockets, bool bootstrap = false) {
  const Security& security = options.members.security;
  const auto [host, port] = SplitAddress(options.listen);
  const auto listener = [&](int which) {
    return on_sockets ? fmt::format("unix://{}", kSockets.at(which))
                      : Url(BoundHost(options), port + which, security);
  };
  std::vector<std::string> peers;
  peers.reserve(members.size());
  for (const std::string& member : members) {
    peers.push_back(fmt::format("{}={}", member, PeerUrl(member, security)));
  }
  std::vector<std::string> command = {
      "etcd",
      "--name=" + options.listen,
      "--data-dir=" + options.data.string(),
      "--listen-client-urls=" + listener(0),
      "--advertise-client-urls=" + Url(host, port, security),
      "--listen-peer-urls=" + listener(1),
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

// Checks the options, and locks and enters the folder, which it returns open.
int Prepare(EtcdMemberOptions& options) {
  auto& [members, security] = options.members;
  if (std::ranges::count(members, options.listen) != 1) {
    throw UsageError("--listen {} must be among --members, once", options.listen);
  }
  if (std::ranges::count(members, options.replaces) != 0) {
    throw UsageError("--replaces {} must not be among --members", options.replaces);
  }
  for (const std::string& member : members) CheckAddress(member, security);
  options.data = fs::absolute(options.data);
  if (!security.certs.empty()) security.certs = fs::absolute(security.certs);
  OpenDisk(options.data);  // Creates the folder, and fails if a member runs on it.
  // etcd inherits this lock, so that a second start cannot replace a running member.
  const int folder = open(options.data.c_str(), O_RDONLY);
  if (flock(folder, LOCK_EX | LOCK_NB) != 0) {
    throw Error("cannot lock {}", options.data.string());
  }
  fs::current_path(options.data);
  umask(077);
  for (const char* socket : kSockets) fs::remove(socket);
  return folder;
}

// The ports are tried before the cluster is told anything, also where etcd will take them itself.
void StartHelper(const EtcdMemberOptions& options, int folder) {
  std::vector<EtcdDoor> doors;
  doors.reserve(kSockets.size());
  int port = SplitAddress(options.listen).port;
  for (const char* socket : kSockets)
    doors.push_back({ListenOn(BoundHost(options), port++), socket});
  if (!NeedsDoors(options)) doors.clear();
  StartCompanion([&] {
    close(folder);
    PrepareGrpc();
    RunDetached([options] { AwaitVote(options); });
    KeepDoors(std::move(doors));
  });
}

}  // namespace

bool EtcdHasQuorum(const std::string& address, const Security& security) {
  return EtcdAdmin(address, security).HasQuorum();
}

void BecomeEtcdMember(EtcdMemberOptions options) {
  const int folder = Prepare(options);
  StartHelper(options, folder);
  PrepareGrpc();
  if (EtcdAdmin(options.listen, options.members.security).Runs()) {
    throw Error("a member already runs at {}", options.listen);
  }
  const bool bootstrap = options.bootstrap || (options.bootstrap_if_new && IsNewCluster(options));
  Execute(EtcdCommand(options, bootstrap ? options.members.addresses : Rejoin(options, folder),
                      NeedsDoors(options), bootstrap));
  throw Error("cannot run etcd: {}. Debian's package is etcd-server", std::strerror(errno));
}

void RecoverEtcdMember(EtcdMemberOptions options) {
  Prepare(options);
  PrepareGrpc();
  const auto& [members, security] = options.members;
  if (!HasData(options))
    throw Error("{} is empty: it has nothing to recover", options.data.string());
  for (const std::string& other : members) {
    if (!EtcdHasQuorum(other, security)) continue;
    throw Error("{} has a majority, so nothing is lost: start this member without --recover",
                other);
  }
  // Out of reach, or a member that waits with an empty folder would join it.
  std::vector<std::string> command = EtcdCommand(options, members, true);
  // This cuts off the log's last entries, which after a crash the database may hold all the same.
  // Members that replayed that log would differ for ever. After a snapshot they get the database.
  command.insert(command.end(), {"--force-new-cluster", "--snapshot-count=1", "--log-level=info"});
  fs::remove(options.data / "recovery.log");
  Child etcd(command, options.data / "recovery.log");
  while (!EtcdAdmin(kSockets[0]).HasQuorum() || !SavedSnapshot(etcd.log())) {
    if (!etcd.Running())
      throw Error("etcd ended with {}: see {}", etcd.Ending(), etcd.log().string());
    std::this_thread::sleep_for(kRest);
  }
  kill(etcd.pid(), SIGTERM);  // It finishes the snapshot first.
  while (etcd.Running()) std::this_thread::sleep_for(kRest);
  Log("this member is now the whole cluster: start it, and then the others with empty folders");
}

}  // namespace stitch
