// The requests that each process has in hand or has lately answered, by their marks.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <vector>

#include "trace/collector/links/marks.h"
#include "trace/event/event.h"

namespace stitch::links {

struct RequestName {
  Id socket = 0;
  uint32_t stream = 0;
  uint32_t number = 0;  // Among its connection's requests.
  uint32_t turn = 0;    // And among its process's.

  bool operator==(const RequestName&) const = default;
};

// The requests of one process that have one mark.
struct Bearers {
  struct InHand {
    RequestName name;
    Id reader = 0;
    uint64_t trace = 0;  // Its mark of that kind.
    uint32_t calls = 0;  // That were linked to it by this mark.
  };

  static constexpr size_t kMostInHand = 16;

  void Add(const InHand& request);
  void Remove(const RequestName& name);

  absl::InlinedVector<InHand, 1> in_hand;  // The oldest first.
  // The rest, by turn. An overloaded server has thousands for one target.
  std::unique_ptr<absl::btree_multimap<uint32_t, InHand>> backlog;
  uint32_t answered = 0;  // Lately. Only ids are kept so.
  RequestName last_answered;
  bool recurs = false;  // An earlier request had it too, and may have left work behind.
};

class Requests {
 public:
  // Work that goes on after a reply must not pass for that of a later request with the same id.
  static constexpr Nanos kIdsKept = 2 * kSecond;
  static constexpr size_t kMostMarks = 1 << 18;

  // `frame` begins it.
  RequestName Begin(Id process, uint32_t turn, const Event& frame, const Marks& marks);
  // Its reply has ended, or it is cancelled. With no stream, it is the connection's oldest.
  void End(Id socket, uint32_t stream, Nanos now);
  // The connection is closed, or its messages are no longer known.
  void EndAll(Id socket, Nanos now);
  // Nothing more will be asked about it.
  void Forget(Id socket, Nanos now);
  void Expire(Nanos now);
  // A request may have gone unseen just now.
  void NoteMissed(Nanos now) { missed_ = std::max(missed_, now); }

  // Null if there are none. Valid until the next change.
  Bearers* Find(Id process, uint64_t hash);
  bool HasOpen(Id socket) const;
  // How many requests have begun on its connection since.
  uint32_t Later(const RequestName& name) const;
  // If not, an id that seems to be one request's may be an unseen one's too.
  bool SawAll(Nanos now) const { return missed_ == 0 || now - missed_ > kIdsKept; }

 private:
  struct Open {
    RequestName name;
    Id process = 0;
    Marks marks;
  };
  struct Client {
    uint32_t begun = 0;
    absl::InlinedVector<Open, 1> open;  // Those with no stream.
    absl::flat_hash_map<uint32_t, Open> streams;
  };

  uint32_t& PlaceOfExpired(uint64_t key) { return expired_[key % expired_.size()]; }
  void Retire(const Open& request, Nanos now);

  absl::flat_hash_map<Id, Client> clients_;
  absl::flat_hash_map<uint64_t, Bearers> bearers_;
  std::deque<std::pair<Nanos, uint64_t>> answered_;
  // Parts of the ids that have expired, each until another takes its place.
  std::vector<uint32_t> expired_ = std::vector<uint32_t>(1 << 16);
  size_t open_ = 0;
  Nanos missed_ = 0;
};

}  // namespace stitch::links
