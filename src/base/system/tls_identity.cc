#include "base/system/tls_identity.h"

#include <boost/asio/ip/address.hpp>
#include <cstdlib>
#include <filesystem>

#include "base/system/certificate_files.h"

namespace stitch {

void UseIdentity(boost::asio::ssl::context& context, const std::string& chain,
                 const std::string& key) {
  // Or OpenSSL would ask the terminal for an encrypted key's password.
  context.set_password_callback([](size_t, auto) { return std::string(); });
  boost::system::error_code error;
  const std::string chain_text = ReadCertificateFile(chain).value_or("");
  const std::string key_text = ReadCertificateFile(key).value_or("");
  if (context.use_certificate_chain(boost::asio::buffer(chain_text), error)) {
    throw boost::system::system_error(error, chain + " must hold a certificate in PEM");
  }
  // A key of another algorithm than the certificate's loads with no error.
  if (!context.use_private_key(boost::asio::buffer(key_text), boost::asio::ssl::context::pem,
                               error) &&
      SSL_CTX_check_private_key(context.native_handle()) != 1) {
    error = boost::asio::error::invalid_argument;
  }
  if (error) {
    throw boost::system::system_error(
        error, key + " must hold the certificate's key in PEM, with no password");
  }
}

// OpenSSL is linked in, and its own defaults are those of the distribution that built it.
void TrustHostAuthorities(boost::asio::ssl::context& context) {
  context.set_default_verify_paths();
  if (std::getenv("SSL_CERT_FILE") != nullptr || std::getenv("SSL_CERT_DIR") != nullptr) return;
  for (const char* bundle : {"/etc/ssl/certs/ca-certificates.crt",  // Debian, Ubuntu, Alpine, Arch
                             "/etc/pki/tls/certs/ca-bundle.crt",    // Red Hat, Amazon Linux
                             "/etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem",  // Fedora
                             "/etc/ssl/ca-bundle.pem"}) {                          // SUSE
    if (std::filesystem::exists(bundle)) return context.load_verify_file(bundle);
  }
}

void SendServerName(SSL* connection, const std::string& host) {
  boost::system::error_code is_name;
  boost::asio::ip::make_address(host, is_name);
  if (is_name) SSL_set_tlsext_host_name(connection, host.c_str());
}

std::string FingerprintOf(const X509* certificate) {
  const ASN1_BIT_STRING* key = X509_get0_pubkey_bitstr(certificate);
  return {key->data, key->data + key->length};
}

std::string RootOf(const STACK_OF(X509) * chain) {
  return FingerprintOf(sk_X509_value(chain, sk_X509_num(chain) - 1));
}

}  // namespace stitch
