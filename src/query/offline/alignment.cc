// A write that ends at some byte of a connection, and the arrival of that byte at the other end,
// are nearly one instant on two clocks. The median over such pairs relates two recordings.
#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <optional>

#include "analysis/graph/fields.h"
#include "base/core/error.h"
#include "base/core/log.h"
#include "query/offline/inputs.h"
#include "query/offline/workers.h"
#include "trace/event/endpoint.h"
#include "trace/event/recording.h"
#include "trace/event/window.h"

namespace stitch {
namespace {

constexpr size_t kFirstBatches = 3;
constexpr size_t kMaxAnchors = 4096;
constexpr size_t kMaxSockets = 1 << 16;
// Well within the join's skew bound, which must also cover drift and hops that are filed late.
constexpr Nanos kTolerance = 200 * kMillisecond;
static_assert(2 * kTolerance < kSkewWindows * kWindowLength);
// A smaller difference may be the network's delay, and harms nothing.
constexpr Nanos kLeastMove = kTolerance / 4;

// What equal anchors in two recordings show.
enum class Shows : uint8_t {
  kInstant,
  kPerhapsAnInstant,  // A later connection may have the same key.
  kOneClock,          // A Unix socket: one machine, but each recorder counts positions by itself.
};

struct Anchor {
  Nanos time = 0;  // Cluster time.
  Shows shows = Shows::kInstant;
  Nanos uptime = 0;
};

Shows WhatItShows(const ObjectInfo& socket) {
  if (socket.kind == ObjectKind::kUnix) return Shows::kOneClock;
  return IsKeyByAddresses(socket.key) ? Shows::kPerhapsAnInstant : Shows::kInstant;
}

// Reads a recording from its start, and keeps the anchors with the lowest hashes. Both ends of a
// connection thus keep the same ones.
class Sampler {
 public:
  explicit Sampler(const std::filesystem::path& path) : reader_(path) {}

  void Read(size_t batches) {
    MarkedBatch batch;
    for (; batches > 0 && !ended(); --batches) {
      const Bytes bytes = *reader_.Next();
      try {
        DecodeBatch(bytes.view(), batch);
      } catch (const Error&) {
        continue;  // The slicer counts it as malformed.
      }
      Sample(batch.markers);
    }
  }

  bool ended() const { return reader_.header().last; }
  const std::string& host() const { return reader_.header().host; }
  // Whether, by their own clocks, the parts that have been read were recorded at one time.
  bool Overlaps(const Sampler& other) const { return begin_ <= other.end_ && other.begin_ <= end_; }
  // By hash. The lowest bit of a hash tells an arrival from its write.
  const absl::btree_map<uint64_t, Anchor>& anchors() const { return anchors_; }
  const absl::flat_hash_map<Id, ObjectInfo>& sockets() const { return sockets_; }

 private:
  void Sample(const Batch& batch) {
    begin_ = std::min(begin_, WrappingSum(batch.header.begin, batch.header.clock_offset));
    end_ = WrappingSum(batch.header.progress, batch.header.clock_offset);
    if (sockets_.size() > kMaxSockets) {
      sockets_.clear();
      read_.clear();
    }
    for (const ObjectInfo& object : batch.objects) {
      const bool socket = object.kind == ObjectKind::kTcp || object.kind == ObjectKind::kUnix;
      if (socket && object.key != 0) sockets_[object.id] = object;
    }
    for (const Event& event : batch.events) {
      const bool arrival = event.type == Type::kArrive;
      const bool write = event.type == Type::kExit && event.op == Op::kWrite && event.value > 0;
      if (event.type == Type::kExit && event.op == Op::kRead && event.value > 0 &&
          sockets_.contains(event.object)) {
        read_[event.object] = event.position + event.value;
      }
      // A close arrives at the end of bytes that may have come before the accept, unrecorded.
      if (const auto read = read_.find(event.object);
          arrival && read != read_.end() && read->second == event.position) {
        continue;
      }
      const auto socket = arrival || write ? sockets_.find(event.object) : sockets_.end();
      if (socket == sockets_.end()) continue;
      const uint32_t end = event.position + (write ? event.value : 0);
      const uint64_t from_server = socket->second.accepted == write;
      const uint64_t hash = Mix(socket->second.key, from_server << 32 | end) << 1 | arrival;
      if (anchors_.size() == kMaxAnchors && hash > anchors_.rbegin()->first) continue;
      anchors_.emplace(hash, Anchor{WrappingSum(event.time, batch.header.clock_offset),
                                    WhatItShows(socket->second), event.time});
      if (anchors_.size() > kMaxAnchors) anchors_.erase(std::prev(anchors_.end()));
    }
  }

  RecordingReader reader_;
  Nanos begin_ = INT64_MAX, end_ = INT64_MIN;
  absl::flat_hash_map<Id, ObjectInfo> sockets_;
  absl::flat_hash_map<Id, uint32_t> read_;  // How far each of them has been read.
  absl::btree_map<uint64_t, Anchor> anchors_;
};

Nanos Median(std::vector<Nanos> values) {
  const auto middle = values.begin() + (values.size() - 1) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

// How far ahead a peer seems to be. The network's delay adds to it one way, and takes from it the
// other.
struct Samples {
  std::array<std::vector<Nanos>, 2> by_direction;
  bool certain = false;  // That the two were peers.

  Nanos Estimate() const {
    const auto& [there, back] = by_direction;
    return std::midpoint(Median(there.empty() ? back : there), Median(back.empty() ? there : back));
  }
  // Whether most agree, as those of two clocks do. Ports that merely came round again do not.
  bool Agree() const {
    size_t near = 0;
    for (const std::vector<Nanos>& samples : by_direction) {
      const Nanos median = samples.empty() ? 0 : Median(samples);
      near += std::ranges::count_if(samples, [&](Nanos sample) {
        return std::abs(static_cast<double>(WrappingDifference(sample, median))) <= kLeastMove;
      });
    }
    return 2 * near > by_direction[0].size() + by_direction[1].size();
  }
};
// For each recording, its peers.
using Peers = std::vector<std::map<size_t, Samples>>;

// A port that comes round again makes a recording seem a peer of a host's earlier and later
// recordings too. Its peers are the nearest of those that it overlaps, if their samples agree.
void DropOtherOccasions(const std::deque<Sampler>& samplers, Peers& peers) {
  std::vector<std::pair<size_t, size_t>> dropped;
  for (size_t index = 0; index < peers.size(); ++index) {
    std::map<std::string_view, double> nearest = {{samplers[index].host(), 0}};
    const auto distance = [](const Samples& samples) {
      return std::abs(static_cast<double>(samples.Estimate()));
    };
    for (const auto& [peer, samples] : peers[index]) {
      double& least = nearest.try_emplace(samplers[peer].host(), distance(samples)).first->second;
      least = std::min(least, distance(samples));
    }
    for (const auto& [peer, samples] : peers[index]) {
      if (!samples.certain && (!samplers[index].Overlaps(samplers[peer]) || !samples.Agree() ||
                               distance(samples) > nearest.at(samplers[peer].host()) + kTolerance))
        dropped.emplace_back(index, peer);
    }
  }
  for (const auto& [one, other] : dropped) {
    peers[one].erase(other);
    peers[other].erase(one);
  }
}

Peers FindPeers(const std::deque<Sampler>& samplers) {
  Peers peers(samplers.size());
  absl::flat_hash_map<uint64_t, std::vector<std::pair<size_t, Nanos>>> seen;
  for (size_t index = 0; index < samplers.size(); ++index) {
    for (const auto& [hash, anchor] : samplers[index].anchors()) {
      seen[hash].emplace_back(index, anchor.time);
      const auto others = seen.find(hash ^ 1);
      if (others == seen.end()) continue;
      for (const auto& [peer, peer_time] : others->second) {
        if (peer == index) continue;
        const Nanos ahead =
            anchor.shows == Shows::kOneClock ? 0 : WrappingDifference(peer_time, anchor.time);
        Samples& ours = peers[index][peer];
        Samples& theirs = peers[peer][index];
        ours.by_direction[hash & 1].push_back(ahead);
        theirs.by_direction[hash & 1 ? 0 : 1].push_back(WrappingDifference(0, ahead));
        theirs.certain = ours.certain |= anchor.shows != Shows::kPerhapsAnInstant;
      }
    }
  }
  DropOtherOccasions(samplers, peers);
  return peers;
}

// Two recordings that have the same write have traced the same process, whatever hosts they name.
void RefuseDoubles(const std::deque<Sampler>& samplers,
                   const std::vector<std::filesystem::path>& recordings) {
  absl::flat_hash_map<uint64_t, std::pair<size_t, Anchor>> writes;
  for (size_t index = 0; index < samplers.size(); ++index) {
    for (const auto& [hash, anchor] : samplers[index].anchors()) {
      if ((hash & 1) != 0) continue;
      const auto [other, first] = writes.try_emplace(hash, index, anchor).first->second;
      const auto within = [](Nanos one, Nanos another, Nanos most) {
        return std::abs(static_cast<double>(WrappingDifference(one, another))) <= most;
      };
      // Only a key of sequence numbers is unique. Others need the same instant on one machine.
      if (other == index || !within(first.time, anchor.time, kTolerance) ||
          (anchor.shows != Shows::kInstant && !within(first.uptime, anchor.uptime, kMillisecond)))
        continue;
      throw Error(
          "{} and {} recorded the same process of {:?} at the same time, so its requests "
          "would count twice; give only one of them",
          recordings[other].string(), recordings[index].string(), samplers[index].host());
    }
  }
}

// How far ahead of `first` each recording is that it is connected with.
std::map<size_t, Nanos> GroupOf(size_t first, const Peers& peers) {
  std::map<size_t, Nanos> ahead = {{first, 0}};
  for (std::deque<size_t> queue = {first}; !queue.empty(); queue.pop_front()) {
    for (const auto& [peer, samples] : peers[queue.front()]) {
      if (ahead.contains(peer)) continue;
      ahead[peer] = WrappingSum(ahead.at(queue.front()), samples.Estimate());
      queue.push_back(peer);
    }
  }
  return ahead;
}

void Align(const std::map<size_t, Nanos>& group, std::vector<std::optional<Nanos>>& moves) {
  std::vector<Nanos> offsets;
  offsets.reserve(group.size());
  for (const auto& [index, ahead] : group) offsets.push_back(ahead);
  const auto [least, most] = std::ranges::minmax(offsets);
  const bool apart = static_cast<uint64_t>(WrappingDifference(most, least)) > kTolerance;
  const Nanos majority = Median(offsets);
  for (const auto& [index, ahead] : group) {
    const Nanos move = WrappingDifference(majority, ahead) / kMillisecond * kMillisecond;
    moves[index] = apart && std::abs(move) >= kLeastMove ? move : 0;
  }
}

// Two recordings have the ends of one connection by its addresses, and none by its key. Those may
// be of two connections with one port, so no other from that address to that server may have met.
void WarnOfFirewalls(const std::deque<Sampler>& samplers) {
  absl::flat_hash_map<uint64_t, uint8_t> ends;
  for (const Sampler& sampler : samplers) {
    for (const auto& [id, socket] : sampler.sockets()) ends[socket.key] |= 1 << socket.accepted;
  }
  const auto route_of = [](ObjectInfo socket) {
    (socket.accepted ? socket.remote : socket.local).port = 0;
    return KeyByAddresses(socket);
  };
  absl::flat_hash_set<uint64_t> met;
  for (const Sampler& sampler : samplers) {
    for (const auto& [id, socket] : sampler.sockets()) {
      if (ends[socket.key] == 3) met.insert(route_of(socket));
    }
  }
  absl::flat_hash_map<uint64_t, uint8_t> lone_ends;
  for (const Sampler& sampler : samplers) {
    for (const auto& [id, socket] : sampler.sockets()) {
      if (socket.kind != ObjectKind::kTcp || met.contains(route_of(socket)) ||
          socket.local.address == socket.remote.address)
        continue;
      uint8_t& seen = lone_ends[KeyByAddresses(socket)];
      seen |= 1 << socket.accepted;
      if (seen != 3) continue;
      return Log(
          "something between {} and {} rewrites TCP sequence numbers, so their requests are not "
          "joined; record both with --behind-firewall",
          EndpointText(socket.local), EndpointText(socket.remote));
    }
  }
}

}  // namespace

std::vector<Nanos> AlignRecordings(const std::vector<std::filesystem::path>& recordings) {
  std::deque<Sampler> samplers(recordings.begin(), recordings.end());
  // Most sets of recordings are connected within their first batches.
  Peers peers = FindPeers(samplers);
  for (size_t batches = kFirstBatches; !samplers.empty(); batches *= 2) {
    if (GroupOf(0, peers).size() == samplers.size()) break;
    if (std::ranges::all_of(samplers, &Sampler::ended)) break;
    offline::InParallel(samplers.size(), [&](size_t index) { samplers[index].Read(batches); });
    peers = FindPeers(samplers);
  }
  RefuseDoubles(samplers, recordings);
  WarnOfFirewalls(samplers);

  std::vector<std::optional<Nanos>> moves(samplers.size());
  std::vector<Nanos> result;
  for (size_t index = 0; index < samplers.size(); ++index) {
    if (!moves[index]) Align(GroupOf(index, peers), moves);
    const Nanos move = result.emplace_back(*moves[index]);
    if (move == 0) continue;
    Log("{}: its clock is {:.3f} s {} its peers'; its times are moved to match",
        recordings[index].string(), std::abs(move) / 1e9, move > 0 ? "behind" : "ahead of");
  }
  return result;
}

}  // namespace stitch
