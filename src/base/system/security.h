// Who may talk to whom. See docs/security.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace stitch {

struct Security {
  // A folder from `stitch certs`, with ca.pem, cert.pem and key.pem. Empty: no TLS.
  std::filesystem::path certs;
  bool insecure = false;  // Without TLS: allows any address, and gives every caller all rights.
  // Without either: who may read, beside root and the stitcher's user. These can become root
  // anyway.
  std::vector<std::string> local_readers = {"sudo", "wheel"};
};

// What a client needs to reach a cluster.
struct ClusterAccess {
  std::vector<std::string> addresses;  // Any of the stitchers, as HOST:PORT.
  Security security;
};

// A certificate's common name is its holder's role.
inline constexpr const char* kStitcherRole = "stitcher";
inline constexpr const char* kCollectorRole = "collector";
inline constexpr const char* kReaderRole = "reader";
inline constexpr const char* kEtcdRole = "etcd";
inline constexpr const char* kEnrolRole = "enrol";  // It can only ask for the next.
// A collector of one host, whose name is in the subject's UID, its enrolment in serialNumber
// and its era in dnQualifier.
inline constexpr const char* kHostRole = "host";
// Without TLS, the packaged collector's user, the local readers, and any other who is neither root
// nor the stitcher's own. The spaces keep them apart from the roles of certificates.
inline constexpr const char* kCollectorsUser = "stitch-collect";
inline constexpr const char* kLocalCollectorRole = "the collector's user";
inline constexpr const char* kLocalReaderRole = "a local reader";
inline constexpr const char* kLocalUserRole = "another local user";

// Servers are known by their role and not by their address, so one certificate serves any host.
std::string ServerName(std::string_view role);

// One file of the folder, with a line end at its end. Throws Error.
std::string ReadPem(const Security& security, const char* name);

// The error for a port that accepts and then hangs up or babbles, which is the only sign that one
// end lacks TLS.
std::string SuspectTls(std::string_view cause);

inline constexpr const char* kNoLocalReader =
    "this user may not read: use sudo, or give the stitcher --local-readers";

bool MayCall(std::string_view role, std::string_view method);

struct HostPort {
  std::string host;  // An IPv6 address keeps its brackets.
  uint16_t port = 0;
};

// Throws UsageError unless `address` is HOST:PORT.
HostPort SplitAddress(const std::string& address);

// A HostPort's host as a resolver takes it.
std::string Unbracketed(const std::string& host);

bool IsLoopback(const std::string& address);

// Throws UsageError if `address` is malformed, or needs TLS or --insecure and has neither.
void CheckAddress(const std::string& address, const Security& security);

}  // namespace stitch
