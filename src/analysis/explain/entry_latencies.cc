#include "analysis/explain/entry_latencies.h"

#include <algorithm>

namespace stitch {

EntryLatencies::Entry& EntryLatencies::Entry::operator+=(const Entry& other) {
  histogram += other.histogram;
  slowest = std::max(slowest, other.slowest);
  return *this;
}

EntryLatencies::Entry& EntryLatencies::At(std::string_view entry) {
  const auto find = [&] {
    return std::ranges::lower_bound(entries_, entry, std::less(), &Entry::name);
  };
  auto at = find();
  if (at != entries_.end() && at->name == entry) return *at;
  const size_t named = entries_.size() - (!entries_.empty() && entries_[0].name.empty());
  if (named == kMostNames && !entry.empty()) {
    if (at == entries_.end()) return At("");
    const Entry displaced = std::move(entries_.back());
    entries_.pop_back();
    At("") += displaced;
    at = find();
  }
  return *entries_.insert(at, {std::string(entry)});
}

EntryLatencies& EntryLatencies::operator+=(const EntryLatencies& other) {
  for (const Entry& entry : other.entries_) At(entry.name) += entry;
  return *this;
}

Histogram EntryLatencies::Of(EntryFilter entry) const {
  Histogram sum;
  for (const Entry& each : entries_) {
    if (!entry || each.name == *entry) sum += each.histogram;
  }
  return sum;
}

Nanos EntryLatencies::SlowestOf(EntryFilter entry) const {
  Nanos slowest = 0;
  for (const Entry& each : entries_) {
    if (!entry || each.name == *entry) slowest = std::max(slowest, each.slowest);
  }
  return slowest;
}

void EntryLatencies::Encode(WireWriter& out) const {
  out.Varint(entries_.size());
  for (const Entry& entry : entries_) {
    out.String(entry.name);
    entry.histogram.Encode(out);
    out.Signed(entry.slowest);
  }
}

EntryLatencies EntryLatencies::Decode(WireReader& in) {
  EntryLatencies decoded;
  for (size_t left = in.Count(); left > 0; --left) {
    Entry& entry = decoded.At(in.String());
    entry.histogram = Histogram::Decode(in);
    entry.slowest = in.Signed();
  }
  return decoded;
}

}  // namespace stitch
