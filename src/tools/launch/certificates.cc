#include "tools/launch/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/core/error.h"
#include "base/system/system.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

void Check(bool ok) {
  if (!ok) throw Error("OpenSSL failed: {}", ERR_error_string(ERR_get_error(), nullptr));
}

template <typename T>
std::shared_ptr<T> Own(T* object, void (*free)(T*)) {
  Check(object != nullptr);
  return {object, free};
}

struct Identity {
  std::shared_ptr<EVP_PKEY> key = Own(EVP_EC_gen("P-256"), EVP_PKEY_free);
  std::shared_ptr<X509> certificate = Own(X509_new(), X509_free);
};

using Extensions = std::vector<std::pair<int, std::string>>;

// With no `issuer` it signs itself.
Identity Issue(const char* name, const Identity* issuer, const Extensions& extensions, int days) {
  Identity subject;
  const Identity& signer = issuer != nullptr ? *issuer : subject;
  X509* const certificate = subject.certificate.get();
  const auto serial = Own(BN_new(), BN_free);
  Check(X509_set_version(certificate, X509_VERSION_3) &&
        BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
        BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
        // From yesterday, for hosts whose clocks are behind.
        X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
        X509_time_adj_ex(X509_getm_notAfter(certificate), days, 0, nullptr) &&
        X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_ASC,
                                   reinterpret_cast<const unsigned char*>(name), -1, -1, 0) &&
        X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
        X509_set_pubkey(certificate, subject.key.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const auto extension =
        Own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    Check(X509_add_ext(certificate, extension.get(), -1));
  }
  Check(X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0);
  return subject;
}

Identity IssueAuthority(const char* name, int days) {
  return Issue(name, nullptr,
               {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                {NID_key_usage, "critical,keyCertSign"},
                {NID_subject_key_identifier, "hash"}},
               days);
}

template <typename Write>
Bytes Pem(Write write) {
  const auto memory = Own(BIO_new(BIO_s_mem()), BIO_free_all);
  Check(write(memory.get()));
  char* data = nullptr;
  const auto size = BIO_get_mem_data(memory.get(), &data);
  return Bytes(std::string(data, size));
}

// Only a role with `server_names` can serve.
void WriteRole(const fs::path& folder, const char* role, const Identity& authority,
               const std::string& server_names, int days) {
  Extensions extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_authority_key_identifier, "keyid"},
      {NID_ext_key_usage, server_names.empty() ? "clientAuth" : "clientAuth,serverAuth"}};
  if (!server_names.empty()) extensions.emplace_back(NID_subject_alt_name, server_names);
  const Identity identity = Issue(role, &authority, extensions, days);
  const auto disk = OpenDisk(folder);
  for (const auto& [name, holder] : {std::pair("ca.pem", &authority), {"cert.pem", &identity}}) {
    disk->Append(name,
                 {Pem([&](BIO* to) { return PEM_write_bio_X509(to, holder->certificate.get()); })});
  }
  disk->Append("key.pem", {Pem([&](BIO* to) {
                 return PEM_write_bio_PrivateKey(to, identity.key.get(), nullptr, nullptr, 0,
                                                 nullptr, nullptr);
               })});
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
  const std::string pem = ReadPem({folder}, "cert.pem");
  const auto text = Own(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all);
  const auto certificate = Own(PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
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
  for (const char* role : {kStitcherRole, kCollectorRole, kReaderRole, kEtcdRole}) {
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
  // etcd admits every holder of a certificate from its authority, so it has one of its own.
  const Identity etcd = IssueAuthority("stitch etcd authority", days);
  WriteRole(folder / kEtcdRole, kEtcdRole, etcd, etcd_names, days);
  WriteRole(folder / kStitcherRole / kEtcdRole, kStitcherRole, etcd, "", days);
}

void MakeReplacement(const fs::path& folder, const fs::path& old,
                     std::vector<std::string> etcd_hosts, int days,
                     std::vector<std::string> http_hosts) {
  for (const char* step : {"step-1", "step-2", "step-3"}) {
    if (fs::exists(folder / step)) throw Error("{} exists already", (folder / step).string());
  }
  AddHostsOf(old / kEtcdRole, etcd_hosts);
  AddHostsOf(old / kStitcherRole, http_hosts);
  const fs::path fresh = folder / "step-3";
  MakeCertificates(fresh, etcd_hosts, days, http_hosts);
  for (const fs::path& role :
       std::initializer_list<fs::path>{kStitcherRole, kCollectorRole, kReaderRole, kEtcdRole,
                                       fs::path(kStitcherRole) / kEtcdRole}) {
    const Bytes both(ReadPem({old / role}, "ca.pem") + ReadPem({fresh / role}, "ca.pem"));
    for (const auto& [step, shown] : {std::pair("step-1", old), {"step-2", fresh}}) {
      const auto disk = OpenDisk(folder / step / role);
      disk->Append("ca.pem", {both});
      for (const char* name : {"cert.pem", "key.pem"})
        disk->Append(name, {Bytes(ReadPem({shown / role}, name))});
    }
  }
}

}  // namespace stitch
