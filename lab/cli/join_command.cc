// Times the join alone, on records that were sliced beforehand.
#include <map>
#include <nlohmann/json.hpp>

#include "analysis/graph/host_window.h"
#include "analysis/graph/packed_hop.h"
#include "analysis/join/local_join.h"
#include "analysis/join/remainder.h"
#include "base/core/error.h"
#include "base/program/program.h"
#include "lab/cli/sliced.h"
#include "query/offline/inputs.h"

namespace stitch {
namespace {

struct Flags {
  std::vector<std::string> paths;
  size_t partitions = 8;
  bool drafts = false;
  int repeats = 5;
  bool late = false;
};

using Records = std::map<Window, std::vector<Bytes>>;

Records Slice(const std::vector<std::string>& paths) {
  Records records;
  for (const auto& [lot, bytes] : SliceRecordings(paths)) records[lot.window].push_back(bytes);
  return records;
}

struct Cost {
  double cpu_ns = 0;
  double rounds = 0;
  double moved_bytes = 0;
  double stored_bytes = 0;
  double residue_bytes = 0;
  PieceHead head;
};

// One window at a time on one thread, with a residue after each, as a cluster that keeps up does.
Cost Join(const Records& records, const Flags& flags) {
  Cost cost;
  const double before = CpuNanos();
  LocalJoin join(flags.partitions, kSkewWindows);
  const Window last = records.rbegin()->first;
  auto next = records.begin();
  for (Window window = next->first; window <= last; ++window) {
    for (; next != records.end() && next->first <= window + kSkewWindows; ++next) {
      join.AddRecords(next->first, next->second);
    }
    for (const Piece& piece :
         join.Settle({window, window + 1}, window == last, nullptr, flags.drafts)) {
      cost.head += piece.head;
      cost.stored_bytes +=
          piece.summary.size() + piece.slow_graphs.size() + piece.other_graphs.size();
    }
    for (const Bytes& residue : join.Residues()) cost.residue_bytes += residue.size();
  }
  cost.cpu_ns = CpuNanos() - before;
  cost.rounds = static_cast<double>(join.rounds()) / (last + 1 - records.begin()->first);
  cost.moved_bytes = join.bytes();
  return cost;
}

// Joins without `late` and then with it, as a cluster does that knows who calls whom.
nlohmann::ordered_json JoinLate(const Records& punctual, const Records& late, const Flags& flags) {
  Records all = punctual;
  for (const auto& [window, some] : late) std::ranges::copy(some, std::back_inserter(all[window]));
  if (all.empty()) return {};
  const WindowRange windows{all.begin()->first, all.rbegin()->first + 1};
  Topology topology;
  Records remainders;
  const auto join = [&](const Records& records, bool drafts) {
    LocalJoin pass(flags.partitions, kSkewWindows);
    for (const auto& [window, ignored] : all) {
      const auto own = records.find(window);
      pass.AddRecords(window, own == records.end() ? std::vector<Bytes>() : own->second,
                      remainders[window]);
    }
    return pass.Settle(windows, !drafts, &topology, drafts);
  };
  PieceHead once;
  for (const Piece& piece : join(all, false)) once += piece.head;
  PieceHead twice;
  uint64_t shown = 0;
  for (const Piece& piece : join(punctual, true)) {
    if (piece.role != Piece::kHeld) shown += piece.head.requests;
    if (piece.role == Piece::kWhole) twice += piece.head;
    if (!piece.remainder.empty()) remainders[piece.window].push_back(piece.remainder);
  }
  nlohmann::ordered_json report = {
      {"requests", once.requests}, {"shown", shown}, {"whole", twice.requests}};
  try {
    for (const Piece& piece : join(late, false)) twice += piece.head;
    report["final"] = twice.digest == once.digest ? "same" : "different";
  } catch (const Contradiction&) {
    report["final"] = "joined again";
  }
  return report;
}

// One line for each recording, and a last one for none.
int RunLate(const Flags& flags) {
  std::vector<Records> hosts;
  const auto paths = DistinctRecordings(flags.paths);
  hosts.reserve(paths.size() + 1);
  for (const auto& path : paths) hosts.push_back(Slice({path}));
  hosts.emplace_back();
  bool same = true;
  for (size_t late = 0; late < hosts.size(); ++late) {
    Records punctual;
    for (size_t host = 0; host < hosts.size(); ++host) {
      if (host == late) continue;
      for (const auto& [window, some] : hosts[host]) {
        std::ranges::copy(some, std::back_inserter(punctual[window]));
      }
    }
    nlohmann::ordered_json report = JoinLate(punctual, hosts[late], flags);
    same &= report["final"] != "different";
    if (late < paths.size()) report["late"] = paths[late];
    fmt::print("{}\n", report.dump());
  }
  return same ? 0 : 1;
}

int Run(const Flags& flags) {
  if (flags.late) return RunLate(flags);
  const Records records = Slice(flags.paths);
  double hops = 0;
  double bytes = 0;
  for (const auto& [window, hosts] : records) {
    for (const Bytes& host : hosts) {
      bytes += host.size();
      HostWindow::Decode(host.view()).ForEachHop([&](PackedHop, bool open) { hops += !open; });
    }
  }
  if (hops == 0) throw Error("these recordings have no requests");
  Cost best = Join(records, flags);
  for (int i = 1; i < flags.repeats; ++i) {
    best.cpu_ns = std::min(best.cpu_ns, Join(records, flags).cpu_ns);
  }
  const auto per_hop = [&](double total) { return std::llround(total / hops); };
  const nlohmann::ordered_json report = {{"hops", std::llround(hops)},
                                         {"requests", best.head.requests},
                                         {"ns_per_hop", per_hop(best.cpu_ns)},
                                         {"record_bytes_per_hop", per_hop(bytes)},
                                         {"moved_bytes_per_hop", per_hop(best.moved_bytes)},
                                         {"stored_bytes_per_hop", per_hop(best.stored_bytes)},
                                         {"residue_bytes_per_hop", per_hop(best.residue_bytes)},
                                         {"rounds_per_window", std::round(best.rounds * 10) / 10},
                                         {"digest", fmt::format("{:016x}", best.head.digest)}};
  fmt::print("{}\n", report.dump());
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("PATH", flags->paths, "Recordings, or folders of them")->required();
  command.add_option("--partitions", flags->partitions, "Of the join")->check(CLI::Range(1, 1024));
  command.add_flag("--drafts", flags->drafts, "Leave remainders, as while a host is missing");
  command.add_option("--repeats", flags->repeats, "The fastest counts")->check(CLI::PositiveNumber);
  command.add_flag("--late", flags->late,
                   "Instead, let each host be late in turn, and compare the results");
  return [flags] { return Run(*flags); };
}

const Command kJoin(40, "join", "Measure the join's CPU time and bytes per hop", Declare);

}  // namespace
}  // namespace stitch
