// What paths need to know of sockets. The rules of this folder alone change it.
#pragma once

#include <vector>

#include "analysis/graph/hop.h"
#include "analysis/slice/bookmark.h"
#include "analysis/slice/path/share.h"
#include "analysis/slice/pool.h"

namespace stitch::slice {

inline uint64_t KeyOf(const Endpoint& peer) {
  const auto [high, low] = std::bit_cast<std::array<uint64_t, 2>>(peer.address);
  return Mix(Mix(high, low), peer.port);
}

struct Reading {
  Nanos time = 0;
  Nanos arrived = 0;
  Nanos asked = 0;  // When the thread had written to this peer, if it had not heard from it since.
  Id thread = 0;
  Id socket = 0;
  uint32_t last = 0;     // The position of its last byte.
  bool awaited = false;  // It came after a long sleep of the thread, or long after the last write.
  Nanos readable = 0;    // When the first of its bytes arrived. `arrived` is for the last.
};

// Bytes that may have ended a long wait of their reader, and whose trail is yet to be filed.
struct Writing {
  Nanos time = 0;
  Id thread = 0;
  Id socket = 0;
  Link link;  // Under its WriterKey.
  uint32_t size = 0;
  Nanos since = 0;     // Nothing earlier can have led to it.
  bool reply = false;  // To one of several requests that cannot be told apart.
};

// A time in which a connection had bytes that were written and not sent.
struct Unsent {
  uint64_t connection = 0;
  bool by_server = false;
  Nanos begin = 0;
  Nanos end = 0;
  Reason reason = Reason::kNone;
  uint32_t position = 0;       // Of the first write that had to wait.
  Nanos wrote = 0;             // Entry to the last,
  uint32_t last_position = 0;  // and its bytes.
};

// What was last seen on the way to a server or a client's address, or at a port of this host.
struct Way {
  uint64_t key = 0;
  Nanos measured = 0;
  Nanos round_trip = 0;
  Nanos troubled = 0;  // By a retransmission, or at a port by a full listen queue.
};

// A request that its loop put aside, on a connection whose replies come in order.
struct PutAside {
  Nanos start = 0;
  Nanos end = 0;
  Id operation = 0;
};

// From `begin` to a write at `end`, a thread turned to no other client and left no poll.
struct Stint {
  Id client = 0;
  Nanos begin = 0;
  Nanos end = 0;
};

// A hop was called off while its worker slept.
struct Outlasting {
  Nanos time = 0;
  uint64_t route = 0;
  uint16_t syscall = 0;
};

struct ThreadPath {
  // Others may read `asking`.
  Nanos read = 0;             // When it last did.
  Id asking = 0;              // The connection of its last call.
  Id last_connection = 0;     // On which it read an answer, if it has made no call or reply since.
  bool serves = false;        // It has written a reply that was more than word of a deadline.
  Outlasting outlasted;       // The latest.
  Stint stint;                // The present one.
  std::vector<Stint> stints;  // The last few long ones, where requests may move between threads.
};

struct ProcessPath {
  Nanos served = 0;      // The end of its last hop.
  Nanos wrote_late = 0;  // When it last wrote something that might get a trail.
};

struct SocketPath {
  // Others may read `wrote`, `asker`, `unsent`, `heard`, `failed` and `last_byte`.
  Nanos wrote = 0;        // Entry to the last write.
  uint32_t position = 0;  // Its bytes.
  uint32_t size = 0;
  Id asker = 0;  // Who made it, until the next read.
  Reason unsent = Reason::kNone;
  uint32_t unsent_from = 0;
  Nanos unsent_since = 0;
  bool followed = false;  // The collector will say when those bytes leave, even after a close.
  Nanos closed = 0;       // When it was closed with them unsent.
  Nanos first_read = 0;
  Nanos first_call = 0;
  Id dialler = 0;   // A process.
  Nanos heard = 0;  // These three are of the last read.
  Id reader = 0;
  uint32_t last_byte = UINT32_MAX;
  bool shared = false;             // More than one thread has read it.
  bool database = false;           // By its last frame,
  bool in_transaction = false;     // as is this.
  Nanos failed = 0;                // When a frame last told of an error.
  bool first_for_request = false;  // Its first call was made with one in hand.
  bool pooled = false;             // A ConnectionPool lists it.
  Id went_on_to = 0;               // Where its reader called next, if that was another server.
  PutAside put_aside;              // The last.
};

// A connection of a full pool changed hands.
struct Turn {
  Nanos freed = 0;  // When its last answer was read,
  Nanos taken = 0;  // and its next call begun.
  uint64_t connection = 0;
  Id giver = 0;
  uint32_t places = 0;  // 0 if another connection seemed free just then.
  Lead awaited;
  Nanos oldest = 0;  // The earliest first call on any of the pool's connections.
  Nanos idle = 0;    // Since when open transactions had kept most of them unused, or 0.
};

// A process's connections to one server: see pools.h.
struct ConnectionPool {
  uint64_t key = 0;
  Nanos full = 0;  // When it last was.
  std::vector<Id> sockets;
  std::vector<Turn> turns;  // By `taken`.
};

// An attempt to connect failed.
struct Refusal {
  Nanos time = 0;
  Id process = 0;
  Endpoint server;
};

// A process's system calls kept failing for want of something.
struct Shortage {
  Id process = 0;
  Reason reason = Reason::kNone;
  bool in_accept = false;
  Nanos since = 0;
  Nanos last = 0;
};

// An endpoint was seen to set a timer of this length as it called a server, and to wait for that
// timer. With a length of 0, it replied without waiting for either.
struct Delay {
  uint64_t key = 0;
  Nanos length = 0;
};

// A virtual thread with a request on that socket was seen to have parked.
struct Parked {
  Nanos time = 0;
  Nanos length = 0;  // Of a sleep, if it is known.
  Id socket = 0;
  Id owner = 0;
  bool at_lock = false;
};

// A thread of a database passed a peer's word on to a session that waited for it, as when a standby
// confirms a commit.
struct Relay {
  uint64_t tier = 0;
  Id socket = 0;
  Nanos time = 0;
  Lead next;  // To that peer's next word.
};

struct Crew {
  Id process = 0;
  Nanos counted = 0;
  uint32_t workers = 0;
};

// Bounds how many trails are filed: see trails.cc.
struct Allowance {
  Nanos spent_until = 0;
};

// One running sum: of an owner's time, or of the weight of its samples with one stack.
struct Column {
  enum Of : uint8_t { kTime, kAwaiting, kSamples, kHoldersSamples };
  struct Mark {
    Nanos cut = 0;
    Nanos sum = 0;  // Up to there.
  };

  uint64_t key = 0;
  Of of = kTime;
  Reason reason = Reason::kNone;
  Id stack = 0;
  Id crowd = 0;  // Of a holder that took the CPU: its process, or with only one thread its name.
  Owner owner;
  std::vector<Owner> behind;  // The waits that it stands in place of, the outermost last.
  std::vector<Mark> marks;    // The first, and then one for each block that added to it.
  std::vector<Lead> leads;    // With kAwaiting: those blocks' leads, all to one peer.
};

// What a thread has done while hops were queued behind it: see running_sums.cc.
struct RunningSums {
  uint64_t key = 0;
  std::vector<Nanos> cuts;      // Between blocks of its spans.
  std::vector<Column> columns;  // By key.
  size_t marks = 0;
};

// The earlier part of an open hop's path, as it was last told: see open_paths.cc.
struct ToldPath {
  Id id = 0;  // The hop's serial.
  Nanos time = 0;
  Nanos cut = 0;      // Where that part ends.
  uint64_t hash = 0;  // Of the steps until then.
  std::vector<Share> shares;
  std::vector<Lead> leads;
  Nanos queued = 0;  // These three are as in Queued.
  uint32_t places = 0;
  Endpoint server;
};

struct HostPath {
  // Others may read `readings`, `sums` and `told`.
  Bookmark among_readings;
  std::vector<Reading> readings;  // By time, as are the next three.
  std::vector<Writing> replies;
  std::vector<Writing> messages;
  std::vector<Unsent> unsent;
  std::vector<Way> ways;               // By key.
  std::vector<ConnectionPool> pools;   // By key.
  Nanos last_full = 0;                 // Of any.
  std::vector<Refusal> refusals;       // By the time at which each attempt began.
  std::vector<uint64_t> former_pools;  // The keys of the latest.
  std::vector<Refusal> lost;           // The latest of each process and server, until it connects.
  Shortage shortage;                   // The latest.
  Relay relay;                         // So is this.
  std::vector<Parked> parks;           // By time.
  Id last_owner = 0;                   // In one of those.
  std::vector<Crew> crews;
  std::vector<Delay> delays;      // The latest.
  std::vector<RunningSums> sums;  // By key.
  IdTable<ToldPath> told;
  Allowance for_replies;
  Allowance for_messages;
};

}  // namespace stitch::slice
