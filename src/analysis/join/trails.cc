#include "analysis/join/trails.h"

#include "analysis/join/forest.h"

namespace stitch::join {

uint32_t SizeOfTrail(PackedHop trail) {
  thread_local Hop hop;
  PackedHop::Path path;
  trail.DecodeTimes(hop, path);
  return hop.request_size;
}

void Trails::Add(Window window, Bytes bundles) {
  if (!bundles.empty()) windows_[window].bundles.push_back(std::move(bundles));
}

std::span<const Trails::Trail> Trails::WindowTrails::Sorted(Window window) {
  if (indexed == bundles.size()) return trails;
  for (; indexed < bundles.size(); ++indexed) {
    reader.Read(bundles[indexed].view(), [&](PackedHop hop, uint64_t) {
      const PackedHop::Outline outline = hop.outline();
      trails.push_back(
          {outline.link, hop, LastWindowOfTrail(window, outline.duration, outline.flags)});
    });
  }
  std::ranges::sort(trails, [](const Trail& a, const Trail& b) {
    if (OrderOf(a.link) != OrderOf(b.link)) return OrderOf(a.link) < OrderOf(b.link);
    return std::tuple(a.last, PrecedenceOf(a.hop), a.hop.Fingerprint()) <
           std::tuple(b.last, PrecedenceOf(b.hop), b.hop.Fingerprint());
  });
  return trails;
}

const PackedHop* Trails::Take(const Pull& pull, const Run& run) {
  const Window window = pull.context.window;
  const auto* trail = FindTrail<Trail>(windows_, pull.call.link, window, run.Visible(window));
  if (trail == nullptr) return nullptr;
  orders_.push_back({pull.root, window, trail->hop});
  return &trail->hop;
}

void Trails::Ship(size_t to, ParcelWriter& out) {
  if (to == 0) {
    // So the trails of one host window stay together, and its labels are sent once.
    std::ranges::sort(orders_, {}, [](const Order& order) {
      return std::tuple(order.root.partition, order.window, order.hop.bytes().data(),
                        order.root.index);
    });
  }
  const Order* previous = nullptr;
  for (const Order& order : std::ranges::equal_range(
           orders_, to, {}, [](const Order& one) -> size_t { return one.root.partition; })) {
    const bool again = previous != nullptr && previous->window == order.window &&
                       previous->root.index == order.root.index &&
                       previous->hop.bytes().data() == order.hop.bytes().data();
    if (!again) out.Add(order.window, false, order.hop, TagOf(order.root.index, Role::kOpen));
    previous = &order;
  }
}

void Trails::Close(const Run& run, PieceBuilders& pieces) {
  for (auto at = windows_.begin(); at != windows_.end() && run.Reaches(at->first);) {
    auto& [window, held] = *at;
    if (run.drafts && window == run.Booking(window)) {
      for (const Bytes& some : held.bundles) pieces[window].remainder().trails.Raw(some.view());
    }
    held.Sorted(window);
    const size_t gone =
        std::erase_if(held.trails, [&](const Trail& trail) { return run.Reaches(trail.last); });
    if (held.trails.empty()) {
      at = windows_.erase(at);
      continue;
    }
    // A few trails must not keep all the bytes of their window alive.
    if (gone > 0 || !held.closed) {
      std::ranges::sort(held.trails, {}, [](const Trail& one) { return one.hop.bytes().data(); });
      WireWriter out;
      BundleWriter writer(out);
      uint64_t digest = 0;
      for (const Trail& trail : held.trails) {
        writer.Add(trail.hop, 0);
        digest += Mix(window, trail.hop.Fingerprint());
      }
      writer.End();
      held = {.bundles = {Bytes(std::string(out.view()))}, .closed = true, .digest = digest};
    }
    ++at;
  }
}

void Trails::Save(Residue& residue) const {
  for (const auto& [window, held] : windows_) {
    if (held.closed) residue.trails.push_back({held.bundles.front().view(), window});
  }
}

uint64_t Trails::Digest() const {
  uint64_t digest = 0;
  for (const auto& [window, held] : windows_) digest += held.digest;
  return digest;
}

size_t Trails::MemoryBytes() const {
  size_t bytes = 0;
  for (const auto& [window, held] : windows_) {
    for (const Bytes& some : held.bundles) bytes += some.size();
    bytes += held.reader.MemoryBytes() + held.trails.capacity() * sizeof(Trail);
  }
  return bytes;
}

void SplitTrails(std::string_view bundles, std::span<WireWriter* const> partitions) {
  struct Routed {
    PackedHop hop;
    size_t to = 0;
  };
  BundleReader reader;
  std::vector<Routed> all;
  reader.Read(bundles, [&](PackedHop hop, uint64_t) {
    all.push_back({hop, PartitionOf(hop.prefix().link.connection, partitions.size())});
  });
  std::ranges::sort(all, {},
                    [](const Routed& one) { return std::pair(one.to, one.hop.bytes().data()); });
  for (auto trail = all.begin(); trail != all.end();) {
    const size_t to = trail->to;
    BundleWriter writer(*partitions[to]);
    for (; trail != all.end() && trail->to == to; ++trail) writer.Add(trail->hop, 0);
    writer.End();
  }
}

}  // namespace stitch::join
