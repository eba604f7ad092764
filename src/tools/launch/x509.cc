#include "tools/launch/x509.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include "base/core/error.h"
#include "base/system/tls_identity.h"

namespace stitch::x509 {
namespace {

template <typename Write>
std::string Pem(Write write) {
  const auto memory = Own(BIO_new(BIO_s_mem()), BIO_free_all);
  Check(write(memory.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);
  return {data, size};
}

template <typename T>
std::shared_ptr<T> Parse(const std::string& pem, T* (*read)(BIO*, T**, pem_password_cb*, void*),
                         void (*free)(T*)) {
  const auto text = Own(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all);
  const auto no_password = [](char*, int, int, void*) { return -1; };
  return Own(read(text.get(), nullptr, no_password, nullptr), free);
}

}  // namespace

void Check(bool ok) {
  if (!ok) throw Error("OpenSSL failed: {}", ERR_error_string(ERR_get_error(), nullptr));
}

Key NewKey() { return Own(EVP_EC_gen("P-256"), EVP_PKEY_free); }

Identity Issue(Key key, const Attributes& name, const Identity* issuer,
               const Attributes& extensions, Nanos expiry) {
  Identity subject{std::move(key), Own(X509_new(), X509_free)};
  const Identity& signer = issuer != nullptr ? *issuer : subject;
  X509* const certificate = subject.certificate.get();
  for (const auto& [kind, value] : name) {
    Check(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), kind, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(value.data()),
                                     static_cast<int>(value.size()), -1, 0));
  }
  const auto serial = Own(BN_new(), BN_free);
  Check(X509_set_version(certificate, X509_VERSION_3) &&
        BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
        BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
        // From yesterday, for hosts whose clocks are behind.
        X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
        ASN1_TIME_set(X509_getm_notAfter(certificate), expiry / kSecond) &&
        X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
        X509_set_pubkey(certificate, subject.key.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    if (kind == NID_authority_key_identifier &&
        X509_get0_subject_key_id(signer.certificate.get()) == nullptr)
      continue;
    const auto extension =
        Own(X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()), X509_EXTENSION_free);
    Check(X509_add_ext(certificate, extension.get(), -1));
  }
  // With the key's usual digest, since some kinds take no other.
  Check(X509_sign(certificate, signer.key.get(), nullptr) > 0);
  return subject;
}

Attributes ExtensionsOfRole(const std::string& server_names) {
  Attributes extensions = {
      {NID_basic_constraints, "critical,CA:FALSE"},
      {NID_key_usage, "critical,digitalSignature"},
      {NID_authority_key_identifier, "keyid"},
      {NID_ext_key_usage, server_names.empty() ? "clientAuth" : "clientAuth,serverAuth"}};
  if (!server_names.empty()) extensions.emplace_back(NID_subject_alt_name, server_names);
  return extensions;
}

std::string CertificatePem(const Identity& identity) {
  return Pem([&](BIO* to) { return PEM_write_bio_X509(to, identity.certificate.get()); });
}

std::string PrivatePem(const Key& key) {
  return Pem([&](BIO* to) {
    return PEM_write_bio_PrivateKey(to, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string PublicPem(const Key& key) {
  return Pem([&](BIO* to) { return PEM_write_bio_PUBKEY(to, key.get()); });
}

std::shared_ptr<X509> ParseCertificate(const std::string& pem) {
  return Parse(pem, PEM_read_bio_X509, X509_free);
}

Key ParsePrivateKey(const std::string& pem) {
  return Parse(pem, PEM_read_bio_PrivateKey, EVP_PKEY_free);
}

Key ParsePublicKey(const std::string& pem) {
  return Parse(pem, PEM_read_bio_PUBKEY, EVP_PKEY_free);
}

Certificates ParseCertificates(const std::string& pem) {
  const auto text = Own(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free_all);
  Certificates all;
  while (X509* next = PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr))
    all.push_back(Own(next, X509_free));
  ERR_clear_error();
  return all;
}

std::string RootAmong(const Certificates& trusted, const Certificates& chain) {
  const auto store = Own(X509_STORE_new(), X509_STORE_free);
  for (const auto& certificate : trusted)
    Check(X509_STORE_add_cert(store.get(), certificate.get()));
  const auto links = Own<STACK_OF(X509)>(sk_X509_new_null(), [](auto* all) { sk_X509_free(all); });
  for (const auto& certificate : chain) Check(sk_X509_push(links.get(), certificate.get()) > 0);
  const auto check = Own(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  Check(!chain.empty() &&
        X509_STORE_CTX_init(check.get(), store.get(), chain[0].get(), links.get()) == 1);
  if (X509_verify_cert(check.get()) != 1) {
    throw Error("ca.pem does not vouch for cert.pem: {}",
                X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
  }
  return RootOf(X509_STORE_CTX_get0_chain(check.get()));
}

}  // namespace stitch::x509
