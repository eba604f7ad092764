// What the linkers of one run send each other: docs/formats/join.md. The readers throw Error.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <vector>

#include "analysis/join/pull.h"
#include "analysis/join/residue.h"
#include "analysis/join/run.h"
#include "analysis/skeleton/held.h"

namespace stitch::linking {

// Which of the connections a linker has.
struct Seat {
  uint32_t index = 0;
  uint32_t linkers = 1;
};

struct Outbox {
  std::vector<Bytes> letters;  // For each linker. Most may be empty, and its own is.
  bool asks = false;           // It has pulls, whose readers may have more.
};

// Gives an excerpt of a lot from before the run, as Stock::Excerpt does.
using Lender = std::function<Bytes(LotId, std::span<const uint32_t> ids)>;

// What only one linker has found, and all must know.
struct News {
  std::vector<join::SeenServer> aliases;
  std::vector<join::Sighting> sightings;
};

class PullWriter {
 public:
  explicit PullWriter(const join::Run& run) : first_(run.windows.begin) {}

  void Add(const join::Pull& pull);
  bool empty() const { return pulls_.size() == 0; }
  // The writer can be used again.
  Bytes Finish(const News& news);

 private:
  Window first_;
  WireWriter pulls_;
  join::Pull::Context context_;
};

// Appends to `pulls`.
News ReadPulls(std::string_view letter, const join::Run& run, size_t linkers,
               std::vector<join::Pull>& pulls);

// A hop or trail that another linker has found for a request.
struct ForeignMember {
  Window window = 0;  // The request's.
  const LotId* lot = nullptr;
  uint32_t id = 0;
  uint32_t bytes = 0;
  uint32_t request = 0;
  join::Role role = join::Role::kCallee;
  Tally events;  // If it is a closed hop.
};

class MemberWriter {
 public:
  explicit MemberWriter(const join::Run& run) : first_(run.windows.begin) {}

  void Add(Window window, Held hop, uint32_t request, join::Role role);
  // Once. `sender` is this linker's index.
  Bytes Finish(uint32_t sender, const Lender& lend);

 private:
  struct Named {
    LotId lot;
    std::vector<uint32_t> lent;
  };

  Window first_;
  WireWriter members_;
  absl::flat_hash_map<const LotId*, uint32_t> numbers_;
  std::vector<Named> lots_;
};

// It adds the lots that the members name to `lots`, and the whole hops to `borrowed`.
void ReadMembers(const Bytes& letter, const join::Run& run, std::deque<LotId>& lots,
                 Excerpts& borrowed, absl::FunctionRef<void(const ForeignMember&)> visit);

}  // namespace stitch::linking
