// Makes a long history out of a short one, to time questions. Stitching a day of 600 hosts would
// take hours of CPU.
#include <future>

#include "base/core/hash.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "base/system/system.h"
#include "cluster/control/seal_pages.h"
#include "cluster/results/store/catalog.h"
#include "cluster/results/store/rollup.h"

namespace stitch {
namespace {

using namespace results;

constexpr uint64_t kSegmentBytes = 64 << 20;
constexpr Window kBlockWindows = 4;
constexpr Window kEdgeWindows = 4;  // At each end of a run, in which its traffic is not steady.

struct Flags {
  std::filesystem::path data;
  Nanos length = 24 * 3600 * kSecond;
  Nanos every = 2 * 3600 * kSecond;
};

MetaStore::Outcome Run(SystemLoop& loop, MetaStore& meta, const MetaStore::Transaction& work) {
  std::promise<std::optional<MetaStore::Outcome>> promise;
  loop.Post([&] { meta.Run(work, [&](auto outcome) { promise.set_value(std::move(outcome)); }); });
  const auto outcome = promise.get_future().get();
  if (!outcome) throw Error("cannot use the stitcher's metadata");
  return *outcome;
}

// `own` follows `windows`, and recurs once in each `period` of them.
void Fill(BlockStore& store, const Series& made, WindowRange windows, Window period,
          const std::vector<std::vector<Entry>>& own) {
  const Window size = std::ssize(own);
  Block block{made, {windows.begin, windows.begin}, WallClock()};
  for (Window window = windows.begin; window < windows.end; ++window) {
    const Window back = (windows.end + size - 1 - window) % period;
    for (const Entry& entry : own[back < size ? size - 1 - back : window % (size / 2)]) {
      // A search for the slowest would have to open hundreds of equal peaks.
      if (back < size || entry.field != Field::kPeaks)
        block.entries.emplace_back(entry).window = window;
    }
    ++block.windows.end;
    if (block.windows.end % kBlockWindows != 0 && block.windows.end < windows.end) continue;
    store.Append({&block, 1}, 0);
    block.entries.clear();
    block.windows.begin = block.windows.end;
  }
  while (RollUp(store, store.Held(), made, windows).stored) continue;
}

int Repeat(const Flags& flags) {
  if (!std::filesystem::exists(flags.data / "alone"))
    throw UsageError("{} is not the folder of a lone stitcher", flags.data.string());
  const auto disk = OpenDisk(flags.data);
  const auto loop = StartLoop();
  const auto meta = OpenLocalMetaStore(*loop, flags.data / "alone");
  const StopsLoop stops_loop(*loop);
  const auto stored =
      Run(*loop, *meta, {.reads = {kSealKey, std::string(kSealPagePrefix)}}).entries;
  const auto head = std::ranges::find(stored, kSealKey, &MetaStore::Entry::key);
  pb::Seal seal;
  if (head == stored.end() || !seal.ParseFromString(head->value)) throw Error("it has no seal");
  seal = JoinSeal(seal, stored);
  wire::Catalog catalog = ParseCatalog(seal.payload());

  const WindowRange steady{std::max(catalog.data_from() + kEdgeWindows, catalog.floors().graphs()),
                           EndOf(catalog) - kEdgeWindows};
  if (steady.end - steady.begin < 2 || steady.end - steady.begin > WindowOf(flags.every))
    throw UsageError("its final results must last from some seconds to --every");
  BlockStore store(*disk, loop->Get([&] { return loop->Random(); }), kSegmentBytes);
  store.Open();
  std::vector<std::vector<Entry>> own(steady.end - steady.begin);
  for (const EraSpan& span : Catalogs{catalog}.Spans(Category::kKept, steady)) {
    for (uint32_t i = 0; i < span.partitions; ++i) {
      Block all = store.Read(span.Of(i, Category::kKept), span.windows, {.bytes = SIZE_MAX});
      for (Entry& entry : all.entries) own[entry.window - steady.begin].push_back(std::move(entry));
    }
  }

  // A new era goes before the others, and takes the place of the run's unsteady start.
  const WindowRange windows{steady.begin - WindowOf(flags.length), steady.begin};
  const Series made{.era = Mix(windows.begin)};
  Fill(store, made, windows, WindowOf(flags.every), own);
  const auto later = Catalogs{catalog}.Spans(Category::kKept, {windows.end, EndOf(catalog)});
  catalog.clear_eras();
  *catalog.add_eras() = StretchOf(made.era, 1, windows).era();
  for (const EraSpan& span : later)
    *catalog.add_eras() = StretchOf(span.era, span.partitions, span.windows).era();
  catalog.set_data_from(windows.begin + 1);
  catalog.mutable_floors()->set_kept(windows.begin);
  catalog.mutable_floors()->set_graphs(windows.end);
  catalog.clear_seam();
  catalog.set_bounded_from(windows.begin);
  seal.clear_payload();
  seal.clear_pages();
  SetPayload(seal, SerializeInPages(catalog));
  MetaStore::Transaction write;
  for (const auto& [key, value] : SplitSeal(seal)) write.writes.push_back({key, value});
  Run(*loop, *meta, write);
  return 0;
}

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--data", flags->data, "The folder of a lone stitcher that is stopped")
      ->required();
  AddDurationFlag(command, "--length", flags->length, "How much history to put before its results");
  AddDurationFlag(command, "--every", flags->every,
                  "How often all of them recur. Their first half fills the rest");
  return [flags] { return Repeat(*flags); };
}

const Command kRepeat(43, "repeat", "Repeat a stitcher's results into its past", Declare);

}  // namespace
}  // namespace stitch
