#include "analysis/slice/link/handles.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxHandles = 1 << 17;

}  // namespace

Handle& HandleOf(Host& host, Id process, uint32_t bits) {
  const Id id = std::max<Id>(bits + static_cast<Id>(Mix(process)), 1);
  Handle& handle = host.tasks.handles[id];
  if (handle.process != process || handle.seen <= host.last_gap) handle = {id, process};
  handle.seen = host.now;
  return handle;
}

void TidyHandles(Host& host) {
  const bool crowded = host.tasks.handles.size() > kMaxHandles;
  host.tasks.handles.RemoveIf([&](const Handle& handle) {
    if (crowded && host.now - handle.seen > kSecond) return true;
    const Thread* task = host.threads.Find(handle.task);
    return (task == nullptr || task->ended) && host.objects.Find(handle.socket) == nullptr &&
           host.jobs.Find(handle.offer.request) == nullptr &&
           (handle.early_claims.empty() ||
            host.jobs.Find(handle.early_claims.back().job) == nullptr);
  });
}

}  // namespace stitch::slice
