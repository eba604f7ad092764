#include "trace/collector/calls/descriptors.h"

#include <algorithm>

namespace stitch {
namespace {

constexpr size_t kMostEntries = 1 << 17;

}  // namespace

// A pid outlasts an exec, as descriptors do. A process outside our namespace has none.
uint64_t Descriptors::ProcessOf(Id thread) const {
  const ThreadInfo* info = catalog_.FindThread(thread);
  if (info == nullptr) return 0;
  return info->pid != 0 ? info->pid : uint64_t{info->process} << 32;
}

void Descriptors::Release(Id object) {
  catalog_.Hold(object, -1);
  last_uses_[object % last_uses_.size()] = {};
}

void Descriptors::Note(const LastUse& use) {
  const uint64_t process = ProcessOf(use.thread);
  if (process == 0 || use.object == 0) return;
  // The tables of processes that left the scope, or whose end was lost, would stay for ever.
  if (entries_ >= kMostEntries) {
    for (const auto& [each, table] : std::exchange(tables_, {})) {
      for (const auto& [fd, entry] : table) Release(entry.object);
    }
    entries_ = 0;
  }
  const auto [place, fresh] = tables_[process].try_emplace(use.fd);
  Entry& entry = place->second;
  if (entry.object == use.object) return;
  entries_ += fresh ? 1 : 0;
  if (!fresh) Release(entry.object);
  catalog_.Hold(use.object, 1);
  entry = {use.object, entry.object};
}

Id Descriptors::Close(Id thread, uint32_t fd, Id successor) {
  const auto table = tables_.find(ProcessOf(thread));
  if (table == tables_.end()) return 0;
  const auto found = table->second.find(fd);
  if (found == table->second.end()) return 0;
  const Id object = found->second.object;
  if (object == successor) {
    const Id previous = std::exchange(found->second.previous, 0);
    return catalog_.FindObject(previous) != nullptr ? previous : 0;
  }
  Release(object);
  table->second.erase(found);
  if (table->second.empty()) tables_.erase(table);
  --entries_;
  return object;
}

std::vector<Id> Descriptors::CloseAll(Id thread) {
  std::vector<Id> objects;
  const auto table = tables_.extract(ProcessOf(thread));
  if (table.empty()) return objects;
  for (const auto& [fd, entry] : table.mapped()) {
    Release(entry.object);
    objects.push_back(entry.object);
  }
  entries_ -= objects.size();
  std::ranges::sort(objects);
  return objects;
}

}  // namespace stitch
