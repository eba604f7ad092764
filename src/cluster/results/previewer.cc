#include "cluster/results/previewer.h"

#include <algorithm>

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 50 * kMillisecond;
// A new chain joins this many windows again, since a node that died took its pieces with it.
constexpr Window kRedoWindows = WindowOf(8 * kSecond);
constexpr int kMostEras = 64;

}  // namespace

void Previewer::Poke(const Front& front, const Chains& chains) {
  const Nanos now = site_.loop.Steady();
  pacer_.Observe(front, chains, now);
  if (chain_ && chain_->failed()) {
    timeouts_ += chain_->timed_out();
    not_before_ = now + kRetryDelay * std::min(++failures_, 20);
  }
  if (chain_ && chain_->Broken()) chain_.reset();
  while (const auto step = chain_ ? chain_->Store() : std::nullopt) Record(*step);
  if (chain_ ? chain_->CanJoin() : now >= not_before_) Join(front);
}

void Previewer::Join(const Front& front) {
  const Window sealed_before = EndOf(site_.catalogs.sealed);
  const Window clock = WindowOf(site_.view.Now());
  const Window from = std::max(
      {sealed_before, EndOf(site_.catalogs.provisional), chain_ ? chain_->position().next : 0});
  const Window due = pacer_.Due(front, from, clock);
  if (due <= from) return;

  const bool skip = due - from > kMostBehind && clock - due < kMostBehind;
  if (!chain_ || chain_->position().next < sealed_before || skip) {
    Window keep_from = from - sealed_before <= kRedoWindows ? sealed_before : from;
    if (skip) keep_from = due - kRedoWindows;
    chain_ = std::make_shared<Chain>(
        site_, Chain::Options{.provisional = true,
                              .first = std::max(sealed_before, keep_from - kSkewWindows),
                              .keep_from = keep_from,
                              .timeouts = timeouts_,
                              .changed = changed_});
  }
  chain_->Join({due});
}

void Previewer::Record(const Chain::Step& step) {
  changed_();
  failures_ = timeouts_ = 0;
  pacer_.NoteStep(step.settled.windows.end - step.settled.windows.begin, step.join_time);
  wire::Catalog& catalog = site_.catalogs.provisional;
  Extend(catalog, step.settled);
  auto& eras = *catalog.mutable_eras();
  while (eras.size() > kMostEras || eras[0].windows().end() <= EndOf(site_.catalogs.sealed)) {
    eras.erase(eras.begin());
    if (eras.empty()) break;
  }
  // From the clock, so that a coordinator that never heard of the last catalog still replaces it.
  catalog.set_version(std::max<uint64_t>(catalog.version() + 1, site_.loop.Wall()));
}

}  // namespace stitch::results
