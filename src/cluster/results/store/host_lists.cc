#include "cluster/results/store/host_lists.h"

#include <algorithm>
#include <deque>
#include <mutex>

#include "base/core/compress.h"
#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch::results {
namespace {

// An entry's own key decides whether it begins a page, so other pages stay as entries come and go.
constexpr uint64_t kUsualPageEntries = 256;
constexpr int kMostPageEntries = 1024;
constexpr size_t kMostPageBytes = 16 << 20;
// Questions and jobs on disks may still use the catalogs of a few seals ago.
constexpr size_t kVersionsKept = 4;

struct Unpacked {
  uint64_t hash = 0;
  wire::HostLists lists;
  EraWindows supplement_eras;
};

std::shared_ptr<const Unpacked> Unpack(const wire::Catalog& catalog) {
  const auto unpacked = std::make_shared<Unpacked>();
  unpacked->hash = catalog.host_lists_hash();
  std::string bytes;
  for (const std::string& page : catalog.host_pages()) {
    Decompress(page, kMostPageBytes, bytes);
    if (!unpacked->lists.MergeFromString(bytes)) throw Error("the seal's catalog is damaged");
  }
  for (const wire::Supplement& one : unpacked->lists.supplements()) {
    if (!one.has_era()) continue;
    const wire::Range& windows = one.era().windows();
    unpacked->supplement_eras[one.era().id()].push_back({windows.begin(), windows.end()});
  }
  return unpacked;
}

std::shared_ptr<const Unpacked> UnpackOnce(const wire::Catalog& catalog) {
  static std::mutex mutex;
  static std::deque<std::shared_ptr<const Unpacked>> latest;
  const std::lock_guard lock(mutex);
  const auto known = std::ranges::find(latest, catalog.host_lists_hash(), &Unpacked::hash);
  if (known != latest.end()) return *known;
  latest.push_front(Unpack(catalog));
  if (latest.size() > kVersionsKept) latest.pop_back();
  return latest.front();
}

// `list` is the field of a page that takes such entries.
template <typename Entry>
void AddPages(const google::protobuf::RepeatedPtrField<Entry>& entries,
              google::protobuf::RepeatedPtrField<Entry>* (wire::HostLists::*list)(),
              const auto& key_of, wire::Catalog& catalog) {
  wire::HostLists page;
  auto& taken = *(page.*list)();
  const auto close = [&] {
    if (!taken.empty()) catalog.add_host_pages(Compress(page.SerializeAsString()));
    taken.Clear();
  };
  for (const Entry& entry : entries) {
    if (taken.size() == kMostPageEntries || key_of(entry) % kUsualPageEntries == 0) close();
    *taken.Add() = entry;
  }
  close();
}

}  // namespace

std::shared_ptr<const wire::HostLists> HostListsOf(const wire::Catalog& catalog) {
  const auto unpacked = UnpackOnce(catalog);
  return {unpacked, &unpacked->lists};
}

std::shared_ptr<const EraWindows> SupplementErasOf(const wire::Catalog& catalog) {
  const auto unpacked = UnpackOnce(catalog);
  return {unpacked, &unpacked->supplement_eras};
}

void SetHostLists(wire::Catalog& catalog, const wire::HostLists& lists) {
  const std::string bytes = lists.SerializeAsString();
  const uint64_t hash = bytes.empty() ? 0 : HashBytes(bytes) | 1;
  if (hash == catalog.host_lists_hash()) return;
  catalog.set_host_lists_hash(hash);
  catalog.clear_host_pages();
  using Lists = wire::HostLists;
  const auto in_windows = [](const wire::Absence& one) {
    return HashBytes(one.host(), one.windows().begin());
  };
  const auto by_era = [](const wire::Supplement& one) { return Mix(one.tenure(), one.era().id()); };
  const auto since = [](const auto& one) { return HashBytes(one.host(), one.from()); };
  AddPages(lists.absences(), &Lists::mutable_absences, in_windows, catalog);
  AddPages(lists.supplements(), &Lists::mutable_supplements, by_era, catalog);
  AddPages(lists.awaited(), &Lists::mutable_awaited, since, catalog);
  AddPages(lists.stopped(), &Lists::mutable_stopped, since, catalog);
}

}  // namespace stitch::results
