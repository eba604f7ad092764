#include "cluster/results/store/scrubber.h"

namespace stitch::results {
namespace {

constexpr size_t kFirstPassBytes = 4 << 20;
constexpr size_t kLaterBytes = 128 << 10;
constexpr Nanos kLaterRest = 500 * kMillisecond;

}  // namespace

void Scrubber::Start() {
  pass_end_ = EndOf(context_.catalogs.sealed);
  series_ = {};
  window_ = 0;
  Continue();
}

void Scrubber::Continue() {
  const auto more = std::make_shared<bool>();
  context_.loop.Offload(
      kDiskJob,
      [this, more, catalogs = context_.catalogs,
       bytes = verified_ ? kLaterBytes : kFirstPassBytes] { *more = ReadSome(catalogs, bytes); },
      [this, more, began = context_.loop.Steady()] {
        verified_ |= !*more;
        // Resting as long as the read took leaves at least half of the disk to ingest.
        context_.loop.After(verified_ ? kLaterRest : context_.loop.Steady() - began,
                            [this, more] { *more ? Continue() : Start(); });
      });
}

bool Scrubber::ReadSome(const Catalogs& catalogs, size_t bytes) {
  const Holdings held = context_.store.Held();
  const Needs needs(catalogs);
  for (auto at = held.lower_bound(series_); at != held.end(); ++at) {
    if (at->first != std::exchange(series_, at->first)) window_ = 0;
    const WindowRange rest = Overlap(needs.Of(series_), {window_, pass_end_});
    const WindowSet unread = at->second & AsInterval(rest);
    if (!series_.durable() || unread.empty()) continue;
    window_ = context_.store.Read(series_, AsRange(*unread.begin()), {.bytes = bytes}).windows.end;
    return true;
  }
  return false;
}

}  // namespace stitch::results
