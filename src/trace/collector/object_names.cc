#include "trace/collector/object_names.h"

#include <fmt/core.h>
#include <fmt/format.h>

#include "trace/collector/bpf/records.h"
#include "trace/event/endpoint.h"
#include "trace/event/names.h"

namespace stitch {

std::string ObjectNames::LabelOf(ObjectKind kind, std::string_view path) const {
  if (path.empty()) return "";
  const bool is_file = kind == ObjectKind::kFile;
  // The last part of a path that was cut may be a folder.
  const bool shown = named_ && path.size() < NAME_BYTES - 1;
  const std::string label =
      shown ? WithoutData(path.substr(path.rfind('/') + 1))
            : fmt::format("{} {:016x}", is_file ? "file" : "socket", HashOf(path));
  return is_file ? kVetted + label : label;
}

Endpoint ObjectNames::EndpointOf(std::string_view path) const {
  return UnixEndpoint(fmt::to_string(HashOf(path)));
}

uint64_t ObjectNames::HashOf(std::string_view path) const {
  // The blank keeps this hash from being that of a gRPC method.
  return KeyedHash(secret_, fmt::format(" {}", path));
}

}  // namespace stitch
