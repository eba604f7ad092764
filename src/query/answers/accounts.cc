// The answers about the service itself: the audit and the status.
#include "query/answers/accounts.h"

#include <absl/strings/ascii.h>
#include <algorithm>

#include "query/answers/answers.h"
#include "query/answers/json_writer.h"
#include "query/answers/parameters.h"
#include "trace/event/sight.h"
#include "trace/event/unread.h"

namespace stitch {
namespace {

// A cluster that keeps up seals a window within a second or two of the slowest host.
constexpr Nanos kMostBacklog = 10 * kSecond;
constexpr Window kDayWindows = WindowOf(24 * 3600 * kSecond);

bool IsOverloaded(const pb::ClusterStatus& status) {
  const pb::Sealing& sealing = status.sealing();
  // More stitchers would not end any other wait.
  const bool joins = status.meta_store_writable() && sealing.waits_for() <= pb::Sealing::JOIN;
  return (joins && status.final_backlog() > kMostBacklog) || sealing.behind() ||
         std::ranges::any_of(status.hosts(), &pb::ClusterStatus::Host::slowed);
}

std::string SealWaitsFor(const pb::Sealing& sealing) {
  return absl::AsciiStrToLower(pb::Sealing::Wait_Name(sealing.waits_for()));
}

// The collectors' counts, and behind them the cluster's own.
void WriteLost(JsonWriter& json, const auto& counts) {
  json.Object("lost", [&] {
    for (int i = 0; i <= std::ssize(kLossNames); ++i) {
      json.Field(i < std::ssize(kLossNames) ? kLossNames[i] : "copies_lost",
                 i < std::ssize(counts) ? counts[i] : 0);
    }
  });
}

void WriteMissing(JsonWriter& json, const std::vector<Missing>& list) {
  json.Objects("missing", list, [&](const Missing& missing) {
    json.Optional("host", missing.host)
        .Optional("from_ns", missing.from)
        .Optional("to_ns", missing.to)
        .Field("reason", missing.reason);
  });
}

void WriteSetAside(JsonWriter& json, const pb::ClusterStatus& status) {
  json.Objects("set_aside", status.set_aside(), [&](const pb::SetAside& one) {
    json.Field("host", one.host())
        .Field("from_ns", one.from())
        .Optional("to_ns", one.to())
        .Field("events", one.events())
        .Field("cause", one.cause())
        .Field("awaits_upgrade", one.awaits_upgrade())
        .Field("retired", one.retired());
  });
}

void WriteNode(JsonWriter& json, const pb::ClusterStatus::Node& node) {
  json.Field("id", fmt::format("{:016x}", node.id()))
      .Field("address", node.address())
      .Field("version", node.version())
      .Field("zone", node.zone())
      .Field("live", node.live())
      .Field("starved", node.starved())
      .Field("draining", node.draining())
      .Field("disk_full", node.disk_full())
      .Field("owned", node.owned())
      .Field("followed", node.followed())
      .Objects("failing", node.failing(), [&](const pb::FailingStep& step) {
        json.Field("step", step.step())
            .Field("for_ns", step.failing_for())
            .Field("error", step.error());
      });
  // By reflection, so that a new counter shows with no change here.
  for (const google::protobuf::Message* part :
       std::initializer_list<const google::protobuf::Message*>{&node.usage(), &node.counters()}) {
    for (int i = 0; i < part->GetDescriptor()->field_count(); ++i) {
      const auto* field = part->GetDescriptor()->field(i);
      json.Field(field->name(), part->GetReflection()->GetUInt64(*part, field));
    }
  }
}

void WriteHost(JsonWriter& json, const pb::ClusterStatus::Host& host, Nanos now) {
  const bool ended = host.state() != "open" && host.state() != "recovering" &&
                     host.state() != "retiring" && host.state() != "refused";
  json.Field("host", host.host())
      .Field("id", fmt::format("{:016x}", host.id()))
      .Field("stream", fmt::format("{:016x}", host.stream()))
      .Field("state", host.state())
      .Optional("version", host.version())
      .Optional("owner", host.owner())
      .Optional("follower", host.follower())
      .Field("copies", host.copies())
      .Optional("progress_ns", host.progress());
  ended || host.progress() == 0 ? json.Field("lag_ns", nullptr)
                                : json.Field("lag_ns", std::max<Nanos>(now - host.progress(), 0));
  json.Field("holds_up", host.holds_up())
      .Optional("silent_ns", host.silent_for())
      .Field("slowed", host.slowed())
      .Field("acknowledged", host.acknowledged())
      .Field("bytes_per_second", host.bytes_per_second());
  WriteLost(json, host.lost());
  json.Field("missed_switches", host.missed_switches());
  std::vector<std::string_view> blind;
  for (const BlindSpot& spot : kBlindSpots) {
    if ((host.blind() & BitOf(spot.id)) != 0) blind.push_back(spot.name);
  }
  std::vector<std::string_view> obstacles;
  for (size_t index = 0; index < kObstacles.size(); ++index) {
    if ((host.blind() & BitOf(static_cast<Obstacle>(index))) != 0)
      obstacles.push_back(kObstacles[index].name);
  }
  json.Values("blind", blind).Values("unread", obstacles);
}

std::vector<std::string_view> OfAnotherRelease(const pb::ClusterStatus& status) {
  const auto& nodes = status.nodes();
  const auto self = std::ranges::find(nodes, status.answered_by(), &pb::ClusterStatus::Node::id);
  std::vector<std::string_view> addresses;
  for (const pb::ClusterStatus::Node& node : nodes) {
    if (self != nodes.end() && node.version() != self->version())
      addresses.push_back(node.address());
  }
  return addresses;
}

}  // namespace

std::vector<Missing> MissingOf(const google::protobuf::RepeatedPtrField<pb::Missing>& list) {
  std::vector<Missing> all;
  for (const pb::Missing& one : list)
    all.push_back({one.host(), one.from(), one.to(), one.reason()});
  return all;
}

Page AnswerAudit(Results& results, const Question& question, Nanos now,
                 const std::function<pb::ClusterStatus()>& status) {
  const Parameters none(question, {}, now);
  const Audit audit = results.GetAudit();
  const Extent extent = results.GetExtent();
  std::vector<Absence> unwatched =
      extent.absences({extent.windows.end - kDayWindows, extent.windows.end});
  std::erase_if(unwatched, std::not_fn(&Absence::unwatched));
  std::ranges::sort(unwatched, {},
                    [](const Absence& one) { return std::tie(one.windows.begin, one.host); });
  const Ledger& ledger = audit.settled;
  Tally settled = ledger.in_graphs;
  for (const Tally& tally : ledger.unmatched) settled += tally;
  // `open` is what is left, so the sum alone proves nothing. The log's count must cover what the
  // slicers saw, and that what was settled; at the end all three are the same events.
  const bool balanced =
      audit.caught_up ? audit.acknowledged == ledger.arrived.count && settled == ledger.arrived
                      : audit.acknowledged >= ledger.arrived.count &&
                            (audit.supplement_due ? audit.acknowledged : ledger.arrived.count) >=
                                settled.count &&
                            audit.copies_lost == 0;
  // What was settled before its copies went is not lost, but only the end shows how much that is.
  const uint64_t absent = audit.acknowledged - std::min(audit.acknowledged, settled.count);
  std::vector<uint64_t> lost(audit.lost.begin(), audit.lost.end());
  lost.push_back(audit.caught_up && audit.copies_lost > 0 ? absent : audit.copies_lost);
  Page page;
  JsonWriter json(page.lines);
  json.Line([&] {
    json.Field("acknowledged", audit.acknowledged)
        .Field("in_graphs", ledger.in_graphs.count)
        .Object("unmatched",
                [&] {
                  for (size_t i = 0; i < kUnmatchedNames.size(); ++i) {
                    json.Field(kUnmatchedNames[i], ledger.unmatched[i].count);
                  }
                })
        .Field("open", static_cast<int64_t>(audit.acknowledged - settled.count));
    WriteLost(json, lost);
    WriteMissing(json, audit.missing);
    json.Objects("unwatched", unwatched, [&](const Absence& absence) {
      json.Field("host", absence.host)
          .Field("from_ns", StartOf(absence.windows.begin))
          .Field("to_ns", StartOf(absence.windows.end));
    });
    const auto write_counts = [&](const Audit::Late& late) {
      json.Field("arrived", late.arrived).Field("lost", late.lost);
    };
    json.Objects("supplements", audit.supplements, [&](const Audit::Late& late) {
      json.Field("host", late.of.host)
          .Optional("from_ns", StartOf(late.of.windows.begin))
          .Optional("to_ns", StartOf(late.of.windows.end));
      write_counts(late);
      json.Field("joined", late.joined);
    });
    json.Object("in_supplements", [&] { write_counts(audit.in_supplements); });
    // Whatever is set aside is due for a supplement. The status of a large cluster is not cheap.
    if (audit.supplement_due && status) {
      if (const pb::ClusterStatus known = status(); !known.set_aside().empty())
        WriteSetAside(json, known);
    }
    json.Field("balanced", balanced && !audit.results_lost).Field("caught_up", audit.caught_up);
    if (audit.results_lost) json.Field("results_lost", true);
    if (audit.in_tails > 0) json.Field("late_for_now", audit.in_tails);
  });
  return page;
}

Page AnswerStatus(const pb::ClusterStatus& status, const Question& question) {
  const Parameters none(question, {}, status.now());
  const bool limited = status.silence_limit() != INT64_MAX;
  Page page;
  JsonWriter json(page.lines);
  json.Line([&] {
    json.Field("answered_by", fmt::format("{:016x}", status.answered_by()))
        .Field("cluster_id", fmt::format("{:016x}", status.cluster()))
        .Field("now_ns", status.now())
        .Field("clock_disputed", status.clock_disputed())
        .Field("epoch", status.epoch())
        .Field("copies", status.copies())
        .Field("meta_store_reachable", status.meta_store_reachable())
        .Field("meta_store_writable", status.meta_store_writable())
        .Field("overloaded", IsOverloaded(status))
        .Field("old_windows_first", status.sealing().behind())
        .Field("seal_waits_for", SealWaitsFor(status.sealing()))
        .Field("join_failure", status.sealing().failure())
        .Field("final_backlog_ns", status.final_backlog())
        .Optional("silence_limit_ns", limited ? status.silence_limit() : 0)
        .Field("repairing", status.repairing())
        .Field("results_lost", status.results_lost())
        .Optional("keeps_graphs_ns", status.keeps_graphs())
        .Optional("keeps_summaries_ns", status.keeps_summaries())
        .Optional("stored_before_ns", status.stored_before())
        .Optional("final_before_ns", status.final_before())
        .Field("acknowledged", status.acknowledged());
    WriteLost(json, status.lost());
    WriteMissing(json, MissingOf(status.missing()));
    WriteSetAside(json, status);
    std::vector<std::string_view> late;
    for (const auto& host : status.hosts()) {
      if (host.holds_up()) late.push_back(host.host());
    }
    json.Values("waiting_for", late)
        .Values("not_upgraded", OfAnotherRelease(status))
        .Objects("zones", status.zones(),
                 [&](const pb::ClusterStatus::Zone& zone) {
                   json.Field("name", zone.name())
                       .Field("stitchers", zone.stitchers())
                       .Field("may_be_lost", zone.needed_because().empty())
                       .Field("needed_because", zone.needed_because());
                 })
        .Objects("nodes", status.nodes(), [&](const auto& node) { WriteNode(json, node); })
        .Objects("hosts", status.hosts(),
                 [&](const auto& host) { WriteHost(json, host, status.now()); });
  });
  return page;
}

}  // namespace stitch
