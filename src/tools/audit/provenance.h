// Finds out which events a tally stands for.
//
// The slicer keeps only a count and a sum of checksums for each set of events, which is what makes
// it fast. This watches those sums being made, and takes them apart again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "analysis/graph/ledger.h"
#include "trace/event/batch.h"

namespace stitch {

// Watches the tallies of this thread for as long as it lives.
class Provenance : TallyWatcher {
 public:
  static constexpr int32_t kNoOwner = -1;
  static constexpr int32_t kTwoOwners = -2;

  Provenance() { current = this; }
  ~Provenance() override { current = nullptr; }
  Provenance(const Provenance&) = delete;

  // Lists the events of the next batch that the slicer is given.
  void AddBatch(std::string_view bytes);

  // For each event listed, the index in `owners` of the tally that holds it.
  std::vector<int32_t> Resolve(std::span<const Tally> owners) const;

 private:
  struct Listed {
    uint64_t checksum = 0;
    Id thread = 0;
  };
  struct ListedBatch {
    size_t begin = 0;
    size_t end = 0;
    uint64_t checksum = 0;
  };
  using Leaves = absl::flat_hash_map<uint64_t, int32_t>;

  void Added(uint64_t first, uint64_t second) override;
  void Subtracted(uint64_t whole, uint64_t part) override;
  Leaves LeavesOf(std::span<const Tally> owners) const;
  void FindRuns(const Leaves& leaves, bool backward, std::vector<int32_t>& found) const;

  absl::flat_hash_map<uint64_t, std::pair<uint64_t, uint64_t>> sums_;
  std::vector<Listed> events_;
  std::vector<ListedBatch> batches_;
};

}  // namespace stitch
