#include "tools/launch/host_certificates.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/core/error.h"
#include "base/system/expiry.h"
#include "base/system/system.h"
#include "base/system/tls_identity.h"
#include "tools/launch/x509.h"
#include "trace/event/batch.h"

namespace stitch {

namespace fs = std::filesystem;
using namespace x509;

Identity HostsSigner(const fs::path& certs) {
  const std::string pem = ReadPem({certs}, kHostAuthorityFile);
  Key key;
  try {
    key = ParsePrivateKey(pem);
  } catch (const Error&) {
    throw Error("the stitcher's {} must hold a key in PEM, with no password", kHostAuthorityFile);
  }
  for (const auto& certificate : ParseCertificates(pem + ReadPem({certs}, "ca.pem"))) {
    if (EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1) return {key, certificate};
  }
  throw Error("the stitcher's ca.pem has no certificate for the key in {}", kHostAuthorityFile);
}

namespace {

// A set that replaces another lists the old authority first.
std::vector<std::string> ReplacedAuthorities(const fs::path& certs) {
  const Certificates trusted = ParseCertificates(ReadPem({certs}, "ca.pem"));
  const std::string own = RootAmong(trusted, ParseCertificates(ReadPem({certs}, "cert.pem")));
  std::vector<std::string> replaced;
  for (const auto& authority : trusted) {
    if (FingerprintOf(authority.get()) == own) break;
    replaced.push_back(FingerprintOf(authority.get()));
  }
  return replaced;
}

std::optional<std::string> OwnerOf(const fs::path& folder) {
  const auto certificate = ParseCertificate(ReadPem({folder}, "cert.pem"));
  std::array<char, kMaxNameBytes + 1> owner{};
  if (X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), NID_userId, owner.data(),
                                owner.size()) < 0)
    return std::nullopt;
  return owner.data();
}

}  // namespace

bool IsHostFolder(const fs::path& folder, const std::string& host, const fs::path& trusting) try {
  RootAmong(ParseCertificates(ReadPem({folder}, "ca.pem")),
            ParseCertificates(ReadPem({trusting}, "cert.pem")));
  return OwnerOf(folder) == host;
} catch (const Error&) {
  return false;
}

HostAuthority LoadHostAuthority(const fs::path& certs) {
  if (std::error_code none; certs.empty() || !fs::exists(certs / kHostAuthorityFile, none)) {
    throw Error("the stitcher's --certs has no {}: make a new set with `stitch certs --replaces`",
                kHostAuthorityFile);
  }
  const Identity authority = HostsSigner(certs);
  const Nanos expiry = ExpiryOf(authority.certificate.get());
  return {expiry, ReplacedAuthorities(certs),
          [=](const HostIdentity& identity, const std::string& public_key) {
            const Attributes name{{NID_commonName, kHostRole},
                                  {NID_userId, identity.host},
                                  {NID_serialNumber, std::to_string(identity.enrolment)},
                                  {NID_dnQualifier, std::to_string(identity.era)}};
            return CertificatePem(
                Issue(ParsePublicKey(public_key), name, &authority, ExtensionsOfRole(""), expiry));
          }};
}

void WriteHostFolder(const fs::path& folder, const fs::path& trusting, const Certify& certify) {
  const auto disk = OpenDisk(folder);
  if (struct stat status{}; stat(folder.c_str(), &status) == 0 && status.st_uid != geteuid()) {
    throw UsageError("{} is another user's, who could not read the files: run this as that user",
                     folder.string());
  }
  const std::optional<std::string> owner = fs::exists(folder / "cert.pem") ? OwnerOf(folder) : "";
  if (!owner)
    throw UsageError("{} has a key that others share: give another --output", folder.string());
  const auto replace = [&](const std::string& name, std::string text) {
    const std::string draft = name + ".new";
    if (fs::exists(folder / draft)) disk->Remove(draft);
    disk->Append(draft, {Bytes(std::move(text))});
    disk->Sync(draft);
    disk->Rename(draft, name);
    disk->SyncFolder();
  };
  // The key is safe before the cluster hears of it, so a run that is cut short can be repeated.
  const auto ask = [&](bool new_key) {
    if (new_key) replace("key.pem", PrivatePem(NewKey()));
    return certify(PublicPem(ParsePrivateKey(ReadPem({folder}, "key.pem"))), *owner);
  };
  std::string certificate = ask(!fs::exists(folder / "key.pem"));
  while (certificate.empty()) certificate = ask(true);
  replace("cert.pem", certificate);
  replace("ca.pem", ReadPem({trusting}, "ca.pem"));
}

}  // namespace stitch
