#include "tools/launch/certificates.h"

#include <arpa/inet.h>
#include <algorithm>

#include <array>
#include <memory>

#include "base/core/error.h"
#include "base/system/expiry.h"
#include "base/system/revoked.h"
#include "base/system/system.h"
#include "tools/launch/host_certificates.h"
#include "tools/launch/x509.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;
using namespace x509;

constexpr Nanos kDay = 86400 * kSecond;

Identity IssueAuthority(const char* name, int days, Attributes extensions = {}) {
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"},
                                       {NID_subject_key_identifier, "hash"}});
  return Issue(NewKey(), {{NID_commonName, name}}, nullptr, extensions, WallClock() + days * kDay);
}

void WriteFolder(const fs::path& folder, const Identity& identity, std::string trusted) {
  const auto disk = OpenDisk(folder);
  disk->Append("ca.pem", {Bytes(std::move(trusted))});
  disk->Append("cert.pem", {Bytes(CertificatePem(identity))});
  disk->Append("key.pem", {Bytes(PrivatePem(identity.key))});
}

void WriteRole(const fs::path& folder, const char* role, const Identity& authority,
               const std::string& server_names, int days) {
  const Identity identity = Issue(NewKey(), {{NID_commonName, role}}, &authority,
                                  ExtensionsOfRole(server_names), WallClock() + days * kDay);
  WriteFolder(folder, identity, CertificatePem(authority));
}

// Only stitchers trust it, and only for callers.
void WriteHostAuthority(const fs::path& folder, int days) {
  const Identity hosts =
      IssueAuthority("stitch hosts authority", days, {{NID_ext_key_usage, "clientAuth"}});
  const auto disk = OpenDisk(folder);
  disk->Append("ca.pem", {Bytes(CertificatePem(hosts))});
  disk->Append(kHostAuthorityFile, {Bytes(CertificatePem(hosts) + PrivatePem(hosts.key))});
}

std::string AlternativeName(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 ||
      inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '.'; };
  if (host.empty() || !std::ranges::all_of(host, plain)) {
    throw UsageError("'{}' is not a host's name or address", host);
  }
  return "DNS:" + host;
}

// Adds the hosts that the certificate in `folder` is good for, but for those that every set names.
void AddHostsOf(const fs::path& folder, std::vector<std::string>& hosts) {
  const auto certificate = ParseCertificate(ReadPem({folder}, "cert.pem"));
  const auto names = Own(static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(
                             certificate.get(), NID_subject_alt_name, nullptr, nullptr)),
                         GENERAL_NAMES_free);
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    int type = 0;
    const auto* value = static_cast<ASN1_STRING*>(
        GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), i), &type));
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    std::string host(value->data, value->data + value->length);
    if (type == GEN_IPADD) {
      std::array<char, INET6_ADDRSTRLEN> address{};
      host = inet_ntop(host.size() == sizeof(in_addr) ? AF_INET : AF_INET6, host.data(),
                       address.data(), address.size());
    }
    if (!host.ends_with(ServerName("")) && std::ranges::count(hosts, host) == 0)
      hosts.push_back(host);
  }
}

}  // namespace

void MakeCertificates(const fs::path& folder, const std::vector<std::string>& etcd_hosts, int days,
                      const std::vector<std::string>& http_hosts) {
  for (const char* role : {kStitcherRole, kCollectorRole, kReaderRole, kEnrolRole, kEtcdRole}) {
    if (fs::exists(folder / role)) throw Error("{} exists already", (folder / role).string());
  }
  std::string etcd_names = "IP:127.0.0.1,DNS:localhost,DNS:" + ServerName(kEtcdRole);
  for (const std::string& host : etcd_hosts) etcd_names += "," + AlternativeName(host);
  std::string stitcher_names = "DNS:" + ServerName(kStitcherRole);
  for (const std::string& host : http_hosts) stitcher_names += "," + AlternativeName(host);

  const Identity cluster = IssueAuthority("stitch cluster authority", days);
  WriteRole(folder / kStitcherRole, kStitcherRole, cluster, stitcher_names, days);
  WriteRole(folder / kCollectorRole, kCollectorRole, cluster, "", days);
  WriteRole(folder / kReaderRole, kReaderRole, cluster, "", days);
  WriteRole(folder / kEnrolRole, kEnrolRole, cluster, "", days);
  WriteHostAuthority(folder / kStitcherRole, days);
  // etcd admits every holder of a certificate from its authority, so it has one of its own.
  const Identity etcd = IssueAuthority("stitch etcd authority", days);
  WriteRole(folder / kEtcdRole, kEtcdRole, etcd, etcd_names, days);
  WriteRole(folder / kStitcherRole / kEtcdRole, kStitcherRole, etcd, "", days);
}

std::string AddReader(const fs::path& folder, const std::string& name, int days) {
  constexpr size_t kLongestName = 64;
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || strchr("-_.@", c); };
  if (name.empty() || name.size() > kLongestName || !std::ranges::all_of(name, plain))
    throw UsageError("a reader's name is 1 to {} letters, digits and - _ . @", kLongestName);
  const fs::path own = folder / fmt::format("{}-{}", kReaderRole, name);
  if (fs::exists(own)) throw Error("{} exists already", own.string());
  if (!fs::exists(folder / kStitcherRole / kHostAuthorityFile)) {
    throw Error("{} has no {}/{}: give --output a set that `stitch certs` has made",
                folder.string(), kStitcherRole, kHostAuthorityFile);
  }
  const Identity authority = HostsSigner(folder / kStitcherRole);
  const Identity reader =
      Issue(NewKey(), {{NID_commonName, kReaderRole}, {NID_userId, name}}, &authority,
            ExtensionsOfRole(""),
            std::min(WallClock() + days * kDay, ExpiryOf(authority.certificate.get())));
  WriteFolder(own, reader, ReadPem({folder / kReaderRole}, "ca.pem"));
  return SerialOf(reader.certificate.get());
}

void MakeReplacement(const fs::path& folder, const fs::path& old,
                     std::vector<std::string> etcd_hosts, int days,
                     std::vector<std::string> http_hosts) {
  for (const char* step : {"step-1", "step-2", "step-3"}) {
    if (fs::exists(folder / step)) throw Error("{} exists already", (folder / step).string());
  }
  RevokedList().Load(old / kStitcherRole);  // So that a bad line leaves no half-made sets.
  AddHostsOf(old / kEtcdRole, etcd_hosts);
  AddHostsOf(old / kStitcherRole, http_hosts);
  const fs::path fresh = folder / "step-3";
  MakeCertificates(fresh, etcd_hosts, days, http_hosts);
  for (const fs::path& role :
       std::initializer_list<fs::path>{kStitcherRole, kCollectorRole, kReaderRole, kEnrolRole,
                                       kEtcdRole, fs::path(kStitcherRole) / kEtcdRole}) {
    // A set from before 0.4.0 has nothing for enrolment.
    const bool added = role == kEnrolRole && !fs::exists(old / role);
    const Bytes both(ReadPem({old / (added ? kCollectorRole : role)}, "ca.pem") +
                     ReadPem({fresh / role}, "ca.pem"));
    RevokedList revoked;
    revoked.Load(old / role);
    for (const auto& [step, shown] :
         {std::pair("step-1", added ? fresh : old), {"step-2", fresh}}) {
      const auto disk = OpenDisk(folder / step / role);
      disk->Append("ca.pem", {both});
      for (const char* name : {"cert.pem", "key.pem"})
        disk->Append(name, {Bytes(ReadPem({shown / role}, name))});
      for (const std::string& serial : revoked.serials())
        disk->Append(kRevokedEarlierFile, {Bytes("0x0" + serial + "\n")});
      if (role != kStitcherRole) continue;
      const fs::path& signer = fs::exists(shown / role / kHostAuthorityFile) ? shown : fresh;
      disk->Append(kHostAuthorityFile, {Bytes(ReadPem({signer / role}, kHostAuthorityFile))});
    }
  }
}

}  // namespace stitch
