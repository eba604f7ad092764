#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "base/core/keyed_hash.h"
#include "trace/collector/catalog.h"
#include "trace/collector/code_words.h"
#include "trace/collector/framing/framer.h"
#include "trace/collector/framing/routes.h"
#include "trace/collector/options.h"
#include "trace/collector/statements/book.h"

namespace stitch::framing {

// Defines the endpoints, statements and traces that Type::kNote events name. This is the only place
// where text of a message can enter a batch.
class Notes {
 public:
  // Of those served, of those called, of operations and of lookups.
  static constexpr size_t kMostEndpoints = 2048;

  Notes(Catalog& catalog, std::function<Id()> new_id, const CollectorOptions& options);

  // See secret.h.
  void UseSecret(const std::string& secret);

  statements::Book& book() { return book_; }

  // One that is not common has a keyed hash, whether its name may leave or not. It is 0 if it has
  // neither a secret nor a name. `thread` has read or written the head.
  Id EndpointOf(const RequestHead& head, Framing framing, bool served, Id thread);

  // A shape has a keyed hash, and is sent only if statements are named.
  Id OperationOf(const Operation& operation);

  // If routes are named it has the name, whose labels are masked as the parts of a path are.
  Id LookupOf(std::span<const std::string> labels);

  // Its name is masked as a path is, and leaves or gets a keyed hash by the same rule.
  Id QueueOf(std::string_view queue, Id thread);

  // Its trace if routes are named, and its Asker if clients are. 0 for neither.
  Id TraceOf(const RequestHead& head);

  // Call it once a second.
  void Tick();

 private:
  struct Definition {
    uint64_t key = 0;  // 0 for none.
    std::string label;
  };

  struct Known {
    Id id = 0;
    Definition definition;
    uint32_t epoch = 0;  // Of the catalog, when it was last defined there.
    bool used = false;   // Since the last ageing.
  };

  // Each has its own limits, so that what a host calls cannot crowd out what it serves.
  struct Table {
    bool HasRoomFor(uint64_t hash) const {
      return known.size() < kMostEndpoints || known.contains(hash);
    }

    Routes routes;
    absl::flat_hash_map<uint64_t, Known> known;  // By the plain hash of the name.
  };

  // `define` gives the Definition of a new one.
  Id IdOf(Known& known, const auto& define);
  Id IdOfPublic(Table& table, std::string_view name);
  Routes::InCode CodeOf(Id thread);
  Definition Define(const statements::Statement& statement);

  Catalog& catalog_;
  std::function<Id()> new_id_;
  bool name_routes_;
  bool name_statements_;
  bool name_clients_;
  statements::Book book_;
  std::string secret_;
  std::string own_secret_ = NewSecret();  // Keys named statements until there is a secret.
  CodeWords code_{Script::kWhole};
  Table served_;
  Table called_;
  Table operations_;
  Table lookups_;
  Table queues_;
  uint32_t ticks_ = 0;
};

}  // namespace stitch::framing
