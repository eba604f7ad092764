#include "explain/entry_latencies.h"

#include <algorithm>

namespace stitch {

Histogram& EntryLatencies::At(std::string_view entry) {
  const auto find = [&] {
    return std::ranges::lower_bound(entries_, entry, std::less(), &Entry::first);
  };
  auto at = find();
  if (at != entries_.end() && at->first == entry) return at->second;
  const size_t named = entries_.size() - (!entries_.empty() && entries_[0].first.empty());
  if (named == kMostNames && !entry.empty()) {
    if (at == entries_.end()) return At("");
    const Histogram displaced = std::move(entries_.back().second);
    entries_.pop_back();
    At("") += displaced;
    at = find();
  }
  return entries_.emplace(at, entry, Histogram())->second;
}

EntryLatencies& EntryLatencies::operator+=(const EntryLatencies& other) {
  for (const auto& [name, latencies] : other.entries_) At(name) += latencies;
  return *this;
}

Histogram EntryLatencies::Of(EntryFilter entry) const {
  Histogram sum;
  for (const auto& [name, latencies] : entries_) {
    if (!entry || name == *entry) sum += latencies;
  }
  return sum;
}

void EntryLatencies::Encode(WireWriter& out) const {
  out.Varint(entries_.size());
  for (const auto& [name, latencies] : entries_) {
    out.String(name);
    latencies.Encode(out);
  }
}

EntryLatencies EntryLatencies::Decode(WireReader& in) {
  EntryLatencies decoded;
  for (size_t left = in.Count(); left > 0; --left) {
    Histogram& latencies = decoded.At(in.String());
    latencies = Histogram::Decode(in);
  }
  return decoded;
}

}  // namespace stitch
