#pragma once

#include <boost/asio/ssl/context.hpp>
#include <string>

namespace stitch {

// Has `context` show the certificate chain in one PEM file, with the key in another. Throws
// boost::system::system_error, which names the file at fault.
void UseIdentity(boost::asio::ssl::context& context, const std::string& chain,
                 const std::string& key);

// Has `context` trust what this host's own programs trust, or what SSL_CERT_FILE and SSL_CERT_DIR
// name. Throws boost::system::system_error.
void TrustHostAuthorities(boost::asio::ssl::context& context);

// Has a client tell which server it wants, since a proxy may choose by that. TLS allows no address
// there, so it does nothing for one.
void SendServerName(SSL* connection, const std::string& host);

// Stands for a certificate's key.
std::string FingerprintOf(const X509* certificate);
// That of a verified chain's last.
std::string RootOf(const STACK_OF(X509) * chain);

}  // namespace stitch
