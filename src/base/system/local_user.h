// Who is at the other end of a TCP connection within this machine.
#pragma once

#include <sys/types.h>

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <vector>

namespace stitch {

// The user who made the other end's socket. Nothing if the kernel knows of no such open socket.
std::optional<uid_t> UserAtOtherEnd(const boost::asio::ip::tcp::socket& socket);

// Nothing if this machine has no such user.
std::optional<uid_t> UserNamed(const char* name);

// Such as "user 1000 (ada)".
std::string UserText(std::optional<uid_t> user);

// Root, or this process's own user.
bool IsOperator(std::optional<uid_t> user);

// An operator, whoever started this process by sudo, or one that `readers` names: by a user's name
// or number, or by a group's name.
bool MayRead(std::optional<uid_t> user, const std::vector<std::string>& readers);

}  // namespace stitch
