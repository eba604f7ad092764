// Windows, the audit and the status.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "query/answers/words.h"
#include "query/report/report.h"
#include "query/report/table.h"
#include "trace/event/sight.h"
#include "trace/event/unread.h"

namespace stitch {
namespace {

std::string SpanText(Nanos span) {
  const double hours = static_cast<double>(span) / (3600 * kSecond);
  if (hours >= 48) return fmt::format("{:.0f} days", hours / 24);
  return hours >= 2 ? fmt::format("{:.0f} hours", hours) : fmt::format("{:.0f} min", hours * 60);
}

constexpr size_t kHostRows = 30;

uint64_t Total(const Json& counts) {
  uint64_t total = 0;
  for (const Json& count : counts) total += count.get<uint64_t>();
  return total;
}

std::string Reasons(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [reason, count] : counts.items()) {
    if (count != 0) parts.push_back(CountText(count) + " " + reason);
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

// The latest of an answer's losses that have no number.
std::string MissingText(const Json& answer) {
  constexpr size_t kRows = 10;
  const Json all = answer.value("missing", Json::array());
  if (all.empty()) return "";
  const size_t earlier = all.size() - std::min(all.size(), kRows);
  const auto time = [](const Json& ns) { return ns.is_null() ? "-" : TimeText(ns); };
  Table table("<<<<");
  table.Add({"HOST", "FROM", "TO", "REASON"});
  for (size_t i = earlier; i < all.size(); ++i) {
    const Json& host = all[i].at("host");
    table.Add({host.is_null() ? "(any)" : Cell(host), time(all[i].at("from_ns")),
               time(all[i].at("to_ns")), Cell(all[i].at("reason"))});
  }
  return fmt::format(
      "\nAn unknown number of events may be missing:\n{}{}", table.Text(),
      earlier == 0 ? "" : fmt::format("and {} earlier; --json lists all\n", earlier));
}

std::string SizeText(double bytes) {
  const char* unit = "B";
  for (const char* larger : {"KiB", "MiB", "GiB", "TiB"}) {
    if (bytes < 1000) break;
    bytes /= 1024;
    unit = larger;
  }
  return fmt::format("{:.3g} {}", bytes, unit);
}

std::string Nodes(const Json& nodes) {
  Table table("<<>>>>>");
  table.Add({"STITCHER", "STATE", "OWNS", "FOLLOWS", "MEMORY", "DISK", "EVENTS"});
  for (const Json& node : nodes) {
    const uint64_t overflow = node.value("overflow_bytes", uint64_t{0});
    const char* state = !node.at("live")               ? "down"
                        : node.at("draining")          ? "draining"
                        : node.at("disk_full")         ? "disk full"
                        : overflow > 0                 ? "short of memory"
                        : node.value("starved", false) ? "short of CPU"
                                                       : "live";
    const std::string zone = node.value("zone", "").empty() ? "" : " in " + Cell(node.at("zone"));
    table.Add({Cell(node.at("address")) + zone, state, CountText(node.at("owned")),
               CountText(node.at("followed")),
               SizeText(node.at("memory_bytes")) + " of " + SizeText(node.at("memory_limit")) +
                   (overflow > 0 ? ", and " + SizeText(overflow) + " on disk" : ""),
               SizeText(node.at("disk_bytes")) + " of " + SizeText(node.at("disk_limit")),
               CountText(node.at("events"))});
  }
  return table.Text();
}

std::string OverloadText(const Json& status) {
  const auto slowed = std::ranges::count_if(
      status.at("hosts"), [](const Json& host) { return host.at("slowed") == true; });
  const bool full = std::ranges::any_of(
      status.at("nodes"), [](const Json& node) { return node.value("disk_full", false); });
  return fmt::format(
      "more than the stitchers {}: {} hosts are slowed, and stored results are {} behind{}",
      full ? "have room for" : "can keep up with", slowed,
      DurationCell(status.at("final_backlog_ns")),
      status.value("old_windows_first", false) ? ". Fresh answers wait until they catch up" : "");
}

// Empty while the seal keeps up with the hosts, or another line says why it does not.
std::string SealText(const Json& status) {
  constexpr Nanos kUsualBacklog = 5 * kSecond;
  const std::string reason = status.value("seal_waits_for", "");
  if (reason == "failure") return "keeps failing to be joined: " + Cell(status.at("join_failure"));
  if (!status.at("waiting_for").empty()) return "waits for " + NameList(status.at("waiting_for"));
  // No backlog shows while hosts cannot deliver.
  if (reason == "stitchers") return "waits for stitchers that are down or taking over";
  if (status.value("final_backlog_ns", Nanos{0}) < kUsualBacklog) return "";
  return reason == "join"         ? "waits for the stitchers to process it"
         : reason == "copies"     ? "waits for its second copy"
         : reason == "meta_store" ? "waits for etcd"
         : reason == "newcomers"  ? "waits for collectors that are connecting"
                                  : "";
}

std::string StateText(const Json& host) {
  if (host.at("slowed") == true) return "slowed";
  return host.at("state") == "silent" ? "given up as silent" : Cell(host.at("state"));
}

std::string LostText(const Json& host) {
  const uint64_t missed = host.value("missed_switches", uint64_t{0});
  if (missed == 0) return Reasons(host.at("lost"));
  return fmt::format("{}{} missed switches",
                     Total(host.at("lost")) > 0 ? Reasons(host.at("lost")) + ", " : "",
                     CountText(missed));
}

// What running collectors lack, and how to change that.
std::string AdviceText(const Json& hosts) {
  std::string text;
  const auto advise = [&](const auto& applies, const std::string& advice) {
    std::set<std::string> names;
    for (const Json& host : hosts) {
      if (!host.at("lag_ns").is_null() && applies(host))
        names.insert(host.at("host").get<std::string>());
    }
    if (!names.empty()) text += fmt::format("{} {}.\n", NameList(Json(names)), advice);
  };
  for (const BlindSpot& spot : kBlindSpots) {
    const auto is_blind = [&](const Json& host) {
      const auto blind = host.value("blind", std::set<std::string, std::less<>>());
      if ((spot.id == Blind::kTls || spot.id == Blind::kGoroutines) &&
          !host.value("unread", Json::array()).empty())
        return false;
      // A missing right hides OpenSSL too, so another proxy would not help.
      if (spot.id == Blind::kTls && (blind.contains("other_users") || blind.contains("probes")))
        return false;
      return blind.contains(spot.name);
    };
    advise(is_blind, fmt::format("cannot see {}: {}", spot.unseen, spot.remedy));
  }
  for (const ObstacleText& obstacle : kObstacles) {
    const auto has_it = [&](const Json& host) {
      return host.value("unread", std::set<std::string, std::less<>>()).contains(obstacle.name);
    };
    advise(has_it,
           fmt::format(
               "cannot see the TLS or goroutines of a process (the collector's log says which): {}",
               obstacle.why));
  }
  return text.empty() ? "" : "\n" + text;
}

std::string SetAsideText(const Json& answer) {
  std::string text;
  for (const Json& one : answer.value("set_aside", Json::array())) {
    text += fmt::format(
        "Set aside: {} events of host {} from {} on, since slicing them {}. They are kept, and {}. "
        "{}\n",
        CountText(one.at("events")), Cell(one.at("host")), TimeText(one.at("from_ns")),
        Cell(one.at("cause")),
        one.at("awaits_upgrade") ? "are tried again after an upgrade"
                                 : "are being sliced with spare CPU",
        one.at("retired") ? "Results become final without them."
                          : "No later result is final until then, unless you retire the host.");
  }
  return text.empty() ? "" : "\n" + text;
}

// Those that need attention come first.
std::string Hosts(const Json& all) {
  std::multimap<std::tuple<bool, bool, Nanos>, const Json*, std::greater<>> hosts;
  for (const Json& host : all) {
    const Nanos lag = host.at("lag_ns").is_null() ? -kSecond : host.at("lag_ns").get<Nanos>();
    hosts.emplace(
        std::tuple(host.at("holds_up"), Total(host.at("lost")) > 0 || host.at("state") == "silent",
                   lag / kSecond),
        &host);
  }
  Table table("<<<<><>>><");
  table.Add({"HOST", "ID", "STATE", "VERSION", "LAG", "OWNER", "COPIES", "EVENTS", "RATE", "LOST"});
  size_t rows = 0;
  for (const auto& [rank, entry] : hosts) {
    if (++rows > kHostRows) break;
    const Json& host = *entry;
    table.Add({Cell(host.at("host")), Cell(host.at("id")), StateText(host),
               Cell(host.value("version", Json())), DurationCell(host.at("lag_ns")),
               Cell(host.at("owner")), CountText(host.at("copies")),
               CountText(host.at("acknowledged")), SizeText(host.at("bytes_per_second")) + "/s",
               LostText(host)});
  }
  if (all.size() <= kHostRows) return table.Text();
  return fmt::format("{}and {} more; --json lists all\n", table.Text(), all.size() - kHostRows);
}

}  // namespace

std::string WindowRow(std::string_view line) {
  const Json window = Json::parse(line);
  std::string hosts;
  if (const Json& late = window.at("waiting_for"); !late.empty()) {
    hosts = (window.value("stored", false) ? "  stored, waiting for " : "  waiting for ") +
            NameList(late);
  } else if (const Json& absent = window.at("sealed_without"); !absent.empty()) {
    hosts = "  without " + NameList(absent);
  }
  for (const auto& [origin, count] : window.at("origins").items()) {
    if (origin != "outside" && count > 0)
      hosts += fmt::format("  origin {}: {}", origin, CountText(count));
  }
  return fmt::format("{}  {:<11}  {:>8}  {:>8}  {:>8}  {}{}\n", TimeText(window.at("start_ns")),
                     window.at("final") ? "final" : "provisional", CountText(window.at("requests")),
                     DurationCell(window.at("p50_ns")), DurationCell(window.at("p99_ns")),
                     Cell(window.at("digest")), hosts);
}

std::string AuditText(std::string_view line) {
  const Json audit = Json::parse(line);
  Table table("<><");
  table.Add({"acknowledged", CountText(audit.at("acknowledged"))});
  table.Add({"  in graphs", CountText(audit.at("in_graphs"))});
  table.Add(
      {"  unmatched", CountText(Total(audit.at("unmatched"))), Reasons(audit.at("unmatched"))});
  table.Add(
      {"  open", audit.at("open") < 0 ? audit.at("open").dump() : CountText(audit.at("open"))});
  Json lost = audit.at("lost");
  const uint64_t destroyed = lost.value("copies_lost", uint64_t{0});
  lost.erase("copies_lost");
  return fmt::format(
      "{}\n\n{}\nLost before reaching a stitcher: {}\n{}{}",
      audit.contains("results_lost")
          ? "The audit does NOT balance: every copy of some final results is gone."
      : audit.at("balanced") ? "The audit balances: every acknowledged event is accounted for."
                             : "The audit does NOT balance: events are missing or counted twice.",
      table.Text(), Reasons(lost),
      destroyed == 0
          ? ""
          : fmt::format("Lost with the stitchers' disks: up to {}\n", CountText(destroyed)),
      MissingText(audit) + SetAsideText(audit));
}

bool Balances(std::string_view line) { return Json::parse(line).at("balanced"); }

std::string StatusText(std::string_view line) {
  const Json status = Json::parse(line);
  const auto live = std::ranges::count_if(status.at("nodes"),
                                          [](const Json& node) { return node.at("live") == true; });
  Table facts("<<");
  facts.Add({"stitchers",
             fmt::format("{} of {} live, keeping {} of each batch", live, status.at("nodes").size(),
                         status.at("copies") == 1 ? "one copy" : "two copies")});
  if (status.contains("cluster_id")) facts.Add({"cluster id", Cell(status.at("cluster_id"))});
  if (status.value("clock_disputed", false))
    facts.Add({"clocks", "disagree, so times may be off: run NTP on the stitchers"});
  if (status.at("meta_store_reachable") == false)
    facts.Add(
        {"etcd", "unreachable from this stitcher. If none reaches it, no window can become final"});
  else if (status.at("meta_store_writable") == false)
    facts.Add({"etcd", "takes no writes, as when it is full: no window can become final"});
  if (status.at("overloaded") == true) facts.Add({"load", OverloadText(status)});
  if (const Json old = status.value("not_upgraded", Json()); !old.empty())
    facts.Add({"upgrade", "is not finished: upgrade and start " + NameList(old) + " now"});
  if (status.at("repairing") == true)
    facts.Add({"copies", "repairing: some data may have only one copy, so stop no other stitcher"});
  for (const Json& zone : status.value("zones", Json::array())) {
    facts.Add({"zone " + Cell(zone.at("name")),
               zone.at("may_be_lost") ? "may safely be lost"
                                      : "must not be lost: " + zone.value("needed_because", "")});
  }
  for (const Json& node : status.at("nodes")) {
    for (const Json& step : node.value("failing", Json::array())) {
      facts.Add({"failing", fmt::format("{} on {}, for {}: {}", Cell(step.at("step")),
                                        Cell(node.at("address")), SpanText(step.at("for_ns")),
                                        Cell(step.at("error")))});
    }
  }
  if (status.at("results_lost") == true)
    facts.Add({"results", "some have lost every copy: queries about them fail"});
  const Json& sealed = status.at("final_before_ns");
  if (const Json stored = status.value("stored_before_ns", sealed); stored != sealed)
    facts.Add({"stored", "before " + TimeText(stored)});
  facts.Add({"final", sealed.is_null() ? "nothing yet" : "before " + TimeText(sealed)});
  if (const std::string text = SealText(status); !text.empty()) facts.Add({"next window", text});
  if (status.at("keeps_graphs_ns").is_number() && status.at("keeps_summaries_ns").is_number()) {
    facts.Add({"history", fmt::format("at this rate, every graph for {} and summaries for {}",
                                      SpanText(status.at("keeps_graphs_ns")),
                                      SpanText(status.at("keeps_summaries_ns")))});
  }
  facts.Add({"events", CountText(status.at("acknowledged")) + " acknowledged"});
  facts.Add({"lost", Reasons(status.at("lost"))});
  return fmt::format(
      "{}\n{}\n{}{}{}", facts.Text(), Nodes(status.at("nodes")),
      status.at("hosts").empty() ? "No collector is connected.\n" : Hosts(status.at("hosts")),
      AdviceText(status.at("hosts")), MissingText(status) + SetAsideText(status));
}

}  // namespace stitch
