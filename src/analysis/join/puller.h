#pragma once

#include <map>
#include <span>
#include <vector>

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
// callee's own calls on the root's behalf. Each hop has one parent, so pulls never compete, in any
// order. Damaged messages make it throw Error.
class Puller {
 public:
  Puller(size_t index, size_t partitions, const Run& run, Matcher& matcher, LotStore& lots,
         Trails& trails, PieceBuilders& pieces);

  Partition::Outbox Begin();
  Partition::Outbox Step(std::span<const Bytes> inbox);
  // The parcels that hold this partition's requests, by window.
  std::map<Window, std::vector<Parcel>> Finish(std::span<const Bytes> inbox);
  // One for each of those requests.
  std::map<Window, std::vector<RootNote>> TakeNotes() { return std::move(notes_); }

  const Run& run() const { return run_; }
  size_t MemoryBytes() const;

 private:
  void Receive(std::span<const Bytes> inbox);
  void Start(const Root& root);
  void Claim(const HeldHop& held, RootPlace root, Window window, Purpose purpose, int depth);
  void Ask(const Pull& pull);
  void AskForTrails(std::string_view ranges, RootPlace root, Window window, uint8_t depth);
  void Send(const Fetch& fetch, uint32_t home);
  void GroupByWindow(std::vector<Pull>& pulls) const;
  void Serve(std::span<const Pull> pulls);
  bool ClaimChildren(const Pull& pull, CallId call);
  Partition::Outbox EndRound();

  const uint32_t index_;
  const Run run_;
  Matcher& matcher_;
  LotStore& lots_;
  Trails& trails_;
  PieceBuilders& pieces_;
  Buckets<Matcher::Child> children_;
  bool many_wait_ = false;
  std::map<Window, std::vector<RootNote>> notes_;
  Mail mail_;
  std::vector<MessageWriter> outbox_;
  WireWriter parcels_;  // For one partition at a time, so that it stays in the cache.
};

}  // namespace stitch::join
