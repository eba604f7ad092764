#include "tools/audit/provenance.h"

#include "base/core/error.h"

namespace stitch {
namespace {

struct Numbered {
  Id thread = 0;
  uint32_t place = 0;  // Its serial number, less the batch's first.
};

std::vector<Numbered> InSerialOrder(const MarkedBatch& batch) {
  std::vector<Numbered> events;
  const auto add = [&](Id thread, uint32_t count) {
    for (; count > 0; --count) events.push_back({thread, static_cast<uint32_t>(events.size())});
  };
  for (size_t i = 0; i < batch.runs.size(); ++i) {
    const Event& marker = batch.markers.events[i];
    add(marker.thread, batch.runs[i].events() + (marker.type == Type::kGap ? 0 : 1));
  }
  for (const MarkedBatch::Tail& tail : batch.tails) add(tail.thread, tail.run.events());
  return events;
}

// In the order of time, as far as the batch is well formed.
std::vector<Numbered> ListEvents(std::string_view bytes, uint32_t count) {
  std::vector<Numbered> events;
  Batch whole;
  try {
    MarkedBatch marked;
    DecodeBatch(bytes, marked);
    events = InSerialOrder(marked);
    DecodeBatch(bytes, whole);
  } catch (const Error&) {
    for (uint32_t place = events.size(); place < count; ++place) events.push_back({0, place});
    return events;
  }
  absl::flat_hash_map<Id, std::vector<Numbered>> latest_first;
  for (; !events.empty(); events.pop_back())
    latest_first[events.back().thread].push_back(events.back());
  for (const Event& event : whole.events) {
    if (event.type == Type::kGap) continue;
    std::vector<Numbered>& own = latest_first[event.thread];
    events.push_back(own.back());
    own.pop_back();
  }
  return events;
}

}  // namespace

void Provenance::Added(uint64_t first, uint64_t second) {
  if (first != 0 && second != 0) sums_.try_emplace(first + second, first, second);
}

void Provenance::Subtracted(uint64_t whole, uint64_t part) {
  if (part == 0) return;
  // `whole` grew from `part` by additions, whose terms make up the difference.
  uint64_t difference = 0;
  for (auto sum = sums_.find(whole); whole != part && sum != sums_.end(); sum = sums_.find(whole)) {
    const auto [before, term] = sum->second;
    Added(term, difference);
    difference += term;
    whole = before;
  }
  // The rest is from before the watch began.
  Added(whole - part, difference);
}

void Provenance::AddBatch(std::string_view bytes) {
  const BatchHeader header = ReadBatchHeader(bytes);
  batches_.push_back({events_.size(), events_.size() + header.events,
                      RangeChecksum(header.stream, header.first_event, header.events)});
  for (const auto [thread, place] : ListEvents(bytes, header.events)) {
    events_.push_back({EventChecksum(header.stream, header.first_event + place), thread});
  }
}

Provenance::Leaves Provenance::LeavesOf(std::span<const Tally> owners) const {
  Leaves leaves;
  std::vector<uint64_t> rest;
  for (int32_t owner = 0; owner < std::ssize(owners); ++owner) {
    for (rest = {owners[owner].checksum}; !rest.empty();) {
      const uint64_t checksum = rest.back();
      rest.pop_back();
      if (const auto sum = sums_.find(checksum); sum != sums_.end()) {
        rest.insert(rest.end(), {sum->second.first, sum->second.second});
      } else if (const auto [leaf, added] = leaves.emplace(checksum, owner); !added) {
        leaf->second = kTwoOwners;
      }
    }
  }
  return leaves;
}

std::vector<int32_t> Provenance::Resolve(std::span<const Tally> owners) const {
  // What the slicer sums up unwatched is a whole batch, or events of one thread in a row.
  const Leaves leaves = LeavesOf(owners);
  std::vector<int32_t> found(events_.size(), kNoOwner);
  for (const ListedBatch& batch : batches_) {
    if (const auto leaf = leaves.find(batch.checksum); leaf != leaves.end()) {
      std::fill(found.begin() + batch.begin, found.begin() + batch.end, leaf->second);
    }
  }
  // A run is found from a known event next to it, which may be on either side.
  FindRuns(leaves, false, found);
  FindRuns(leaves, true, found);
  return found;
}

void Provenance::FindRuns(const Leaves& leaves, bool backward, std::vector<int32_t>& found) const {
  struct Run {
    uint64_t checksum = 0;
    std::vector<size_t> events;
  };
  absl::flat_hash_map<Id, Run> runs;
  for (size_t step = 0; step < events_.size(); ++step) {
    const size_t i = backward ? events_.size() - 1 - step : step;
    Run& run = runs[events_[i].thread];
    if (found[i] == kNoOwner) {
      run.checksum += events_[i].checksum;
      run.events.push_back(i);
      if (const auto whole = leaves.find(run.checksum); whole != leaves.end()) {
        for (const size_t event : run.events) found[event] = whole->second;
      } else if (const auto alone = leaves.find(events_[i].checksum); alone != leaves.end()) {
        found[i] = alone->second;
      }
    }
    if (found[i] == kNoOwner) continue;
    run.checksum = 0;
    run.events.clear();
  }
}

}  // namespace stitch
