#include "query/http/metrics.h"

#include <algorithm>
#include <set>

#include "base/core/time.h"
#include "base/heap/cap.h"
#include "base/heap/heap.h"
#include "base/system/expiry.h"
#include "query/http/cause_metrics.h"
#include "query/http/counters.h"
#include "query/http/queue_metrics.h"

namespace stitch {
namespace {

using Json = Exposition::Json;

constexpr Nanos kPatience = 2 * kSecond;

void OwnNode(const Json& node, Exposition& out) {
  struct Metric {
    const char* field;
    const char* name;
    const char* help;
  };
  for (const Metric& metric : std::initializer_list<Metric>{
           {"events", "ingested_events_total", "Events that this stitcher acknowledged."},
           {"batches", "ingested_batches_total", "Batches that this stitcher acknowledged."},
           {"bytes", "ingested_bytes_total", "Bytes that this stitcher acknowledged."},
           {"duplicate_batches", "duplicate_batches_total", "Retries of batches already stored."},
           {"disk_errors", "disk_errors_total", "Failed reads, writes and syncs."},
           {"damaged_records", "damaged_records_total",
            "Stored records that failed their checksum."},
           {"memory_bytes", "memory_bytes", "Memory counted against --memory."},
           {"memory_limit", "memory_limit_bytes", "The value of --memory."},
           {"disk_bytes", "disk_bytes", "Disk counted against --disk."},
           {"disk_limit", "disk_limit_bytes", "The value of --disk."},
           {"owned", "owned_streams", "Streams that this stitcher slices."},
           {"followed", "followed_streams", "Streams of which it keeps the second copy."}}) {
    out.Family(metric.name, metric.help).Sample(node[metric.field]);
  }
  out.Family("disk_full", "1 while batches are refused for lack of disk.")
      .Sample(node["disk_full"] == true);
  out.Family("step_failing_seconds", "How long a routine step has failed at every try.");
  for (const Json& step : node.value("failing", Json::array()))
    out.Sample("step", step["step"], Seconds(step["for_ns"]));
  out.Family("refused_batches_total", "Batches that this stitcher refused.");
  for (const std::string reason : {"overloaded", "too_early", "malformed"}) {
    out.Sample("reason", reason, node["refused_" + reason]);
  }
}

void Cluster(const Json& status, Exposition& out) {
  size_t live = 0;
  for (const Json& node : status["nodes"]) {
    live += node["live"] ? 1 : 0;
    if (node["id"] == status["answered_by"]) OwnNode(node, out);
  }
  out.Family("stitchers", "Members of the cluster.").Sample("state", "live", live);
  out.Sample("state", "down", status["nodes"].size() - live);
  out.Family("meta_store_reachable", "1 if this stitcher reaches etcd, or needs none.")
      .Sample(status["meta_store_reachable"] == true);
  out.Family("meta_store_writable", "1 if etcd takes writes; 0 also while it is full.")
      .Sample(status["meta_store_writable"] == true);
  out.Family("overloaded", "1 while the stitchers do not keep up with the hosts.")
      .Sample(status["overloaded"] == true);
  out.Family("final_backlog_seconds", "How far stored results are behind the slowest host.")
      .Sample(Seconds(status["final_backlog_ns"]));
  out.Family("repairing", "1 while some batch or final result may lack a copy.")
      .Sample(status["repairing"] == true);
  out.Family("zone_may_be_lost",
             "1 while the cluster could lose this zone and go on with all its data.");
  for (const Json& zone : status.value("zones", Json::array()))
    out.Sample("zone", zone["name"], zone["may_be_lost"] == true);
  out.Family("results_lost", "1 while every copy of some final result is gone.")
      .Sample(status["results_lost"] == true);
  out.Family("stored_timestamp_seconds", "Results before this time are stored and can be exported.")
      .Sample(Seconds(status["stored_before_ns"]));
  out.Family("final_timestamp_seconds", "Results before this time are final.")
      .Sample(Seconds(status["final_before_ns"]));
  out.Family("keeps_seconds", "How long the disks will hold results, at the present rate.");
  for (const std::string what : {"graphs", "summaries"}) {
    const Json& ns = status["keeps_" + what + "_ns"];
    if (ns.is_number()) out.Sample("what", what, Seconds(ns));
  }
  std::map<std::string, uint64_t> set_aside;
  for (const Json& one : status.value("set_aside", Json::array()))
    set_aside[one["host"]] += one["events"].get<uint64_t>();
  out.Family("events_set_aside", "Events that crash or stall a slicer, and are kept for later.");
  for (const auto& [host, events] : set_aside) out.Sample("host", host, events);
  std::map<std::string, double> lags;  // A host may have had several streams.
  std::set<std::string> given_up;
  std::set<std::pair<std::string, std::string>> versions, blind;
  size_t short_of_copies = 0;
  size_t slowed = 0;
  for (const Json& host : status["hosts"]) {
    if (host["state"] == "silent") given_up.insert(host["host"].get<std::string>());
    slowed += host["slowed"] ? 1 : 0;
    if (host["lag_ns"].is_null()) continue;
    lags[host["host"]] = std::max(lags[host["host"]], Seconds(host["lag_ns"]));
    if (const Json version = host.value("version", Json()); !version.is_null())
      versions.emplace(host["host"], version);
    for (const Json& spot : host.value("blind", Json::array())) blind.emplace(host["host"], spot);
    const bool has_stream = host["state"] != "refused" || host["copies"] != 0;
    short_of_copies += has_stream && host["copies"] < status["copies"] ? 1 : 0;
  }
  out.Family("streams_short_of_copies", "Open streams with fewer copies than are promised.")
      .Sample(short_of_copies);
  out.Family("host_lag_seconds", "How far the slicing of a host's events is behind the clock.");
  for (const auto& [host, lag] : lags) out.Sample("host", host, lag);
  out.Family("hosts_slowed", "Hosts whose batches are taken or sliced more slowly than they come.")
      .Sample(slowed);
  out.Family("host_info", "1, with the version of a host's collector.");
  for (const auto& [host, version] : versions)
    out.Sample(Json{{"host", host}, {"version", version}}, 1);
  out.Family("host_blind", "1 for each thing that a host's collector cannot see.");
  for (const auto& [host, spot] : blind) out.Sample(Json{{"host", host}, {"what", spot}}, 1);
  out.Family("host_given_up", "1 for a host that was given up as silent and has not returned.");
  for (const std::string& host : given_up) {
    if (!lags.contains(host)) out.Sample("host", host, 1);
  }
}

void Latency(const Json& minute, Exposition& out) {
  out.Family("last_minute_requests", "Requests of the last minute, by the tier that they entered.");
  for (const Json& tier : minute["entries"]) out.Sample("entry", tier["entry"], tier["requests"]);
  out.Family("last_minute_origins", "Requests of the last minute, by where they came from.");
  for (const auto& each : minute["origins"].items()) out.Sample("origin", each.key(), each.value());
  for (const std::string percentile : {"p50", "p90", "p99"}) {
    out.Family("latency_" + percentile + "_seconds", "The " + percentile + " of the last minute.");
    for (const Json& tier : minute["entries"]) {
      out.Sample("entry", tier["entry"], Seconds(tier[percentile + "_ns"]));
    }
  }
}

// The cluster's counters come from here. Those of the status fall on a stitcher that has restarted
// and not yet heard every owner, and Prometheus would count their return as new events.
void Audit(const Json& audit, Exposition& out) {
  out.Family("events_acknowledged_total", "Events acknowledged by the cluster.")
      .Sample(audit["acknowledged"]);
  out.Family("events_lost_total", "Events that collectors dropped; unclean_end counts ends.")
      .Reasons(audit["lost"]);
  std::map<std::string, int> periods{
      {"restore", 0}, {"retired", 0}, {"silent", 0}, {"unclean_end", 0}};
  for (const Json& missing : audit.value("missing", Json::array())) ++periods[missing["reason"]];
  out.Family("missing_periods", "Recent periods in which an unknown number of events was lost.")
      .Reasons(periods);
  out.Family("events_in_graphs_total", "Events in stored requests.").Sample(audit["in_graphs"]);
  Json unmatched = audit["unmatched"];
  unmatched["late"] = unmatched.value("late", 0UL) - audit.value("late_for_now", 0UL);
  out.Family("events_unmatched_total", "Events that belong to no request.").Reasons(unmatched);
  out.Family("events_open", "Events that are in no stored window yet.").Sample(audit["open"]);
  out.Family("audit_balanced", "1 if every acknowledged event is accounted for.")
      .Sample(audit["balanced"] == true);
}

}  // namespace

std::string Metrics(Answerer& answerer, Counters& counters, bool ready) {
  Exposition out;
  out.Family("build_info", "Always 1.").Sample("version", STITCH_VERSION, 1);
  out.Family("ready", "1 if this stitcher serves.").Sample(ready);
  out.Family("heap_bytes", "Memory that is allocated, whether a budget counts it or not.")
      .Sample(AllocatedBytes() + OthersAllocatedBytes());
  out.Family("certificate_expiry_timestamp_seconds", "When each certificate in use runs out.");
  for (const auto& [use, expiry] : NotedExpiries()) out.Sample("use", use, Seconds(expiry));
  // What it knows of the cluster may be old, and would raise alerts about sound parts.
  bool answered = ready;
  const auto ask = [&](const Question& question) {
    return Json::parse(answerer.Ask(question).lines);
  };
  const auto add = [&](const std::function<void()>& write) {
    try {
      if (answered) write();
    } catch (const NotFound&) {
      return;  // Recordings have no status.
    } catch (const Error&) {
      answered = false;
    }
  };
  const Nanos start = SteadyClock();
  Json minute;
  Json status = {{"overloaded", true}};  // Without one, no verdict is dropped.
  add([&] { Cluster(status = ask({"status"}), out); });
  add([&] {
    minute = ask({"heatmap", {{"range", "-1m..now"}, {"columns", "1"}}});
    Latency(minute, out);
  });
  add([&] { Audit(ask({"audit"}), out); });
  // On a struggling cluster, dearer questions could make the whole scrape time out.
  answered = answered && SteadyClock() - start < kPatience;
  add([&] {
    if (minute.is_null()) return;
    WriteBlame(answerer, minute["requests"], out);
    // With no stream open, `why` is about the past.
    if (minute["live"] == true) {
      WriteVerdicts(answerer, status, out);
    } else {
      WriteLastOutages(answerer, out);
    }
  });
  add([&] {
    if (minute.is_object() && minute["live"] == true) WriteQueues(answerer, out);
  });
  add([&] { counters.Write(answerer, status, out); });
  out.Family("answering", "1 if the questions behind this scrape were answered.").Sample(answered);
  return out.Take();
}

}  // namespace stitch
