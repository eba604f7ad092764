// Times the linker and its assemblers, or holds one linker against several.
#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "lab/cli/sliced.h"

namespace stitch::linking {
namespace {

struct Flags {
  std::vector<std::string> paths;
  LinkerOptions options;
  int repeats = 5;
  bool check = false;
  size_t missing = 8;
};

WindowRange WindowsOf(const HostWindows& lots) {
  return {lots.begin()->first.window, lots.rbegin()->first.window + 1};
}

// Totals, by their names in the report.
using Costs = std::map<std::string, double>;

// One window at a time on one thread, with a residue after each, as a cluster that keeps up would.
Costs Measure(const HostWindows& lots, const LinkerOptions& options) {
  Costs costs;
  auto lap = [&, last = CpuNanos()](const char* name) mutable {
    const double now = CpuNanos();
    costs[name] += now - std::exchange(last, now);
  };
  Linker linker(options);
  Stocks stocks;
  const WindowRange windows = WindowsOf(lots);
  auto next = lots.begin();
  for (Window window = windows.begin; window < windows.end; ++window) {
    const std::ranges::subrange due(next, lots.lower_bound({window + options.lookahead + 1}));
    next = due.end();
    std::vector<Bytes> pushes;
    for (const auto& [lot, bytes] : due) {
      costs["bytes_of_records"] += bytes.size();
      costs["bytes_pushed"] +=
          pushes.emplace_back(MakePush(lot, bytes.view(), options.preview.has_value())).size();
    }
    lap("ns_to_push");
    for (const Bytes& push : pushes) linker.Add(Arrival(push.view()));
    lap("ns_to_read");
    const Plan plan = linker.Link({window, window + 1}, window + 1 == windows.end);
    lap("ns_to_link");
    if (!options.preview) costs["bytes_of_residues"] += linker.Save().size();
    lap("ns_to_save");
    for (const auto& [lot, bytes] : due) stocks.Add(lot, Stock(bytes));
    for (const Task& task : plan) {
      const std::vector<Parcel> parcels = stocks.Supply(OrdersOf(task));
      for (const Parcel& parcel : parcels) costs["bytes_supplied"] += parcel.of_requests.size();
      lap("ns_to_supply");
      const Piece piece = Assemble(task, parcels);
      lap("ns_to_assemble");
      costs["bytes_stored"] +=
          piece.summary.size() + piece.slow_graphs.size() + piece.other_graphs.size();
    }
    stocks.Keep(window + 1, linker.Waiting());
    lap("ns_to_supply");
  }
  return costs;
}

int Time(const HostWindows& lots, const Flags& flags) {
  int64_t hops = 0;
  for (const auto& [lot, bytes] : lots)
    HostWindow::Decode(bytes.view()).ForEachHop([&](PackedHop, bool open) { hops += !open; });
  if (hops == 0) throw Error("these recordings have no requests");
  Costs best = Measure(lots, flags.options);
  for (int i = 1; i < flags.repeats; ++i) {
    for (const auto& [name, cost] : Measure(lots, flags.options))
      best[name] = std::min(best[name], cost);
  }
  nlohmann::ordered_json report = {{"hops", hops}};
  for (const auto& [name, cost] : best) report[name] = std::llround(cost / hops);
  fmt::print("{}\n", report.dump());
  return 0;
}

// One line for all hosts, and one without each of the first few.
int Check(const HostWindows& lots, const Flags& flags) {
  std::set<std::optional<StreamId>> absentees = {std::nullopt};
  for (const auto& [lot, bytes] : lots) absentees.insert(lot.stream);
  const WindowRange windows = WindowsOf(lots);
  const Account whole = ByLinker(lots, windows, flags.options);
  bool all_same = true;
  for (const std::optional<StreamId> missing : absentees | std::views::take(1 + flags.missing)) {
    HostWindows present = lots;
    std::erase_if(present, [&](const auto& lot) { return lot.first.stream == missing; });
    const Account expected = BySeveral(present, windows);
    const Account linked = ByLinker(present, windows, flags.options);
    const std::vector<std::string> different = Differences(linked, expected);
    const bool same_digests = linked.Digests() == expected.Digests();
    const bool same_plan = ByLinker(present, windows, flags.options, 1, true).plan == linked.plan;
    all_same &= different.empty() && same_digests && same_plan;
    nlohmann::ordered_json report = {{"requests", linked.requests.size()},
                                     {"followed", linked.followed},
                                     {"different", different.size()},
                                     {"same_digests", same_digests},
                                     {"same_plan_after_restarts", same_plan}};
    if (missing) {
      report["missing"] = fmt::format("{:016x}", *missing);
      report["requests_that_stay"] = std::ranges::count_if(
          linked.requests, [&](const std::string& line) { return whole.requests.contains(line); });
      report["tasks"] = linked.plan.size();
      report["tasks_that_stay"] = std::ranges::count_if(
          linked.plan, [&](const Task& task) { return std::ranges::count(whole.plan, task) > 0; });
    }
    if (!different.empty()) report["example"] = different.front();
    fmt::print("{}\n", report.dump());
  }
  return all_same ? 0 : 1;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("PATH", flags->paths, "Recordings, or folders of them")->required();
  AddSizeFlag(command, "--task-size", flags->options.task_bytes, "Of the hops in one task");
  command.add_option("--repeats", flags->repeats, "The fastest counts")->check(CLI::PositiveNumber);
  command.add_flag_callback(
      "--preview", [flags] { flags->options.preview.emplace(); },
      "Assemble only a preview's sample");
  command.add_flag("--check", flags->check, "Instead, compare with several linkers");
  command.add_option("--missing", flags->missing, "With --check, leave out so many hosts in turn");
  return [flags] {
    const HostWindows lots = SliceRecordings(flags->paths);
    if (lots.empty()) throw Error("these recordings have no events");
    return flags->check ? Check(lots, *flags) : Time(lots, *flags);
  };
}

const Command kLinker(41, "linker", "Measure linking and assembly, in ns and bytes a hop", Declare);

}  // namespace
}  // namespace stitch::linking
