#include "lab/sim/workload.h"

#include <mutex>

#include "analysis/skeleton/local_join.h"
#include "analysis/slice/slicer.h"
#include "base/sim/world.h"

namespace stitch::trials {
namespace {

constexpr uint64_t kVariants = 8;

fleet::Options OptionsOf(uint64_t variant, Nanos duration) {
  const bool deep = variant % 4 == 3;
  return {.hosts = 4 + static_cast<int>(variant % 3),
          .duration = duration,
          .seed = variant + 1,
          .shape = deep ? fleet::Shape::kFleet : fleet::Shape::kLean,
          .events_per_second = deep ? 1500.0 : 300.0,
          .incident = variant % 2 == 0 ? fleet::Incident::kStall : fleet::Incident::kLock,
          .incident_from = 0.2,
          .start = sim::kEpoch + 5 * kSecond,
          // Hops of one request then fall in different windows, and seals leave a residue.
          .skew = variant == 0 ? 5 * kMillisecond : kSkewWindows * kWindowLength * 9 / 10};
}

void StitchDirectly(Workload& workload) {
  const Window first = WindowOf(workload.start);
  Window end = first;
  LocalJoin join(1, kSkewWindows);
  for (const auto& batches : workload.hosts) {
    Slicer slicer(WindowOf(batches[0].header.begin + batches[0].header.clock_offset));
    std::vector<SlicedWindow> sliced;
    for (const QueuedBatch& batch : batches) slicer.Push(batch.bytes.view(), sliced);
    for (const SlicedWindow& one : sliced) join.AddRecords(one.window, {&one.records, 1});
    end = std::max(end, slicer.next_window());
  }
  for (const Piece& piece : join.Settle({first, end}, true)) {
    workload.reference[piece.window] += piece.head;
    for (const Bytes& graphs : {piece.slow_graphs, piece.other_graphs}) {
      if (!graphs.empty()) workload.graphs.push_back(graphs);
    }
  }
}

// A host's address ends in its number, and its tier's is the third last byte. Clients' is 200.
std::string Wandered(std::string_view encoded, const fleet::Options& options) {
  Batch batch;
  DecodeBatch(encoded, batch);
  const Nanos passed = batch.header.begin + batch.header.clock_offset - options.start;
  for (ObjectInfo& object : batch.objects) {
    for (auto* address : {&object.local.address, &object.remote.address}) {
      const uint8_t tier = (*address)[13];
      const Nanos moves_at = Mix(options.seed, tier << 8 | address->back()) % options.duration;
      if (object.kind == ObjectKind::kTcp && tier != 200 && passed > moves_at) (*address)[14] = 99;
    }
  }
  return EncodeBatch(batch);
}

std::string Stepped(std::string_view encoded, const fleet::Options& options, Nanos step) {
  BatchHeader header = ReadBatchHeader(encoded);
  const Nanos due = options.duration / 3 + HashBytes(header.host, step) % (300 * kMillisecond);
  const bool stepped = header.begin + header.clock_offset - options.start >= due;
  header.epoch = stepped ? 2 : 1;
  header.clock_offset += stepped ? step : 0;
  return ReplaceBatchHeader(encoded, header);
}

Workload Make(const fleet::Options& options, bool wanders, Nanos step) {
  Workload workload{.hosts = std::vector<std::vector<QueuedBatch>>(options.hosts - wanders),
                    .start = INT64_MAX};
  fleet::Simulate(options, nullptr, [&](std::vector<std::string> batches, Nanos) {
    for (size_t host = 0; host < workload.hosts.size(); ++host) {
      if (wanders) batches[host] = Wandered(batches[host], options);
      if (step != 0) batches[host] = Stepped(batches[host], options, step);
      const BatchHeader header = ReadBatchHeader(batches[host]);
      for (uint64_t i = 0; i < header.events; ++i) {
        workload.events += {1, EventChecksum(header.stream, header.first_event + i)};
      }
      workload.start = std::min(workload.start, header.begin + header.clock_offset);
      workload.end = std::max(workload.end, header.progress + header.clock_offset);
      workload.hosts[host].push_back({header, Bytes(std::move(batches[host]))});
    }
  });
  StitchDirectly(workload);
  return workload;
}

const Workload& MadeOnce(const fleet::Options& options, bool wanders = false, Nanos step = 0) {
  static std::mutex mutex;
  static std::map<std::tuple<uint64_t, int, Nanos, bool, Nanos>, Workload> made;
  const std::lock_guard lock(mutex);
  const auto [at, added] =
      made.try_emplace({options.seed, options.hosts, options.duration, wanders, step});
  if (added) at->second = Make(options, wanders, step);
  return at->second;
}

}  // namespace

HopId IdOf(const Hop& hop) {
  return {std::string(hop.host), hop.start + hop.clock_offset, hop.end - hop.start,
          hop.link.connection, hop.events.count};
}

void AddHopsOf(const Bytes& graphs, std::multiset<HopId>& hops) {
  ForEachRequest(graphs.view(), [&](const Request& request) {
    for (const Node& node : OwnNodes(request)) {
      if (!node.open) hops.insert(IdOf(node.hop));
    }
  });
}

const Workload& WorkloadOf(uint64_t variant, Nanos duration) {
  return MadeOnce(OptionsOf(variant % kVariants, duration));
}

const Workload& WanderingWorkloadOf(uint64_t variant, Nanos duration) {
  fleet::Options options = OptionsOf(variant % kVariants, duration);
  options.hosts += 3;
  return MadeOnce(options, true);
}

const Workload& SteppingWorkloadOf(Nanos step, Nanos duration) {
  fleet::Options options = OptionsOf(0, duration);
  options.events_per_second *= 10;
  return MadeOnce(options, false, step);
}

const Workload& FleetOf(int hosts, Nanos duration) {
  return MadeOnce({.hosts = hosts,
                   .duration = duration,
                   .seed = kVariants + 1,
                   .shape = fleet::Shape::kReal,
                   .events_per_second = 3000,
                   .incident = fleet::Incident::kNone,
                   .start = sim::kEpoch + 5 * kSecond});
}

}  // namespace stitch::trials
