#include "cluster/control/seal_pages.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {
namespace {

// etcd takes 128 operations in one transaction, which also reads, compares and deletes.
constexpr size_t kMostPagesAtOnce = 48;

}  // namespace

std::string KeyOf(const pb::Seal::Page& page) {
  return fmt::format("{}{:016x}", kSealPagePrefix, page.hash());
}

void SetPayload(pb::Seal& seal, std::span<const std::string> parts) {
  for (const std::string& part : parts) {
    seal.mutable_payload()->append(part);
    const size_t unpaged = &part == &parts.back() ? kMostSealPageBytes : 0;
    for (std::string_view rest = part; rest.size() > unpaged;) {
      const std::string_view bytes = rest.substr(0, kMostSealPageBytes);
      rest.remove_prefix(bytes.size());
      pb::Seal::Page& page = *seal.add_pages();
      page.set_hash(HashBytes(bytes));
      page.set_size(bytes.size());
    }
  }
}

std::map<std::string, std::string> SplitSeal(pb::Seal seal) {
  std::map<std::string, std::string> values;
  size_t at = 0;
  for (const pb::Seal::Page& page : seal.pages()) {
    values[KeyOf(page)] = seal.payload().substr(at, page.size());
    at += page.size();
  }
  seal.mutable_payload()->erase(0, at);
  values[kSealKey] = seal.SerializeAsString();
  return values;
}

std::map<std::string, std::string> PagesToWriteAhead(const pb::Seal& seal,
                                                     const std::set<std::string>& stored) {
  std::map<std::string, std::string> pages;
  size_t at = 0, bytes = 0;
  for (const pb::Seal::Page& page : seal.pages()) {
    if (std::string key = KeyOf(page); !stored.contains(key)) {
      bytes += page.size();
      if (bytes > kMostSealPageBytes || pages.size() == kMostPagesAtOnce) return pages;
      pages[std::move(key)] = seal.payload().substr(at, page.size());
    }
    at += page.size();
  }
  return {};
}

pb::Seal JoinSeal(pb::Seal stored, const std::vector<MetaStore::Entry>& entries) {
  std::string pages;
  for (const pb::Seal::Page& page : stored.pages()) {
    const auto entry = std::ranges::find(entries, KeyOf(page), &MetaStore::Entry::key);
    if (entry == entries.end()) throw Error("its seal lacks a page");
    pages += entry->value;
  }
  stored.mutable_payload()->insert(0, pages);
  return stored;
}

}  // namespace stitch
