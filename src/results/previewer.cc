#include "results/previewer.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;
// A new chain joins this many windows again, since a node that died took its pieces with it.
constexpr Window kRedoWindows = 16;
// Live answers that are further behind than this skip ahead, and leave the gap to the final chain.
constexpr Window kMostBehind = 60;
constexpr int kMostEras = 64;

}  // namespace

void Previewer::Poke(const Front& front) {
  const Nanos now = site_.loop.Steady();
  const Window sealed_before = EndOf(site_.catalogs.sealed);
  pacer_.Observe(front, sealed_before, now);
  if (chain_ && chain_->Broken()) chain_.reset();
  if ((chain_ && chain_->busy()) || now < not_before_) return;

  const Window clock = WindowOf(site_.loop.Wall());
  const Window from = std::max(sealed_before, EndOf(site_.catalogs.provisional));
  const Window due = pacer_.Due(front, from, clock);
  if (due <= from) return;

  const bool skip = due - from > kMostBehind && clock - due < kMostBehind;
  if (!chain_ || chain_->next() < sealed_before || skip) {
    Window keep_from = from - sealed_before <= kRedoWindows ? sealed_before : from;
    if (skip) keep_from = due - kRedoWindows;
    chain_ = std::make_shared<Chain>(
        site_, Chain::Options{.provisional = true,
                              .first = std::max(sealed_before, keep_from - kSkewWindows),
                              .keep_from = keep_from,
                              .failures = failures_});
  }
  chain_->Advance({due}, [this, now](const std::optional<Settled>& settled) {
    if (settled)
      pacer_.NoteStep(settled->windows.end - settled->windows.begin, site_.loop.Steady() - now);
    Record(settled);
  });
}

void Previewer::Record(const std::optional<Settled>& settled) {
  changed_();
  if (!settled) {
    failures_ += chain_->Broken();
    not_before_ = site_.loop.Steady() + kRetryDelay * std::clamp(failures_, 1, 20);
    return;
  }
  failures_ = 0;
  wire::Catalog& catalog = site_.catalogs.provisional;
  Extend(catalog, *settled);
  auto& eras = *catalog.mutable_eras();
  while (eras.size() > kMostEras || eras[0].windows().end() <= EndOf(site_.catalogs.sealed)) {
    eras.erase(eras.begin());
    if (eras.empty()) break;
  }
  // From the clock, so that a coordinator that never heard of the last catalog still replaces it.
  catalog.set_version(std::max<uint64_t>(catalog.version() + 1, site_.loop.Wall()));
}

}  // namespace stitch::results
