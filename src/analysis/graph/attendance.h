// What a stream says of itself, so that the join can tell who called a hop that no call covers:
// docs/formats/hops.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/core/hash.h"
#include "base/core/wire.h"
#include "trace/event/batch.h"
#include "trace/event/endpoint.h"
#include "trace/event/network.h"
#include "trace/event/window.h"

namespace stitch {

inline uint64_t ServerKey(const Endpoint& server) {
  return HashBytes({reinterpret_cast<const char*>(server.address.data()), server.address.size()},
                   server.port);
}

// What a caller looks like to its callee: a hash of its address and of the port that it calls.
using Guise = uint32_t;
inline constexpr uint16_t kAnyPort = 0;

// `host` is where the address is seen.
inline Guise GuiseOf(std::string_view host, const Endpoint& client, uint16_t port) {
  return ServerKey({AsKnownTo(host, {client.address}).address, port});
}
// A Unix socket has a name in place of a port.
inline Guise GuiseOf(std::string_view host, const Endpoint& client, const Endpoint& server) {
  return IsUnix(server) ? ServerKey(AsKnownTo(host, server)) : GuiseOf(host, client, server.port);
}
// Whether the client's address says nothing but that it is on the server's own machine.
inline bool IsNextDoor(const Endpoint& client, const Endpoint& server) {
  return client.address == server.address || IsLocal(client);
}

// Those under which a hop's caller may be known. The second is for any port: a host that is not
// reporting may call ports that it never did. But on the server's own machine an address tells no
// process from another. The third is its network, or 0 there.
using Guises = std::array<Guise, 3>;
inline Guises GuisesOf(std::string_view host, const Endpoint& client, const Endpoint& server) {
  const Guise exact = GuiseOf(host, client, server);
  if (IsNextDoor(client, server)) return {exact, exact};
  return {exact, GuiseOf(host, client, kAnyPort), NetworkHash(client)};
}

// A hash of a host's name with one of its tiers or processes. It outlasts the host's collector.
using TracedName = uint32_t;

// What a stream traces, and how its servers' calls look.
struct Portrait {
  struct Traced {
    TracedName name = 0;
    Window since = 0;

    bool operator==(const Traced&) const = default;
  };

  struct Network {
    Guise hash = 0;
    bool of_containers = false;  // So the host may take other addresses there at any time.

    auto operator<=>(const Network&) const = default;
  };

  void Encode(WireWriter& out) const;
  // Releases before 0.6.0 told no networks.
  static Portrait Decode(WireReader& in, bool has_networks);
  bool operator==(const Portrait&) const = default;

  std::vector<Traced> names;
  std::vector<Guise> guises;
  std::vector<Network> networks;  // Of its own addresses.
};

// [since, until) in cluster time.
struct TimeSpan {
  static constexpr Nanos kOpenEnd = INT64_MAX;

  Nanos since = 0;
  Nanos until = kOpenEnd;

  bool operator==(const TimeSpan&) const = default;
};

// A stream whose servers make calls has one in every window that it watched, so the join needs no
// word of its end. Any other has one only when it has something to say, and leaves its watch open.
struct Attendance {
  void Encode(WireWriter& out) const;
  // Throws Error.
  static Attendance Decode(WireReader& in);
  // The `steps_to` of the first of them, if there is any.
  static Window StepOf(std::string_view attendances);

  StreamId stream = 0;
  uint32_t epoch = 0;    // As in BatchHeader.
  bool gone = false;     // All that it traced has ended.
  bool stopped = false;  // Its collector has closed it, though they have not.
  // The times in which it saw all that its processes wrote, up to the window's end. Each keeps its
  // `since` from one window to the next.
  std::vector<TimeSpan> watches;
  std::optional<Portrait> portrait;  // When it has changed, and now and then.
  // Unless 0, it says only that the cluster's clock has stepped from here to that window. It then
  // comes before the stream's usual one.
  Window steps_to = 0;
};

// A connection that a host used in a window.
struct ConnectionUse {
  enum Side : uint8_t {
    kCalledByServer,  // A process that serves requests used it as a client.
    kCalledByOther,   // So did `process`, which this stream has not seen serving.
    kServing,         // A hop on it is open at the window's end.
  };

  void Encode(WireWriter& out) const {
    out.Fixed(connection);
    out.Fixed(side);
    if (side == kCalledByOther) out.Fixed(process);
  }
  static ConnectionUse Decode(WireReader& in) {
    ConnectionUse use{in.Fixed<uint64_t>(), in.Fixed<Side>()};
    if (use.side == kCalledByOther) use.process = in.Fixed<TracedName>();
    return use;
  }

  uint64_t connection = 0;
  Side side = kCalledByServer;
  TracedName process = 0;
};

// A connection on which one of a stream's servers had an answer. The hop at its other end shows
// what the stream's calls look like once addresses are translated.
struct Specimen {
  uint64_t connection = 0;
  StreamId stream = 0;
  uint64_t server = 0;  // Its ServerKey, or 0 if it is next door.
  uint64_t guise = 0;   // As the caller expects it.
};

}  // namespace stitch
