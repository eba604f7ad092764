#include "query/answers/cause_json.h"

#include <algorithm>
#include <ranges>

#include "analysis/explain/frames.h"
#include "query/answers/call_text.h"
#include "query/answers/request_json.h"
#include "query/answers/sentence.h"

namespace stitch {
namespace {

void WriteShare(JsonWriter& json, const Cause& cause) {
  Owner owner = cause.owner;
  if (cause.calls) owner.label = "";  // It is their callee, and no lock.
  WriteOwner(json, owner, {cause.where.function, cause.holder_where.function});
  json.IfAny("awaited", owner.awaited)
      .IfAny("operation", cause.operation ? cause.operation->name : "")
      .IfAny("peer_tier", cause.server.tier)
      .IfAny("peer_host", cause.server.host)
      .Field("ns", std::llround(cause.ns))
      .Field("share", Rounded(cause.share))
      .Field("text", Describe(cause));
}

void WriteStacks(JsonWriter& json, const char* stack, const char* stacks, const Located& where) {
  if (!where.stack.empty()) json.Values(stack, FrameNames(where.stack));
  if (where.stacks.empty()) return;
  json.Objects(stacks, where.stacks, [&](const StackTime& time) {
    std::string frames;
    const std::vector<std::string_view> names = FrameNames(time.stack);
    for (const std::string_view name : names | std::views::reverse) {
      std::ranges::replace_copy(name, std::back_inserter(frames += frames.empty() ? "" : ";"), ';',
                                ':');
    }
    json.Field("frames", frames.empty() ? "[others]" : frames)
        .Field("baseline_ns", std::llround(time.baseline))
        .Field("range_ns", std::llround(time.range));
  });
}

void WritePool(JsonWriter& json, const Pool& pool) {
  json.Field("tier", pool.tier)
      .Field("places", pool.places)
      .IfAny("peer", pool.peer)
      .IfAny("peer_tier", pool.server.tier);
  if (!pool.occupant) return;
  json.Optional("endpoint", pool.occupant->endpoint).Field("share", Rounded(pool.occupant->part));
  const auto side = [&](const char* key, const Pool::Demand& demand) {
    json.Object(key, [&] {
      json.Field("per_second", Rounded(demand.per_second))
          .Optional("held_ns", pool.occupant->timed ? std::llround(demand.held) : 0);
    });
  };
  side("range", pool.occupant->range);
  side("baseline", pool.occupant->baseline);
}

void WriteCulprit(JsonWriter& json, const Culprit& culprit) {
  json.Field("share", Rounded(culprit.share))
      .Optional("tier", culprit.tier)
      .Optional("host", culprit.host)
      .Optional("peer", culprit.peer)
      .Optional("caller", culprit.caller)
      .Optional("operation", culprit.operation)
      .Field("outcome", kOutcomeNames[static_cast<size_t>(culprit.outcome)])
      .Optional("code", culprit.code == 0 ? "" : CodeText(culprit.code))
      .Optional("rival", culprit.rival.name)
      .Optional("last_answer_ns", StartOf(culprit.last_answer.value_or(0)))
      .Optional("example", culprit.example ? IdText(*culprit.example) : "")
      .Field("text", Describe(culprit));
}

}  // namespace

void WriteCalls(JsonWriter& json, const Cause& cause) {
  if (cause.calls) {
    json.Object("calls", [&] {
      json.Field("baseline", Rounded(cause.calls->baseline))
          .Field("range", Rounded(cause.calls->range))
          .Optional("tier", cause.owner.label);
      if (const auto& misses = cause.calls->misses)
        json.Field("cache", misses->cache.empty() ? cause.tier() : misses->cache);
    });
  }
}

void WriteCause(JsonWriter& json, const Cause& cause) {
  WriteShare(json, cause);
  if (cause.share_error > 0) json.Field("share_error", Rounded(cause.share_error));
  const int64_t caused = std::llround(std::min(cause.caused, cause.ns));
  json.Field("direct_ns", std::llround(cause.ns) - caused)
      .Field("caused_ns", caused)
      .Field("evidence", EvidenceOf(cause) == Evidence::kProven ? "proven" : "inferred")
      .IfAny("endpoint", cause.owner.endpoint)
      .IfAny("library_function", cause.where.library);
  WriteCalls(json, cause);
  if (const auto& operation = cause.operation; operation && operation->range > 0) {
    json.Object("operation_calls", [&] {
      json.Optional("caller", operation->caller)
          .Optional("baseline_ns", operation->baseline)
          .Field("range_ns", operation->range);
    });
  }
  if (cause.pool) json.Object("pool", [&] { WritePool(json, *cause.pool); });
  if (const auto& blocker = cause.blocker) {
    json.Object("blocker", [&] {
      json.Field("holds", std::array{"event_loop", "workers", "lock", "pool"}[blocker->held])
          .Field("tier", blocker->tier)
          .Field("host", blocker->host)
          .IfAny("endpoint", blocker->endpoint)
          .IfAny("function", blocker->function);
    });
  }
  if (const auto& ceiling = cause.ceiling) {
    json.Object("limit", [&] {
      json.Field("tier", ceiling->tier)
          .Field("callee", ceiling->callee)
          .Field("calls", ceiling->calls);
    });
  }
  if (const auto& found = cause.reconnects) {
    json.Object("new_connections", [&] {
      json.Field("callee", found->callee)
          .Field("baseline", Rounded(found->baseline))
          .Field("range", Rounded(found->range));
    });
  }
  if (const auto& client = cause.holder_serves) {
    json.Object("holder_serves", [&] {
      json.IfAny("tier", client->tier)
          .IfAny("host", client->host)
          .IfAny("address", client->address)
          .IfAny("operation", client->operation);
      if (client->idle) json.Field("idle", true);
      if (client->only_suspected) json.Field("suspected", true);
    });
  }
  if (const auto& ceased = cause.ceased) {
    json.Object("ceased_calls", [&] {
      json.Field("callee", ceased->callee).Field("since_ns", StartOf(ceased->last + 1));
    });
  }
  if (const Place& ahead = cause.owner.ahead; ahead.known()) {
    json.Object("leads_to", [&] {
      json.Field("tier", ahead.tier)
          .Optional("host", ahead.host)
          .Field("kind", kKindNames[static_cast<size_t>(ahead.kind)])
          .IfAny("function", cause.ahead_where.function);
      WriteStacks(json, "stack", "stacks", cause.ahead_where);
    });
  }
  WriteStacks(json, "stack", "stacks", cause.where);
  WriteStacks(json, "holder_stack", "holder_stacks", cause.holder_where);
  if (cause.open_hops > 0) json.Field("open_hops", cause.open_hops).Field("open_ns", cause.open_ns);
  json.Array("examples", cause.examples, [&](RequestId id) { json.Value(IdText(id)); })
      .Objects("via", cause.via, [&](const Cause& via) { WriteShare(json, via); });
}

void WriteLaunch(JsonWriter& json, const Launch& launch) {
  json.Field("tier", launch.tier).Field("host", launch.host).Field("at_ns", StartOf(launch.window));
}

void WriteFailures(JsonWriter& json, const Failures& failures) {
  json.Optional("endpoint", failures.endpoint)
      .Optional("tier", failures.tier)
      .Optional("host", failures.host)
      .Field("baseline", Rounded(failures.baseline))
      .Field("range", Rounded(failures.range))
      .Objects("causes", failures.culprits, [&](const Culprit& each) { WriteCulprit(json, each); });
}

}  // namespace stitch
