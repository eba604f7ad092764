#include "trace/collector/framing/notes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <charconv>
#include <utility>

#include "trace/collector/queues/queue_name.h"
#include "trace/collector/secret.h"
#include "trace/event/asker.h"
#include "trace/event/operation_name.h"

namespace stitch::framing {
namespace {

constexpr uint32_t kTicksToAge = 300;

// A query's list of columns says least, and goes first. The id tells those apart that then look
// alike, and finds the whole.
std::string Shortened(std::string shape, uint64_t id) {
  if (shape.size() <= kMaxNameBytes) return shape;
  if (const size_t from = shape.find(" from "); shape.starts_with("select ") && from != shape.npos)
    shape.replace(0, from, "select ...");
  constexpr size_t kEachEnd = (kMaxNameBytes - 24) / 2;
  if (shape.size() > 2 * kEachEnd) {
    const size_t cut = shape.rfind(' ', kEachEnd) + 1;
    shape.replace(cut, shape.find(' ', shape.size() - kEachEnd) - cut, "...");
  }
  return WithStatementId(shape, id);
}

// The header is a version, the trace id, the parent's id and flags, in hexadecimal between dashes.
void ReadTraceparent(const std::string& header, ObjectInfo& trace) {
  if (header.size() < 55 || header[2] != '-' || header[35] != '-' || header[52] != '-') return;
  const std::string digits = header.substr(3, 32) + header.substr(53, 2);
  uint64_t parent = 0;
  if (!std::ranges::all_of(digits, absl::ascii_isxdigit) || digits.find_first_not_of('0') >= 32 ||
      std::from_chars(&header[36], &header[52], parent, 16).ptr != &header[52])
    return;
  trace.key = parent;
  trace.label = absl::HexStringToBytes(digits);
}

}  // namespace

Notes::Notes(Catalog& catalog, std::function<Id()> new_id, const CollectorOptions& options)
    : catalog_(catalog),
      new_id_(std::move(new_id)),
      name_routes_(options.name_routes),
      name_statements_(options.name_statements),
      name_clients_(options.name_clients),
      served_{Routes(name_routes_)},
      called_{Routes(name_routes_)},
      queues_{Routes(name_routes_)} {}

void Notes::UseSecret(const std::string& secret) {
  if (secret == secret_) return;
  secret_ = secret;
  for (Table* table : {&served_, &called_, &operations_, &lookups_, &queues_}) table->known.clear();
}

Id Notes::IdOf(Known& known, const auto& define) {
  known.used = true;
  if (known.id != 0 && known.epoch == catalog_.epoch()) return known.id;
  if (known.id == 0) {
    known.definition = define();
    if (known.definition.key == 0) return 0;
    known.id = new_id_();
  }
  known.epoch = catalog_.epoch();
  catalog_.Define(ObjectInfo{.id = known.id,
                             .kind = ObjectKind::kEndpoint,
                             .key = known.definition.key,
                             .label = known.definition.label});
  return known.id;
}

Id Notes::IdOfPublic(Table& table, std::string_view name) {
  const uint64_t hash = HashBytes(name);
  return IdOf(table.known[hash], [&] { return Definition{hash, std::string(name)}; });
}

Routes::InCode Notes::CodeOf(Id thread) {
  return [this, thread](std::string text) {
    return code_.Has(std::move(text), catalog_.AskerOf(thread));
  };
}

Id Notes::EndpointOf(const RequestHead& head, Framing framing, bool served, Id thread) {
  Table& table = served ? served_ : called_;
  const bool is_grpc =
      framing == Framing::kHttp2 && head.is_grpc.value_or(NamesPackagedService(head.target));
  const std::string_view name =
      table.routes.Name(head.method, head.target, is_grpc, CodeOf(thread));
  const std::string_view pattern = table.routes.pattern(), outline = table.routes.outline();
  const bool named = name == pattern, common = table.routes.is_common();
  const uint64_t hash = HashBytes(pattern);
  const uint64_t form = common ? hash : Mix(hash, named ? 1 : HashBytes(outline));
  if (!table.HasRoomFor(form)) return IdOfPublic(table, "OTHER /**");
  return IdOf(table.known[form], [&] {
    const uint64_t key = common            ? hash
                         : secret_.empty() ? (named ? hash : 0)
                                           : KeyedHash(secret_, pattern);
    return Definition{key, named ? std::string(name) : WithStatementId(outline, key)};
  });
}

Id Notes::OperationOf(const Operation& operation) {
  const statements::Statement& statement = operation.statement;
  if (name_routes_ && !operation.subject.empty()) {
    operations_.routes.Name("GET", "/" + operation.subject, false);
    const std::string_view path = operations_.routes.pattern();
    const std::string name = fmt::format("{} {}", statement.verb, path.substr(path.find('/') + 1));
    if (operations_.HasRoomFor(HashBytes(name))) return IdOfPublic(operations_, name);
  }
  const uint64_t hash = HashBytes(statement.shape);
  if (statement.shape.empty() || !operations_.HasRoomFor(hash) ||
      (secret_.empty() && !name_statements_))
    return IdOfPublic(operations_, statement.verb);
  return IdOf(operations_.known[hash], [&] { return Define(statement); });
}

Id Notes::QueueOf(std::string_view queue, Id thread) {
  const queues::QueueName name(queue, queues_.routes, CodeOf(thread));
  const uint64_t hash = HashBytes(name.pattern);
  const uint64_t form = name.common ? hash : Mix(hash, name.may_leave);
  if (!queues_.HasRoomFor(form)) return IdOfPublic(queues_, "**");
  return IdOf(queues_.known[form], [&] {
    const uint64_t key = name.common       ? hash
                         : secret_.empty() ? 0
                                           : KeyedHash(secret_, name.pattern);
    return Definition{key, name.may_leave ? name.pattern : ""};
  });
}

Id Notes::LookupOf(std::span<const std::string> labels) {
  if (name_routes_ && !labels.empty()) {
    lookups_.routes.Name("GET", "/" + absl::StrJoin(labels.rbegin(), labels.rend(), "/"), false);
    const std::string path(lookups_.routes.pattern());
    const std::vector<std::string> parts = absl::StrSplit(path, '/');
    const std::string name =
        "DNS lookup of " + absl::StrJoin(parts.rbegin(), parts.rend() - 1, ".");
    if (lookups_.HasRoomFor(HashBytes(name))) return IdOfPublic(lookups_, name);
  }
  return IdOfPublic(lookups_, "DNS lookup");
}

// The id is the same whether it is named or not, so that its history holds when the flag is set.
Notes::Definition Notes::Define(const statements::Statement& statement) {
  const uint64_t id = KeyedHash(secret_.empty() ? own_secret_ : secret_, statement.shape);
  book_.Add(id, statement.shape);
  return {id,
          name_statements_ ? Shortened(statement.shape, id) : WithStatementId(statement.verb, id)};
}

Id Notes::TraceOf(const RequestHead& head) {
  ObjectInfo info{.kind = ObjectKind::kTrace};
  if (name_routes_) ReadTraceparent(head.traceparent, info);
  if (const std::string asker = name_clients_ ? head.client.Encode() : ""; !asker.empty()) {
    info.label.resize(kTraceBytes);
    info.label += asker;
  }
  if (info.label.empty()) return 0;
  const Id id = info.id = new_id_();
  catalog_.Define(std::move(info));
  return id;
}

void Notes::Tick() {
  if (++ticks_ % kTicksToAge != 0) return;
  for (Table* table : {&served_, &called_, &operations_, &lookups_, &queues_}) {
    table->routes.Age();
    absl::erase_if(table->known,
                   [](auto& entry) { return !std::exchange(entry.second.used, false); });
  }
}

}  // namespace stitch::framing
