#include "analysis/slice/link/tidy.h"

namespace stitch::slice {
namespace {

constexpr size_t kMaxHandles = 1 << 17;

}  // namespace

void TidyHandles(Host& host) {
  const bool crowded = host.link.handles.size() > kMaxHandles;
  host.link.handles.RemoveIf([&](const Handle& handle) {
    if (crowded && host.now - handle.seen > kSecond) return true;
    const Thread* task = host.threads.Find(handle.task);
    return (task == nullptr || task->ended) && host.objects.Find(handle.socket) == nullptr &&
           host.jobs.Find(handle.offer.request) == nullptr &&
           (handle.early_claims.empty() ||
            host.jobs.Find(handle.early_claims.back().job) == nullptr);
  });
}

}  // namespace stitch::slice
