#include "base/system/local_user.h"

#include <absl/strings/str_split.h>
#include <grp.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/core/descriptor.h"
#include "base/core/log.h"
#include "base/core/number.h"

namespace stitch {
namespace {

using Endpoint = boost::asio::ip::tcp::endpoint;

void Fill(const Endpoint& end, __be16& port, __be32* address) {
  port = htons(end.port());
  if (end.address().is_v4()) {
    *address = htonl(end.address().to_v4().to_uint());
  } else {
    std::memcpy(address, end.address().to_v6().to_bytes().data(), sizeof(in6_addr));
  }
}

// A client may shut its sending side down once it has asked.
bool IsConnected(int state) {
  return state == TCP_ESTABLISHED || state == TCP_FIN_WAIT1 || state == TCP_FIN_WAIT2;
}

// TCP has no SO_PEERCRED, so this asks for the socket as `ss` does.
std::optional<uid_t> AskForUser(const Endpoint& ours, const Endpoint& theirs) try {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{};
  request.header = {
      .nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST};
  request.body.sdiag_family = theirs.protocol().family();
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  Fill(theirs, id.idiag_sport, id.idiag_src);
  Fill(ours, id.idiag_dport, id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  // Kept open, so that a lack of descriptors later cannot cost a stitcher its rights.
  thread_local const Descriptor kernel(
      ::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG), "ask who is calling");
  if (send(kernel.get(), &request, sizeof request, 0) < 0 ||
      recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply) {
    return std::nullopt;
  }
  // A socket that its process has closed is reported as root's.
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || !IsConnected(reply.body.idiag_state) ||
      reply.body.idiag_inode == 0) {
    return std::nullopt;
  }
  return reply.body.idiag_uid;
} catch (const Error& error) {
  LogLine(error.what());
  return std::nullopt;
}

std::string AsInProc(const Endpoint& end) {
  __be16 port = 0;
  std::array<__be32, 4> words{};
  Fill(end, port, words.data());
  std::string text;
  for (int i = 0; i < (end.address().is_v4() ? 1 : 4); ++i) text += fmt::format("{:08X}", words[i]);
  return fmt::format("{}:{:04X}", text, end.port());
}

// Far slower, but it needs no module of the kernel.
std::optional<uid_t> LookUpUser(const Endpoint& ours, const Endpoint& theirs) {
  constexpr size_t kState = 3, kUser = 7, kInode = 9;
  const std::string wanted = fmt::format(" {} {} ", AsInProc(theirs), AsInProc(ours));
  std::ifstream table(theirs.address().is_v4() ? "/proc/net/tcp" : "/proc/net/tcp6");
  for (std::string line; std::getline(table, line);) {
    if (line.find(wanted) == std::string::npos) continue;
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    uid_t user = 0;
    if (fields.size() > kInode && fields[kInode] != "0" &&
        IsConnected(std::stoi(fields[kState], nullptr, 16)) && ParseNumber(fields[kUser], user))
      return user;
  }
  return std::nullopt;
}

struct Account {
  explicit Account(uid_t user) {
    passwd* found = nullptr;
    getpwuid_r(user, &entry, strings.data(), strings.size(), &found);
    if (found != nullptr) name = found->pw_name;
  }

  bool IsIn(const std::string& group_name) const {
    group wanted{};
    group* found = nullptr;
    std::vector<char> members(1 << 20);
    getgrnam_r(group_name.c_str(), &wanted, members.data(), members.size(), &found);
    if (found == nullptr || name.empty()) return false;
    std::vector<gid_t> groups(NGROUPS_MAX);
    int count = NGROUPS_MAX;
    getgrouplist(name.c_str(), entry.pw_gid, groups.data(), &count);
    groups.resize(count);
    return std::ranges::count(groups, wanted.gr_gid) > 0;
  }

  passwd entry{};
  std::array<char, 4096> strings{};
  std::string name;  // Empty if this machine has no such user.
};

}  // namespace

std::optional<uid_t> UserAtOtherEnd(const boost::asio::ip::tcp::socket& socket) {
  boost::system::error_code gone;
  const Endpoint ours = socket.local_endpoint(gone);
  const Endpoint theirs = socket.remote_endpoint(gone);
  if (gone) return std::nullopt;
  const std::optional<uid_t> user = AskForUser(ours, theirs);
  return user ? user : LookUpUser(ours, theirs);
}

std::optional<uid_t> UserNamed(const char* name) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  getpwnam_r(name, &entry, strings.data(), strings.size(), &found);
  return found != nullptr ? std::optional(found->pw_uid) : std::nullopt;
}

std::string UserText(std::optional<uid_t> user) {
  if (!user) return "an unknown user";
  const Account account(*user);
  return fmt::format("user {}{}", *user, account.name.empty() ? "" : " (" + account.name + ")");
}

bool IsOperator(std::optional<uid_t> user) { return user == 0 || user == geteuid(); }

bool MayRead(std::optional<uid_t> user, const std::vector<std::string>& readers) {
  if (!user || IsOperator(user)) return user.has_value();
  const std::string number = std::to_string(*user);
  if (const char* starter = std::getenv("SUDO_UID"); starter && number == starter) return true;
  const Account account(*user);
  return std::ranges::any_of(readers, [&](const std::string& reader) {
    return reader == number || (!reader.empty() && reader == account.name) || account.IsIn(reader);
  });
}

}  // namespace stitch
