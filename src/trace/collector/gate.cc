#include "trace/collector/gate.h"

#include <utility>

#include "trace/event/asker.h"
#include "trace/event/plain_data.h"

namespace stitch {

// Both list every field, so that a new one does not compile until it is dealt with here.
ThreadInfo Gate::Pass(ThreadInfo thread) const {
  auto& [id, process, tid, pid, traced, name, tier, inner_pid, unit, task] = thread;
  if (kernel_only_) {
    inner_pid = 0;
    unit.clear();
  }
  for (std::string* text : {&name, &tier, &unit}) *text = NameWithoutPlainData(std::move(*text));
  return thread;
}

ObjectInfo Gate::Pass(ObjectInfo object) const {
  auto& [id, kind, accepted, paired, key, process, local, remote, label] = object;
  if (!label.empty()) label = LabelOf(kind, std::move(label));
  return object;
}

std::string Gate::LabelOf(ObjectKind kind, std::string label) const {
  switch (kind) {
    case ObjectKind::kTcp:
    case ObjectKind::kPipe:
    case ObjectKind::kEventFd:
      return "";
    case ObjectKind::kFutex:
    case ObjectKind::kStack:
      return NameWithoutPlainData(std::move(label));
    // These may have an id or a network's address, which can be all digits.
    case ObjectKind::kUnix:
    case ObjectKind::kFile:
    case ObjectKind::kOther:
      return WithoutPlainData(std::move(label));
    case ObjectKind::kEndpoint:
      return kernel_only_ ? "" : WithoutPlainData(std::move(label));
    case ObjectKind::kTrace:
      if (!names_routes_ && !names_clients_) return "";
      if (!names_routes_) label.replace(0, kTraceBytes, kTraceBytes, '\0');
      return names_clients_ ? label : label.substr(0, kTraceBytes);
  }
  return "";
}

}  // namespace stitch
