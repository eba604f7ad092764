// Runs the stitcher's hot code during the build, so that the compiler can count its branches.
#include <deque>
#include <map>

#include "explain/summary.h"
#include "join/local_join.h"
#include "lab/fleet/fleet.h"
#include "slice/slicer.h"

namespace stitch {
namespace {

void Stitch(const fleet::Options& options) {
  std::deque<Slicer> slicers;
  std::map<Window, std::vector<Bytes>> records;
  fleet::Simulate(options, nullptr, [&](const std::vector<std::string>& batches, Nanos) {
    std::vector<SlicedWindow> sliced;
    for (size_t i = 0; i < batches.size(); ++i) {
      if (i == slicers.size()) slicers.emplace_back(WindowOf(options.start));
      slicers[i].Push(batches[i], sliced);
    }
    for (const SlicedWindow& window : sliced) records[window.window].push_back(window.records);
  });
  LocalJoin join(3, kSkewWindows);
  for (const auto& [window, hosts] : records) join.AddRecords(window, hosts);
  Summary all;
  for (const Piece& piece :
       join.Settle({records.begin()->first, records.rbegin()->first + 1}, true)) {
    all.Merge(piece.summary.view());
  }
}

}  // namespace
}  // namespace stitch

int main() {
  using stitch::fleet::Shape;
  for (const Shape shape : {Shape::kFleet, Shape::kLean}) {
    stitch::Stitch({.duration = 3 * stitch::kSecond, .seed = 987, .shape = shape});
  }
}
