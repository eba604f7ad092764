// Who is at the other end of a TCP connection within this machine.
#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>

namespace stitch {

// The user who made the other end's socket. Nothing if the kernel knows of no such open socket.
std::optional<uid_t> UserAtOtherEnd(const boost::asio::ip::tcp::socket& socket);

// Nothing if this machine has no such user.
std::optional<uid_t> UserNamed(const char* name);

}  // namespace stitch
