#include "trace/collector/framing/notes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <charconv>
#include <utility>

#include "trace/collector/framing/route_words.h"
#include "trace/collector/secret.h"

namespace stitch::framing {
namespace {

constexpr uint32_t kTicksToAge = 300;

}  // namespace

Id Notes::EndpointOf(const RequestHead& head, Framing framing) {
  const bool is_grpc =
      framing == Framing::kHttp2 && head.is_grpc.value_or(NamesPackagedService(head.target));
  std::string_view name = routes_.Name(head.method, head.target, is_grpc);
  uint64_t key = HashBytes(name);
  if (endpoints_.size() >= kMostEndpoints && !endpoints_.contains(key)) {
    name = "OTHER /**";
    key = HashBytes(name);
  }
  Known& known = endpoints_[key];
  known.used = true;
  if (known.id != 0 && known.epoch == catalog_.epoch()) return known.id;
  if (known.id == 0) {
    const bool keyed = !named_ && !IsImpersonal(name);
    if (keyed && secret_.empty()) return 0;
    known.id = new_id_();
    known.key = keyed ? KeyedHash(secret_, name) : key;
  }
  known.epoch = catalog_.epoch();
  catalog_.Define(ObjectInfo{.id = known.id,
                             .kind = ObjectKind::kEndpoint,
                             .key = known.key,
                             .label = std::string(named_ ? name : "")});
  return known.id;
}

// The header is a version, the trace id, the parent's id and flags, in hexadecimal between dashes.
Id Notes::TraceOf(const RequestHead& head) {
  const std::string& header = head.traceparent;
  if (!named_ || header.size() < 55 || header[2] != '-' || header[35] != '-' || header[52] != '-')
    return 0;
  const std::string digits = header.substr(3, 32) + header.substr(53, 2);
  uint64_t parent = 0;
  if (!std::ranges::all_of(digits, absl::ascii_isxdigit) || digits.find_first_not_of('0') >= 32 ||
      std::from_chars(&header[36], &header[52], parent, 16).ptr != &header[52])
    return 0;
  const Id id = new_id_();
  catalog_.Define(ObjectInfo{.id = id,
                             .kind = ObjectKind::kTrace,
                             .key = parent,
                             .label = absl::HexStringToBytes(digits)});
  return id;
}

void Notes::Tick() {
  if (++ticks_ % kTicksToAge != 0) return;
  routes_.Age();
  absl::erase_if(endpoints_, [](auto& entry) { return !std::exchange(entry.second.used, false); });
}

}  // namespace stitch::framing
