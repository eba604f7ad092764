#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "lab/fleet/fleet.h"
#include "trace/event/recording.h"
#include "trace/ship/sender.h"

namespace stitch::fleet {
namespace {

constexpr Nanos kLookDelay = 5 * kMillisecond;

struct Flags {
  Options options;
  double seconds = 10;
  double skew_ms = 5;
  double hold_back = 0;
  size_t cut_hosts = 0;
  double cut_from = 0;
  double cut_for = 45;
  double die_every = 0;
  double start = 0;
  bool flat_out = false;
  std::filesystem::path output;
  std::filesystem::path truth;
  ClusterAccess cluster;
};

Nanos FromSeconds(double seconds) { return static_cast<Nanos>(seconds * kSecond); }

Totals Record(const Flags& flags, std::ostream* truth) {
  std::deque<RecordingWriter> files;
  return Simulate(flags.options, truth, [&](const std::vector<std::string>& batches, Nanos) {
    for (size_t i = 0; i < batches.size(); ++i) {
      if (i == files.size())
        files.emplace_back(flags.output / (ReadBatchHeader(batches[i]).host + ".stitch"));
      if (!batches[i].empty()) files[i].Append(batches[i]);
    }
  });
}

// Hosts are in order of tier, so these are spread over all three.
bool IsCutOff(const Flags& flags, size_t host, Nanos elapsed) {
  const size_t hosts = flags.options.hosts;
  const Nanos since = elapsed - FromSeconds(flags.cut_from);
  return since >= 0 && since < FromSeconds(flags.cut_for) &&
         (host + 1) * flags.cut_hosts / hosts != host * flags.cut_hosts / hosts;
}

// Its collector has stopped for good, with no last batch. The host still serves.
bool IsDead(const Flags& flags, size_t host, Nanos elapsed) {
  constexpr size_t kStride = 7919;
  const Nanos deaths = flags.die_every > 0 ? elapsed / FromSeconds(flags.die_every) : 0;
  return std::cmp_less((host * kStride + flags.options.seed) % flags.options.hosts, deaths);
}

Totals Stream(const Flags& flags, std::ostream* truth, nlohmann::json& report) {
  // Room for the seconds of a failover, as the collectors' spools would give.
  Sender sender(
      {.cluster = flags.cluster, .memory_bytes = (uint64_t{16} + 8 * flags.options.hosts) << 20});
  constexpr int kCatchUp = 50;
  std::vector<std::deque<std::string>> held(flags.options.hosts);
  uint64_t unsent = 0;
  Nanos behind = 0;
  const Totals totals =
      Simulate(flags.options, truth, [&](std::vector<std::string> batches, Nanos elapsed) {
        if (elapsed == kBatchLength) {
          std::vector<BatchHeader> firsts;
          std::ranges::transform(batches, std::back_inserter(firsts), ReadBatchHeader);
          sender.Enroll(firsts);
        }
        if (!flags.flat_out) {
          const Nanos early = flags.options.start + elapsed - WallClock();
          std::this_thread::sleep_for(std::chrono::nanoseconds(early));
          behind = std::max(behind, -early);
        }
        std::vector<std::string> due;
        for (size_t i = 0; i < batches.size(); ++i) {
          if (IsDead(flags, i, elapsed)) {
            if (!batches[i].empty()) unsent += ReadBatchHeader(batches[i]).events;
            continue;
          }
          held[i].push_back(std::move(batches[i]));
          if (IsCutOff(flags, i, elapsed)) continue;
          const Nanos late = i + 1 == batches.size() ? FromSeconds(flags.hold_back) : 0;
          // Each collector would send its own backlog, with no wait for the others'.
          for (int sent = 0; sent < kCatchUp && std::ssize(held[i]) * kBatchLength > late; ++sent) {
            if (!held[i].front().empty()) due.push_back(std::move(held[i].front()));
            held[i].pop_front();
          }
        }
        sender.Send(std::move(due));
      });
  for (auto& batches : held) {
    for (std::string& batch : batches) {
      if (!batch.empty()) sender.Send(std::move(batch));
    }
  }
  report["unsent"] = unsent;
  if (!sender.Drain(120 * kSecond)) throw Error("the cluster stopped acknowledging batches");
  report["acknowledged"] = sender.counts().acknowledged;
  report["most_behind_ns"] = behind;
  return totals;
}

int Run(Flags& flags) {
  Options& options = flags.options;
  options.duration = FromSeconds(flags.seconds);
  options.skew = FromSeconds(flags.skew_ms / 1000);
  if (flags.start > 0) {
    options.start = FromSeconds(flags.start);
  } else if (flags.output.empty() && !flags.flat_out) {
    // Its steps fall just after the instants at which collectors cut their batches.
    options.start = ((WallClock() + kSecond / 2) / kBatchLength + 1) * kBatchLength + kLookDelay;
  }
  // A recording with the same start has the same batches as the stream.
  options.live = flags.start > 0 || (flags.output.empty() && !flags.flat_out);
  const std::filesystem::path folder = flags.truth.empty() ? flags.output : flags.truth;
  std::ofstream file;
  if (!flags.output.empty()) std::filesystem::create_directories(flags.output);
  if (!folder.empty()) {
    std::filesystem::create_directories(folder);
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(folder / (options.prefix + "fleet.truth.jsonl"));
  }
  std::ostream* truth = folder.empty() ? nullptr : &file;
  nlohmann::json report = nlohmann::json::object();
  const Totals totals = flags.output.empty() ? Stream(flags, truth, report) : Record(flags, truth);
  report.update({{"start_ns", options.start},
                 {"requests", totals.requests},
                 {"hops", totals.hops},
                 {"events", totals.events},
                 {"plain_events", totals.events - totals.frames},
                 {"bytes", totals.bytes}});
  fmt::print("{}\n", report.dump());
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  Options& options = flags->options;
  options.threads = static_cast<int>(std::thread::hardware_concurrency());
  const std::map<std::string, Shape> shapes{
      {"fleet", Shape::kFleet}, {"lean", Shape::kLean}, {"real", Shape::kReal}};
  const std::map<std::string, Incident> incidents{{"none", Incident::kNone},
                                                  {"lock", Incident::kLock},
                                                  {"disk", Incident::kDisk},
                                                  {"stall", Incident::kStall}};
  command.add_option("--hosts", options.hosts, "Hosts, over three tiers")
      ->check(CLI::Range(3, 1000));
  command.add_option("--seconds", flags->seconds, "How long requests arrive")
      ->check(CLI::Range(0.1, 86400.0));
  command.add_option("--seed", options.seed, "The same seed and flags give the same batches");
  auto* output = command.add_option("--output", flags->output, "Folder for a recording per host");
  auto* cluster = AddClusterFlags(command, flags->cluster)->excludes(output);
  command.add_option("--truth", flags->truth, "Folder for the truth (default: --output)");
  command.add_option("--truth-every", options.truth_every, "Describe one request in so many")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--shape", options.shape,
                  "fleet: 2,250 events a request; lean: 100; real: 200, nearly all markers")
      ->transform(CLI::CheckedTransformer(shapes).description(""));
  command.add_option("--rate", options.events_per_second, "Mean events/s of a host")
      ->check(CLI::Range(100.0, 400000.0));
  command.add_option("--incident", options.incident, "none, lock (default), disk or stall")
      ->transform(CLI::CheckedTransformer(incidents).description(""));
  command.add_option("--incident-from", options.incident_from, "Its start, as a part of the run")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--incident-to", options.incident_to, "Its end")->check(CLI::Range(0.0, 1.0));
  command.add_option("--skew-ms", flags->skew_ms, "How far apart the clocks start")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--start", flags->start, "Unix seconds at which the run starts")
      ->check(CLI::Range(1e9, 4e9));
  command.add_option("--prefix", options.prefix, "Of host names, to run several fleets at once");
  command.add_option("--network", options.network, "Give such fleets addresses of their own")
      ->check(CLI::Range(0, 63));
  command.add_option("--threads", options.threads, "Threads that make batches")
      ->check(CLI::Range(1, 1024));
  command
      .add_option("--hold-back", flags->hold_back, "Send one host's batches so many seconds late")
      ->check(CLI::NonNegativeNumber)
      ->needs(cluster);
  command.add_option("--cut-hosts", flags->cut_hosts, "So many hosts are cut off for a time")
      ->needs(cluster);
  command.add_option("--cut-from", flags->cut_from, "Seconds into the run")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--cut-for", flags->cut_for, "Seconds")->check(CLI::NonNegativeNumber);
  command.add_option("--die-every", flags->die_every, "Seconds between deaths of collectors")
      ->check(CLI::Range(0.1, 1e6))
      ->needs(cluster);
  command.add_flag("--flat-out", flags->flat_out, "Send as fast as possible, dated in the past")
      ->needs(cluster);
  return [flags, output, cluster] {
    if (output->empty() && cluster->empty()) throw UsageError("give --output or --cluster");
    return Run(*flags);
  };
}

const Command kFleet(10, "fleet", "Simulate the collectors of a three-tier fleet", Declare);

}  // namespace
}  // namespace stitch::fleet
