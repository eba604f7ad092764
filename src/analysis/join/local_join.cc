#include "analysis/join/local_join.h"

#include <algorithm>

namespace stitch {

LocalJoin::LocalJoin(size_t partitions, Window lookahead, ForEach for_each, WaitingLimits waiting)
    : for_each_(std::move(for_each)) {
  for (size_t i = 0; i < partitions; ++i) {
    partitions_.emplace_back(i, partitions, lookahead, waiting);
  }
}

void LocalJoin::AddRecords(Window window, std::span<const Bytes> host_windows,
                           std::span<const Bytes> remainders) {
  const size_t count = partitions_.size();
  ++lots_;
  std::vector<std::vector<Bytes>> shares(std::min(count, host_windows.size() + remainders.size()));
  for_each_(shares.size(), [&](size_t group) {
    const auto part = [&](std::span<const Bytes> all) {
      const size_t begin = group * all.size() / shares.size();
      return all.subspan(begin, (group + 1) * all.size() / shares.size() - begin);
    };
    shares[group] = SplitRecords(window, part(host_windows), {static_cast<uint32_t>(group), lots_},
                                 count, part(remainders));
  });
  for (size_t home = 0; home < shares.size(); ++home) {
    for (size_t i = 0; i < count; ++i) {
      if (i != home) bytes_ += shares[home][i].size();
    }
  }
  for_each_(count, [&](size_t i) {
    for (std::vector<Bytes>& group : shares) partitions_[i].AddRecords(window, std::move(group[i]));
  });
}

void LocalJoin::AddResidues(std::span<const Bytes> residues) {
  for (const Bytes& residue : residues) {
    const LotName origin{static_cast<uint32_t>(++lots_ % partitions_.size()), lots_};
    const std::vector<Bytes> shares = SplitResidue(residue, origin, partitions_.size());
    for (size_t i = 0; i < shares.size(); ++i) partitions_[i].AddResidue(shares[i]);
  }
}

std::vector<Piece> LocalJoin::Settle(WindowRange windows, bool everything, Topology* topology,
                                     bool drafts) {
  const size_t count = partitions_.size();
  std::vector<Partition::Outbox> outboxes(count);
  for_each_(count,
            [&](size_t i) { outboxes[i] = partitions_[i].Begin(windows, everything, drafts); });
  std::vector<std::vector<Bytes>> inboxes(count, std::vector<Bytes>(count));
  for (;;) {
    ++rounds_;
    for (size_t from = 0; from < count; ++from) {
      for (size_t to = 0; to < count; ++to) {
        inboxes[to][from] = std::move(outboxes[from].messages[to]);
        bytes_ += inboxes[to][from].size();
      }
    }
    if (std::ranges::none_of(outboxes, &Partition::Outbox::asks)) break;
    for_each_(count, [&](size_t i) { outboxes[i] = partitions_[i].Step(inboxes[i]); });
  }
  std::vector<std::vector<Piece>> finished(count);
  std::vector<std::vector<Topology::Fact>> learned(count);
  for_each_(count, [&](size_t i) {
    if (topology == nullptr) return void(finished[i] = partitions_[i].Finish(inboxes[i]));
    TopologyLearner learner(*topology);
    finished[i] = partitions_[i].Finish(inboxes[i], &learner);
    learned[i] = learner.Finish();
  });
  for (const auto& facts : learned) {
    if (!facts.empty()) topology->Add(facts);
  }
  std::vector<Piece> pieces;
  for (std::vector<Piece>& some : finished) std::ranges::move(some, std::back_inserter(pieces));
  return pieces;
}

std::vector<Bytes> LocalJoin::Residues() const {
  std::vector<Bytes> residues;
  residues.reserve(partitions_.size());
  for (const Partition& partition : partitions_) residues.push_back(partition.Save().residue);
  return residues;
}

uint64_t LocalJoin::Digest() const {
  uint64_t digest = 0;
  for (const Partition& partition : partitions_) digest += partition.Save().digest;
  return digest;
}

bool LocalJoin::idle() const { return std::ranges::all_of(partitions_, &Partition::idle); }

void LocalJoin::InOrder(size_t count, const std::function<void(size_t)>& work) {
  for (size_t i = 0; i < count; ++i) work(i);
}

}  // namespace stitch
