#include "base/system/tls_identity.h"

namespace stitch {

void UseIdentity(boost::asio::ssl::context& context, const std::string& chain,
                 const std::string& key) {
  // Or OpenSSL would ask the terminal for an encrypted key's password.
  context.set_password_callback([](size_t, auto) { return std::string(); });
  boost::system::error_code error;
  if (context.use_certificate_chain_file(chain, error)) {
    throw boost::system::system_error(error, chain + " must hold a certificate in PEM");
  }
  // A key of another algorithm than the certificate's loads with no error.
  if (!context.use_private_key_file(key, boost::asio::ssl::context::pem, error) &&
      SSL_CTX_check_private_key(context.native_handle()) != 1) {
    error = boost::asio::error::invalid_argument;
  }
  if (error) {
    throw boost::system::system_error(
        error, key + " must hold the certificate's key in PEM, with no password");
  }
}

}  // namespace stitch
