#include "analysis/join/piece_builder.h"

#include "base/core/hash.h"

namespace stitch::join {
namespace {

// Linear, so that the digests of parts add up to that of their sum.
uint64_t Digest(const Ledger& ledger, Window window) {
  uint64_t digest = 0;
  uint64_t field = 0;
  const auto add = [&](uint64_t value) { digest += value * (Mix(window, ++field) | 1); };
  const auto add_tally = [&](const Tally& tally) {
    add(tally.count);
    add(tally.checksum);
  };
  add_tally(ledger.arrived);
  add_tally(ledger.in_graphs);
  for (const Tally& tally : ledger.unmatched) add_tally(tally);
  for (const uint64_t count : ledger.lost) add(count);
  return digest;
}

}  // namespace

void PieceBuilder::Add(const Request& request, uint64_t fingerprint, std::span<const Nanos> alike) {
  head_.digest += Mix(window_, fingerprint);
  head_.requests += 1 + alike.size();
  head_.ledger.in_graphs += request.events;
  head_.latencies.Add(request, alike);
  if (alike.empty()) {
    summary_.Add(request);
  } else {
    summary_.Count(request, alike);
    summary_.AddBlame(request, Weight::For(request.latency, alike));
  }
  index_.Add(request);
  postings_.Add(request);
}

void PieceBuilder::SetGraphs(Bytes slow, Bytes other) {
  slow_ = std::move(slow);
  other_ = std::move(other);
}

void PieceBuilder::AddOpenHop(PackedHop hop) {
  hop.Decode(open_hop_);
  if (IsQueueNotice(open_hop_)) {
    head_.latencies.AddQueueNotice(open_hop_);
    return postings_.AddNotice(open_hop_);
  }
  // One that has ended since was still open in this window.
  const bool ended_later = open_hop_.outcome != Outcome::kUnknown &&
                           WindowOf(WrappingSum(open_hop_.end, open_hop_.clock_offset)) > window_;
  if (ended_later || !(open_hop_.flags & kHopSetUp)) summary_.AddOpenHop(window_, open_hop_);
}

void PieceBuilder::Book(PackedHop hop, Unmatched reason) {
  head_.ledger.unmatched[static_cast<size_t>(reason)] += hop.outline().events;
}

Piece PieceBuilder::Finish() {
  head_.latencies.SetCulprits(summary_);
  head_.digest += Digest(head_.ledger, window_);
  return {window_, std::move(head_),       Bytes(summary_.Encode()), slow_,
          other_,  Bytes(index_.Finish()), Bytes(postings_.Finish())};
}

}  // namespace stitch::join
