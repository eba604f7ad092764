// How an exchange ended, and where a request came from. The numbers are stored.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace stitch {

enum class Outcome : uint8_t {
  kReplied,
  kClientLeft,     // The client closed or cancelled before the reply was whole.
  kServerClosed,   // The server did, after it had read the request.
  kDroppedUnread,  // The server closed with the request unread.
  kRefused,        // No connection was made.
  kUnknown,        // Its end was not seen, or is yet to come.
  kGivenUp,        // Of a hop: as kClientLeft, but before the reply that it was owed had begun.
  kLeftUnread,  // Of a call: as kClientLeft, but the reply had begun and its rest was not awaited.
};
inline constexpr std::array<std::string_view, 8> kOutcomeNames = {
    "replied", "client_left", "server_closed", "dropped_unread",
    "refused", "unknown",     "client_left",   "client_left"};

// Who called a hop that is a part of no other request.
enum class Origin : uint8_t {
  kOutside,
  kInternal,  // A traced server.
  kUnknown,   // Perhaps a host that is not reporting.
  kJob,       // Nobody: a worker took it from a queue.
};
inline constexpr std::array<std::string_view, 4> kOriginNames = {"outside", "internal", "unknown",
                                                                 "job"};

}  // namespace stitch
