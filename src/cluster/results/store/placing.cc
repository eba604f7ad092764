#include "cluster/results/store/placing.h"

#include <algorithm>
#include <map>

#include "analysis/explain/selector.h"
#include "cluster/control/zones.h"
#include "cluster/results/calls.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/store/overlays.h"

namespace stitch::results {
namespace {

// It doubles each time, so that a cluster whose disks are all busy does not copy to every one.
constexpr Nanos kFirstPatience = 300 * kMillisecond;
constexpr size_t kGraphsForPeaks = 32;  // Times their size.

// Puts blocks on disks, in their order, until enough that are apart have them. A disk that is slow
// is not given up, but the next is asked as well.
class Placing : public std::enable_shared_from_this<Placing> {
 public:
  Placing(Context& context, const wire::Placement& placement, uint32_t partition,
          Letter<wire::PutRequest> request, std::function<void(wire::PutReply)> done)
      : context_(context),
        layout_{{placement.addresses().begin(), placement.addresses().end()},
                placement.partitions(),
                {placement.zones().begin(), placement.zones().end()}},
        copies_(placement.copies()),
        rank_(RankOf(placement)),
        timeout_(placement.timeout_ns()),
        request_(std::move(request)),
        done_(std::move(done)) {
    const std::vector<std::string> holders = layout_.HoldersOf(partition, placement.era());
    const std::vector<std::string> live = LiveAddresses(context.view.state(), false);
    // Those that seem to be down come last, since this node's view may be an old one.
    for (const bool up : {true, false}) {
      for (const std::string& address : holders) {
        if ((std::ranges::count(live, address) > 0) == up) disks_.push_back({address});
      }
    }
    reply_.set_error("too few stitchers can take the copies");
  }

  void Continue() {
    if (!done_) return;
    std::vector<Disk*> chosen;
    Choose(State::kStored, chosen);
    if (chosen.size() == copies_) {
      reply_.clear_error();
      return Finish();
    }
    Choose(State::kAsked, chosen);
    Choose(State::kUnasked, chosen);
    std::vector<Disk*> hopes = chosen;
    Choose(State::kOverdue, hopes);
    if (hopes.size() < copies_) return Finish();
    std::erase_if(chosen, [](const Disk* disk) { return disk->state != State::kUnasked; });
    if (!chosen.empty()) Ask(chosen);
  }

 private:
  enum class State : uint8_t { kUnasked, kAsked, kOverdue, kStored, kFailed };
  struct Disk {
    std::string address;
    State state = State::kUnasked;
  };

  void Choose(State state, std::vector<Disk*>& chosen) {
    for (Disk& disk : disks_) {
      const auto pairs = [&](const Disk* other) {
        return layout_.MayPair(disk.address, other->address);
      };
      if (disk.state == state && chosen.size() < copies_ && std::ranges::all_of(chosen, pairs))
        chosen.push_back(&disk);
    }
  }

  void Ask(const std::vector<Disk*>& disks) {
    for (Disk* disk : disks) {
      disk->state = State::kAsked;
      CallOne(context_.network, disk->address, Ranked(kPut, rank_), request_, timeout_,
              [self = shared_from_this(), disk](const Letter<wire::PutReply>& reply) {
                const std::string& error = reply.head.error();
                disk->state = error.empty() ? State::kStored : State::kFailed;
                if (!error.empty()) self->reply_.set_error(error);
                Raise(*self->reply_.mutable_wanted(), reply.head.wanted());
                self->Continue();
              });
    }
    context_.loop.After(std::exchange(patience_, std::min(2 * patience_, timeout_)),
                        [weak = weak_from_this(), disks] {
                          const auto self = weak.lock();
                          if (!self) return;
                          for (Disk* disk : disks) {
                            if (disk->state == State::kAsked) disk->state = State::kOverdue;
                          }
                          self->Continue();
                        });
  }

  void Finish() {
    request_ = {};
    std::exchange(done_, nullptr)(reply_);
  }

  Context& context_;
  const Layout layout_;
  const size_t copies_;
  const Rank rank_;
  const Nanos timeout_;
  Nanos patience_ = kFirstPatience;
  std::vector<Disk> disks_;
  Letter<wire::PutRequest> request_;
  std::function<void(wire::PutReply)> done_;
  wire::PutReply reply_;
};

std::vector<Block> BlocksOf(const wire::Placement& placement, uint32_t partition,
                            WindowRange windows, std::span<const Entry> entries,
                            bool only_residue) {
  std::multimap<std::pair<Window, Field>, const Entry*> sorted;
  for (const Entry& entry : entries) sorted.insert({{entry.window, entry.field}, &entry});
  std::vector<Block> blocks;
  const auto add = [&](Category category, bool loose = false) {
    const uint64_t era = loose ? LooseEraOf(placement.era()) : placement.era();
    Block& block = blocks.emplace_back(Series{era, partition, category, placement.preview()},
                                       windows, placement.written());
    for (const auto& [key, entry] : sorted) {
      if (CategoryOf(entry->field) == category && entry->loose == loose)
        block.entries.push_back(*entry);
    }
  };
  if (placement.supplement()) {
    add(Category::kGraphs);
    return blocks;
  }
  if (!only_residue) add(Category::kKept);
  if (placement.has_age_ns()) return blocks;
  if (!only_residue) add(Category::kGraphs);
  if (placement.rejoined()) return blocks;
  if (!only_residue && placement.apart()) {
    add(Category::kKept, true);
    add(Category::kGraphs, true);
  }
  if (only_residue || (partition == 0 && !placement.preview())) add(Category::kResidue);
  return blocks;
}

void Store(Context& context, const wire::Placement& placement, uint32_t partition,
           WindowRange windows, std::vector<Entry> entries, bool only_residue,
           std::function<void(wire::PutReply)> done) {
  const auto put = std::make_shared<Letter<wire::PutRequest>>();
  put->head.set_seal(placement.seal());
  put->head.set_age_ns(placement.age_ns());
  if (!placement.preview()) put->head.set_durable_from(windows.begin);
  uint64_t bytes = 0;
  for (const Entry& entry : entries) bytes += entry.bytes.size();
  Attempt(
      context.loop, {RankOf(placement), Demand::kPass, bytes},
      [=, entries = std::move(entries)] {
        if (partition >= placement.partitions() || placement.addresses().empty() ||
            placement.zones_size() != placement.addresses_size()) {
          throw Error("a placement has no disk for partition {}", partition);
        }
        put->parts = EncodeBlocks(BlocksOf(placement, partition, windows, entries, only_residue));
      },
      [=, &context, done = std::move(done)](const std::string& error) {
        if (error.empty()) {
          return std::make_shared<Placing>(context, placement, partition, std::move(*put), done)
              ->Continue();
        }
        wire::PutReply reply;
        reply.set_error(error);
        done(reply);
      });
}

}  // namespace

void AddEntries(const Piece& piece, std::vector<Entry>& entries) {
  const auto add = [&](Field field, const Bytes& bytes) {
    if (!bytes.empty()) entries.push_back({piece.window, field, bytes});
  };
  add(Field::kSummary, piece.summary);
  add(Field::kSlowGraphs, piece.slow_graphs);
  add(Field::kOtherGraphs, piece.other_graphs);
  const Bytes peaks = piece.index.Share(PeaksIn(piece.index.view()));
  add(Field::kPeaks, peaks);
  // Beside the graphs they only spare opening those, which is not worth their room for a few.
  const bool few = piece.other_graphs.size() < kGraphsForPeaks * peaks.size();
  add(Field::kIndex, few ? Bytes(WithoutPeaks(piece.index.view())) : piece.index);
  add(Field::kPostings, piece.postings);
}

void AddEntriesWithHead(const Piece& piece, std::vector<Entry>& entries) {
  WireWriter head;
  piece.head.Encode(head);
  entries.push_back({piece.window, Field::kHead, Bytes(head.Take())});
  AddEntries(piece, entries);
}

wire::Placement PlaceAtRandom(const Context& context, Nanos timeout) {
  wire::Placement placement;
  placement.set_era(context.loop.Random() | 1);
  placement.set_partitions(1);
  placement.set_copies(CopiesOf(context.view.state()));
  placement.set_timeout_ns(timeout);
  std::map<uint64_t, Sites::value_type> shuffled;
  for (const auto& site : FitSites(context))
    shuffled.emplace(HashBytes(site.first, placement.era()), site);
  for (const auto& [hash, site] : shuffled) {
    placement.add_addresses(site.first);
    placement.add_zones(site.second);
  }
  return placement;
}

void StorePartition(Context& context, const wire::Placement& placement, uint32_t partition,
                    WindowRange windows, std::vector<Entry> entries,
                    std::function<void(wire::PutReply)> done) {
  Store(context, placement, partition, windows, std::move(entries), false, std::move(done));
}

void StoreResidue(Context& context, const wire::Placement& placement, uint32_t partition,
                  WindowRange windows, std::vector<Entry> entries,
                  std::function<void(wire::PutReply)> done) {
  Store(context, placement, partition, windows, std::move(entries), true, std::move(done));
}

}  // namespace stitch::results
