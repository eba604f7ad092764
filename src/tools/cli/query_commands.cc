// The commands that ask a question and print its answer.
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/core/log.h"
#include "base/program/program.h"
#include "query/answers/typed_range.h"
#include "query/http/saved_page.h"
#include "query/report/report.h"
#include "tools/cli/source.h"

namespace stitch {
namespace {

// A question whose answer is printed as JSON or as text.
class Printer : public Source {
 public:
  using Render = std::string (*)(std::string_view line);

  Printer(CLI::App& command, Render render, From from = From::kEither)
      : Source(command, from), render_(render) {
    command.add_flag("--json", json_, "Print JSON, one object per line");
  }

  bool json() const { return json_; }

  void AddPlaces() {
    AddParameter("endpoint", "NAME", "Only requests for this endpoint, by its name or id");
    AddParameter("tier", "NAME", "Only requests that pass through this tier");
    AddParameter("host", "NAME", "Only requests that pass through this host");
  }

  void AddLate(CLI::App& command) {
    command.add_flag_callback(
        "--late", [this] { question().parameters["late"] = "true"; },
        "Include events that hosts sent after the results had been stored without them");
  }

  // Returns the last line.
  std::string Print(std::string_view heading = "") {
    std::string last;
    ForEachLine(Open(), question(), [&](std::string_view line) {
      if (json_) {
        fmt::print("{}\n", line);
      } else {
        fmt::print("{}{}", std::exchange(heading, ""), Rendered(line));
      }
      last = line;
    });
    FlushOutput();
    return last;
  }

  // For a table whose columns are as wide as their widest cell.
  void PrintWhole(std::string (*render)(std::span<const std::string> lines)) {
    if (json_) return void(Print());
    std::vector<std::string> lines;
    ForEachLine(Open(), question(), [&](std::string_view line) { lines.emplace_back(line); });
    fmt::print("{}", render(lines));
    FlushOutput();
  }

  // A cluster that fails to answer for a while is what one watches for, so that ends nothing.
  [[noreturn]] void Watch() {
    const bool redraw = isatty(STDOUT_FILENO) != 0;
    Print(redraw ? kClearScreen : "");
    while (true) {
      std::this_thread::sleep_for(std::chrono::seconds(1));
      try {
        Print(redraw ? kClearScreen : "\n");
      } catch (const Error& error) {
        if (std::ferror(stdout) != 0) throw;
        LogLine(error.what());
      }
    }
  }

 private:
  std::string Rendered(std::string_view line) const {
    try {
      return render_(line);
    } catch (const nlohmann::json::out_of_range& error) {
      throw Error("that stitcher is of an earlier release: upgrade it, or use --json ({})",
                  error.what());
    }
  }

  static constexpr std::string_view kClearScreen = "\033[H\033[2J";

  Render render_;
  bool json_ = false;
};

Command::Run Printing(std::shared_ptr<Printer> printer, std::string_view heading = "") {
  return [=] {
    printer->Print(heading);
    return 0;
  };
}

void Save(Answerer& answerer, const Question& why, const std::string& file) {
  const std::string page = SavedPage(answerer, why).lines;
  if (!(std::ofstream(file) << page << std::flush))
    throw Error("cannot write {}: {}", file, std::strerror(errno));
}

Command::Run DeclareWhy(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, WhyText);
  printer->AddRange();
  printer->AddFront();
  printer->AddParameter(
      "baseline", "A..B",
      "The period to compare with (default: the last normal one before the range)");
  printer->AddParameter("percentile", "P", "The percentile to explain (default: 99)");
  printer->AddEntry();
  printer->AddPlaces();
  printer->AddLate(command);
  printer->AddParameter("against", "peers", "Compare --host with the other hosts of its tier");
  auto* watch =
      command.add_flag("--watch")->description("Ask again every second")->excludes("--input");
  auto* save = command.add_option("--save")
                   ->type_name("FILE")
                   ->description("Also write the verdict as one HTML file")
                   ->excludes(watch);
  command.footer(
      R"(With no --range, it explains the largest incident of a live cluster's last minute,
or the largest in the recordings.

Examples:
  stitch why --cluster 127.0.0.1:7400 --watch
  stitch why --cluster 127.0.0.1:7400 --range -5m..now --baseline -1h..-30m --percentile 99.9
  stitch why --cluster 127.0.0.1:7400 --host checkout-3 --against peers
  stitch why --input recordings/)");
  return [=] {
    if (watch->as<bool>()) printer->Watch();
    printer->Print();
    if (*save) Save(printer->Open(), printer->question(), save->as<std::string>());
    return 0;
  };
}

Command::Run DeclareIncidents(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, IncidentRow);
  printer->AddRange();
  printer->AddFront();
  printer->AddParameter("percentile", "P", "The percentile to search for rises (default: 99)");
  printer->AddEntry();
  printer->AddParameter("endpoint", "NAME", "Only requests for this endpoint, by its name or id");
  auto* save = command.add_option("--save")->type_name("FILE")->description(
      "Write the last incident in the list as one HTML file");
  command.footer(R"(With no --range, it covers the latest week of results.

Examples:
  stitch incidents --cluster 127.0.0.1:7400
  stitch incidents --cluster 127.0.0.1:7400 --range 08:00..08:30 --save postmortem.html)");
  return [=] {
    const std::string last = printer->Print(kIncidentsHeading);
    if (last.empty() && *save) throw NotFound("there is no incident to save");
    if (last.empty() && !printer->json()) fmt::print("No incident was found.\n");
    if (!*save) return 0;
    const auto incident = nlohmann::json::parse(last);
    Question why = printer->question();
    why.parameters["range"] = UnixRange(incident["from_ns"], incident["to_ns"]);
    why.parameters["incident"] = incident.at("incident");
    if (incident["entry"].is_string()) why.parameters["entry"] = incident["entry"];
    Save(printer->Open(), why, save->as<std::string>());
    return 0;
  };
}

Command::Run DeclareServices(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, nullptr);
  printer->AddRange();
  printer->AddFront();
  printer->AddParameter("tier", "NAME", "Only calls to and from this tier, by operation");
  command.footer(
      R"(With no --range, it covers a live cluster's latest 15 minutes, or the whole recordings.

Example:
  stitch services --cluster 127.0.0.1:7400 --tier postgres)");
  return [=] {
    printer->PrintWhole(ServicesText);
    return 0;
  };
}

Command::Run DeclareQueues(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, nullptr);
  printer->AddRange();
  command.footer(
      R"(With no --range, it covers a live cluster's latest minute, or the whole recordings.

Example:
  stitch queues --cluster 127.0.0.1:7400)");
  return [=] {
    printer->PrintWhole(QueuesText);
    return 0;
  };
}

Command::Run DeclareProfile(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, nullptr);
  printer->AddRange();
  printer->AddFront();
  printer->AddParameter("percentile", "P", "The percentile to explain (default: 50)");
  printer->AddEntry();
  printer->AddPlaces();
  printer->AddLate(command);
  command.footer(
      R"(With no --range, it covers a live cluster's latest 15 minutes, or the whole recordings.

Example:
  stitch profile --cluster 127.0.0.1:7400 --endpoint 'POST /checkout' --percentile 99)");
  return [=] {
    printer->PrintWhole(ProfileText);
    return 0;
  };
}

Command::Run DeclareRequests(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, RequestRow);
  printer->AddRange();
  printer->AddFront();
  printer->AddParameter("slowest", "N", "Only the N slowest, slowest first");
  printer->AddEntry();
  printer->AddOrigin();
  printer->AddSlowerThan();
  printer->AddPlaces();
  printer->AddLate(command);
  printer->AddParameter("client", "ADDRESS",
                        "Only requests from this IP or IP:PORT, directly or by X-Forwarded-For");
  printer->AddParameter("trace-id", "ID", "Only requests with this W3C trace id");
  printer->AddParameter("request-id", "ID", "Only requests with this X-Request-Id");
  auto* failed = command.add_flag("--failed")
                     ->description("Only requests that ended in a server error or got no reply");
  command.footer(R"(Examples:
  stitch requests --cluster 127.0.0.1:7400 --range -5m..now --slowest 10
  stitch requests --cluster 127.0.0.1:7400 --endpoint 'POST /pay' --failed)");
  return [=] {
    if (failed->as<bool>()) printer->question().parameters["failed"] = "true";
    if (!printer->json()) printer->question().parameters["brief"] = "true";
    return Printing(printer, kRequestsHeading)();
  };
}

Command::Run DeclareShow(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, ShowText);
  printer->AddId();
  command.footer("Example:\n  stitch show --input recordings/ d679b6609c41e07a5b3d2f68");
  return Printing(printer);
}

Command::Run DeclareWindows(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, WindowRow);
  printer->AddRange();
  printer->AddEntry();
  printer->AddOrigin();
  command.footer(
      "A window is provisional until it is final. On the way it is stored: its requests no "
      "longer\nchange, but a silent host may still send its part.\n\nExample:\n  stitch windows "
      "--cluster 127.0.0.1:7400 --range -10s..now");
  return Printing(printer, kWindowsHeading);
}

Command::Run DeclareAudit(CLI::App& command) {
  auto printer = std::make_shared<Printer>(command, AuditText);
  command.footer("Exits with 1 if the audit does not balance.");
  return [=] { return Balances(printer->Print()) ? 0 : 1; };
}

Command::Run DeclareStatus(CLI::App& command) {
  return Printing(std::make_shared<Printer>(command, StatusText, Source::From::kCluster));
}

const Command kWhy(1, "why", "Explain why requests got slower, failed or hung", DeclareWhy);
const Command kIncidents(1, "incidents", "List incidents with their causes", DeclareIncidents);
const Command kServices(1, "services", "Show who calls whom, with rates, errors and latency",
                        DeclareServices);
const Command kQueues(1, "queues", "Show each queue's jobs, waits and workers", DeclareQueues);
const Command kProfile(1, "profile", "Show where a typical request spends its time",
                       DeclareProfile);
const Command kRequests(2, "requests", "List requests, each with its main cause of latency",
                        DeclareRequests);
const Command kShow(3, "show", "Show one request as a waterfall", DeclareShow);
const Command kWindows(4, "windows", "List the 500 ms windows of results, and their states",
                       DeclareWindows);
const Command kAudit(5, "audit", "Account for every acknowledged event", DeclareAudit);
const Command kStatus(6, "status", "Show the health of the stitchers and the traced hosts",
                      DeclareStatus);

}  // namespace
}  // namespace stitch
