#include "cluster/control/seal_pages.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {

std::string KeyOf(const pb::Seal::Page& page) {
  return fmt::format("{}{:016x}", kSealPagePrefix, page.hash());
}

void SetPayload(pb::Seal& seal, std::span<const std::string> parts) {
  for (const std::string& part : parts) {
    seal.mutable_payload()->append(part);
    if (&part == &parts.back()) break;
    pb::Seal::Page& page = *seal.add_pages();
    page.set_hash(HashBytes(part));
    page.set_size(part.size());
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
