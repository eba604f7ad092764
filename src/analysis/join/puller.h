#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/join/claimer.h"
#include "analysis/join/lot_store.h"
#include "analysis/join/matcher.h"
#include "analysis/join/message.h"
#include "analysis/join/partition.h"
#include "analysis/join/trails.h"
#include "base/core/bytes.h"

namespace stitch::join {

// One partition's part in the rounds of one run.
//
// Whoever matched a callee has its home send it to the root's partition and, at once, pulls the
// callee's own calls on the root's behalf. Damaged messages make it throw Error.
class Puller {
 public:
  Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher, LotStore& lots,
         Trails& trails, PieceBuilders& pieces);

  Partition::Outbox Begin();
  Partition::Outbox Step(std::span<const Bytes> inbox);
  // The parcels that hold this partition's requests, by window.
  std::map<Window, std::vector<Parcel>> Finish(std::span<const Bytes> inbox);
  // One for each of those requests.
  std::map<Window, std::vector<RootNote>> TakeNotes() { return claimer_.TakeNotes(); }

  const Run& run() const { return run_; }
  size_t MemoryBytes() const;

 private:
  void Receive(std::span<const Bytes> inbox);
  Partition::Outbox EndRound();

  friend Claimer<Puller>;
  static std::string_view RangesOf(const HopKey& key) { return key.calls; }
  static void Prefetch(const HopKey& key) { __builtin_prefetch(key.calls.data()); }
  void Ask(const Pull& pull);
  void Take(const HeldHop& held, RootPlace root, Window window, Purpose purpose);
  std::string_view TakeTrail(const Pull& pull);

  const uint32_t index_;
  const Run run_;
  Matcher& matcher_;
  LotStore& lots_;
  Trails& trails_;
  PieceBuilders& pieces_;
  Claimer<Puller> claimer_{*this, index_, run_, matcher_};
  Mail mail_;
  std::vector<MessageWriter> outbox_;
  WireWriter parcels_;  // For one partition at a time, so that it stays in the cache.
};

}  // namespace stitch::join
