#include "analysis/explain/servers.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {
namespace {

constexpr size_t kAddressBytes = sizeof(Endpoint::port) + sizeof(Endpoint::address);

uint64_t HashOf(std::string_view names, std::string_view address) {
  return HashBytes(names, HashBytes(address));
}

void WriteAfter(std::string_view previous, std::string_view text, WireWriter& out) {
  const size_t shared = std::ranges::mismatch(previous, text).in2 - text.begin();
  out.Varint(shared);
  out.String(text.substr(shared));
}

void ReadAfter(std::string& text, WireReader& in) {
  const uint64_t shared = in.Varint();
  if (shared > text.size()) throw Error("a summary's servers are damaged");
  text.resize(shared);
  text += in.String();
}

}  // namespace

Window& Servers::LastOf(std::string_view caller, const Endpoint& address, std::string_view tier,
                        std::string_view host) {
  WireWriter bytes;
  bytes.Fixed(address.port);
  bytes.Fixed(address.address);
  return LastOf(fmt::format("{1}{0}{2}{0}{3}", '\0', tier, IsLocal(address) ? caller : "", host),
                bytes.view());
}

Window& Servers::LastOf(std::string_view names, std::string_view address) {
  const auto [at, added] = index_.Find(HashOf(names, address), entries_.size());
  if (added) entries_.push_back({std::string(names), std::string(address)});
  return entries_[at].last;
}

std::optional<Server> Servers::At(std::string_view caller, std::string_view address) const {
  std::optional<Server> found;
  for (size_t index = by_text_.size(); index < entries_.size(); ++index) {
    WireReader in(entries_[index].address);
    const auto port = in.Fixed<uint16_t>();
    by_text_.emplace(EndpointText({in.Fixed<decltype(Endpoint::address)>(), port}), index);
  }
  for (auto [at, end] = by_text_.equal_range(address); at != end; ++at) {
    const Entry& entry = entries_[at->second];
    std::string_view host = entry.names;
    const auto next = [&] {
      const std::string_view name = host.substr(0, host.find('\0'));
      host.remove_prefix(std::min(name.size() + 1, host.size()));
      return name;
    };
    const std::string_view tier = next();
    if (const std::string_view only = next(); !only.empty() && only != caller) continue;
    if (!found) found = {tier, host};
    if (found->tier != tier) return std::nullopt;
    if (found->host != host) found->host = {};
    found->last = std::max(found->last, entry.last);
  }
  return found;
}

void Servers::Encode(WireWriter& out) const {
  std::vector<const Entry*> kept;
  kept.reserve(entries_.size());
  for (const Entry& entry : entries_) kept.push_back(&entry);
  if (kept.size() > kMost) {
    std::ranges::nth_element(kept, kept.begin() + kMost, {},
                             [](const Entry* one) { return HashOf(one->names, one->address); });
    kept.resize(kMost);
  }
  std::ranges::sort(kept, {}, [](const Entry* one) { return std::tie(one->names, one->address); });
  out.Varint(kept.size());
  const Entry none;
  for (const Entry* previous = &none; const Entry* entry : kept) {
    WriteAfter(previous->names, entry->names, out);
    WriteAfter(previous->address, entry->address, out);
    out.Signed(entry->last - previous->last);
    previous = entry;
  }
}

void Servers::Merge(WireReader& in) {
  Entry entry;
  for (size_t left = in.Count(); left > 0; --left) {
    ReadAfter(entry.names, in);
    ReadAfter(entry.address, in);
    if (entry.address.size() != kAddressBytes ||
        __builtin_add_overflow(entry.last, in.Signed(), &entry.last) || entry.last < 0 ||
        entry.last > WindowOf(INT64_MAX)) {
      throw Error("a summary's servers are damaged");
    }
    Window& last = LastOf(entry.names, entry.address);
    last = std::max(last, entry.last);
  }
}

}  // namespace stitch
