#include <memory>
#include <nlohmann/json.hpp>

#include "base/core/error.h"
#include "base/program/program.h"
#include "trace/event/awaited.h"
#include "trace/event/endpoint.h"
#include "trace/event/names.h"
#include "trace/event/plain_data.h"
#include "trace/event/recording.h"
#include "trace/event/socket_state.h"

namespace stitch {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kTypes = {"enter",    "exit",   "switch_out", "switch_in", "wake",   "arrive",
                               "fork",     "exec",   "end",        "gap",       "frame",  "note",
                               "task",     "sample", "socket",     "state",     "serves", "code",
                               "cpu_wait", "queue",  "message"};
constexpr std::array kOps = {"other",   "read",       "write", "peek",       "accept",
                             "connect", "close",      "poll",  "futex_wait", "futex_wake",
                             "sleep",   "yield",      "sync",  "file_lock",  "file_unlock",
                             "signal",  "wait_child", "uring"};
constexpr std::array kOffs = {"preempted", "sleeping", "disk", "throttled"};
constexpr std::array kKinds = {"tcp",  "unix",  "pipe",     "eventfd", "futex",
                               "file", "other", "endpoint", "trace",   "stack"};
constexpr std::array kFlags = {"unsure", "bitset", "pi", "timed", "on_stack"};
constexpr std::array kLockFlags = {"", "shared", "ranged", "", ""};
static_assert(kTypes.size() == size_t(kLastType) + 1 && kOps.size() == size_t(Op::kUring) + 1 &&
              kKinds.size() == size_t(kLastObjectKind) + 1);

Json Describe(const BatchHeader& header) {
  Json lost = Json::object();
  for (size_t reason = 0; reason < header.lost.size(); ++reason) {
    if (header.lost[reason] != 0) lost[std::string(kLossNames[reason])] = header.lost[reason];
  }
  return {{"type", "batch"},
          {"host", header.host},
          {"sequence", header.sequence},
          {"events", header.events},
          {"begin", header.begin},
          {"progress", header.progress},
          {"clock_offset", header.clock_offset},
          {"lost", lost},
          {"missed_switches", header.missed_switches},
          {"epoch", header.epoch},
          {"blind", header.blind},
          {"last", header.last}};
}

Json Describe(const ThreadInfo& thread) {
  return {{"type", "thread"},
          {"id", thread.id},
          {"process", thread.process},
          {"tid", thread.tid},
          {"pid", thread.pid},
          {"traced", thread.traced},
          {"name", WithoutData(thread.name)},
          {"tier", NameWithoutPlainData(thread.tier)},
          {"inner_pid", thread.inner_pid},
          {"unit", NameWithoutPlainData(thread.unit)},
          {"task", thread.task}};
}

// Collectors before this version of batches sent a Unix socket's path as it was.
constexpr uint8_t kFirstVettedVersion = 4;

std::string_view ShownLabel(const ObjectInfo& object, uint8_t version) {
  if (object.kind == ObjectKind::kFile) return ShownFileName(object.label);
  if (object.kind != ObjectKind::kUnix || object.label.empty()) return object.label;
  return version < kFirstVettedVersion ? "socket" : std::string_view(object.label);
}

Json Describe(const ObjectInfo& object, uint8_t version) {
  Json line = {{"type", "object"},
               {"id", object.id},
               {"kind", kKinds[size_t(object.kind)]},
               {"key", fmt::format("{:#x}", object.key)},
               {"label", ShownLabel(object, version)}};
  if (object.kind == ObjectKind::kStack || object.kind == ObjectKind::kFutex)
    line["label"] = NameWithoutPlainData(object.label);
  if (object.kind == ObjectKind::kFutex) line["process"] = object.process;
  if (object.kind == ObjectKind::kTcp || object.kind == ObjectKind::kUnix)
    line["accepted"] = object.accepted;
  if (object.kind == ObjectKind::kUnix) line["paired"] = object.paired;
  if (object.kind == ObjectKind::kTcp) {
    line["local"] = EndpointText(object.local);
    line["remote"] = EndpointText(object.remote);
  }
  return line;
}

Json Describe(const Event& event) {
  Json line = {{"type", kTypes[size_t(event.type)]},
               {"time", event.time},
               {"thread", event.thread},
               {"object", event.object}};
  if (event.type == Type::kSwitchOut)
    line["off"] = event.flags < kOffs.size() ? kOffs[event.flags] : "unknown";
  if (event.type == Type::kState && event.flags < kSocketStateNames.size())
    line["state"] = kSocketStateNames[event.flags];
  if (event.type == Type::kArrive) line["position"] = event.position;
  if (event.type == Type::kSwitchIn && event.position != 0)
    line.update({{"last_traced", event.position}, {"untraced_ns", event.value * kUntracedUnit}});
  if (event.type > Type::kGap) {
    line.update({{"op", kOps[size_t(event.op)]},
                 {"position", event.position},
                 {"value", event.value},
                 {"bits", event.flags},
                 {"detail", event.syscall}});
  }
  if (event.type != Type::kEnter && event.type != Type::kExit) return line;
  line.update({{"op", kOps[size_t(event.op)]},
               {"syscall", event.syscall},
               {"position", event.position},
               {"value", event.value},
               {"flags", Json::array()}});
  const auto& flags =
      event.op == Op::kFileLock || event.op == Op::kFileUnlock ? kLockFlags : kFlags;
  for (size_t bit = 0; bit < flags.size(); ++bit) {
    if ((event.flags >> bit & 1) != 0) line["flags"].push_back(flags[bit]);
  }
  if (event.op == Op::kFutexWait && AwaitedOf(event) != Awaited::kUnknown)
    line["awaited"] = std::array{"", "lock", "place", "news"}[size_t(AwaitedOf(event))];
  return line;
}

// Escaped to ASCII, since a traced name may hold anything.
std::string Text(const Json& value) {
  return value.dump(-1, ' ', true, Json::error_handler_t::replace);
}

void Print(const Json& line, bool json) {
  if (json) return fmt::print("{}\n", Text(line));
  std::string text = fmt::format("{:10}", line["type"].get<std::string>());
  for (const auto& [name, value] : line.items()) {
    const std::string shown = Text(value);
    if (name != "type" && !value.empty() && shown != "0" && shown != R"("")")
      text += fmt::format(" {}={}", name, shown);
  }
  fmt::print("{}\n", text);
}

struct Options {
  std::string path;
  bool json = false;
  bool definitions_only = false;
};

int Dump(const Options& options) {
  RecordingReader recording(options.path);
  Batch batch;
  while (const std::optional<Bytes> bytes = recording.Next()) {
    try {
      DecodeBatch(bytes->view(), batch);
    } catch (const Error& error) {
      throw Error("{}: {}", recording.Place(), error.what());
    }
    Print(Describe(batch.header), options.json);
    for (const ThreadInfo& thread : batch.threads) Print(Describe(thread), options.json);
    for (const ObjectInfo& object : batch.objects)
      Print(Describe(object, batch.header.version), options.json);
    if (options.definitions_only) continue;
    for (const Event& event : batch.events) Print(Describe(event), options.json);
  }
  return 0;
}

const Command kDump(34, "dump", "Print a recording's raw events",
                    [](CLI::App& command) -> Command::Run {
                      auto options = std::make_shared<Options>();
                      command.add_option("file", options->path, "A recording")->required();
                      command.add_flag("--json", options->json, "Print JSON, one object per line");
                      command.add_flag("--no-events", options->definitions_only,
                                       "Only batch headers, threads and objects");
                      return [options] { return Dump(*options); };
                    });

}  // namespace
}  // namespace stitch
