// Keys and certificates, on OpenSSL. All of these throw Error.
#pragma once

#include <openssl/x509v3.h>

#include <memory>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch::x509 {

void Check(bool ok);

template <typename T>
std::shared_ptr<T> Own(T* object, void (*free)(T*)) {
  Check(object != nullptr);
  return {object, free};
}

using Key = std::shared_ptr<EVP_PKEY>;
using Attributes = std::vector<std::pair<int, std::string>>;  // By OpenSSL's NID.

struct Identity {
  Key key;
  std::shared_ptr<X509> certificate;
};

Key NewKey();
// With no `issuer` it signs itself.
Identity Issue(Key key, const Attributes& name, const Identity* issuer,
               const Attributes& extensions, Nanos expiry);
// Only a role with `server_names` can serve.
Attributes ExtensionsOfRole(const std::string& server_names);

std::string CertificatePem(const Identity& identity);
std::string PrivatePem(const Key& key);
std::string PublicPem(const Key& key);
// Each takes the first of its kind.
std::shared_ptr<X509> ParseCertificate(const std::string& pem);
Key ParsePrivateKey(const std::string& pem);
Key ParsePublicKey(const std::string& pem);

using Certificates = std::vector<std::shared_ptr<X509>>;
Certificates ParseCertificates(const std::string& pem);
// The fingerprint of the one among `trusted` on which the first of `chain` rests.
std::string RootAmong(const Certificates& trusted, const Certificates& chain);

}  // namespace stitch::x509
