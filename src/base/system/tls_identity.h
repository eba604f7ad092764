#pragma once

#include <boost/asio/ssl/context.hpp>
#include <string>

namespace stitch {

// Has `context` show the certificate chain in one PEM file, with the key in another. Throws
// boost::system::system_error, which names the file at fault.
void UseIdentity(boost::asio::ssl::context& context, const std::string& chain,
                 const std::string& key);

}  // namespace stitch
