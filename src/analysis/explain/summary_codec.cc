// The format is specified in docs/formats/summary.md.
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "analysis/explain/summary_tables.h"
#include "base/core/error.h"
#include "base/core/version.h"

namespace stitch {
namespace {

using Key = BasicOwner<NameId>;

constexpr uint8_t kVersion = 1;
constexpr uint64_t kMaxBlockShift = 40;

// The fields of an owner that are often 0, in the order of their bits in the mask.
constexpr std::array kNameFields = {&Key::route, &Key::host, &Key::label, &Key::thread,
                                    &Key::holder};
constexpr std::array kIdFields = {&Key::tid, &Key::pid, &Key::holder_tid, &Key::holder_pid};
constexpr size_t kOptionalFields = kNameFields.size() + kIdFields.size() + 3;

class Encoder {
 public:
  explicit Encoder(const Names& names) : names_(names), numbers_(names.size()) {}

  std::string Encode(const SummaryTables& tables) {
    body_.Varint(tables.block_shift);
    body_.Varint(tables.entries.size());
    for (const auto& [tier, entry] : tables.entries) WriteEntry(tier, entry);
    const std::vector<OpenRow> open = Fold(tables.open);
    body_.Varint(open.size());
    for (const OpenRow& row : open) {
      WriteOwner(row.owner);
      body_.Signed(row.window);
      body_.Varint(row.hops);
      body_.Varint(row.ns);
      body_.Varint(row.longest);
    }

    WireWriter out;
    out.Fixed(kVersion);
    out.Varint(used_.size());
    for (const NameId id : used_) out.String(names_[id]);
    out.Varint(examples_.size());
    Window previous = 0;
    for (const RequestId& id : examples_) {
      out.Signed(id.window - std::exchange(previous, id.window));
      out.Fixed(id.hash);
    }
    out.Raw(body_.view());
    return out.Take();
  }

 private:
  void WriteEntry(std::string_view tier, const EntryTable& entry) {
    body_.String(tier);
    body_.Varint(entry.blocks.size());
    for (const auto& [first, block] : entry.blocks) {
      body_.Signed(first);
      block.Encode(body_);
    }
    body_.Varint(entry.bands.size());
    for (const auto& [index, band] : entry.bands) {
      body_.Varint(index);
      WriteBand(band);
    }
  }

  void WriteBand(const BandTable& band) {
    body_.Varint(band.requests);
    body_.Varint(band.incomplete);
    const std::vector<Row> rows = Fold(band);
    std::map<NameId, uint64_t> hops;
    body_.Varint(rows.size());
    for (const Row& row : rows) {
      WriteOwner(row.owner);
      body_.Varint(row.ns);
      body_.Varint(row.example.ns);
      if (row.example.ns != 0) body_.Varint(Number(row.example.id));
      const auto route = band.routes.find(row.owner.route);
      if (route != band.routes.end()) hops[route->first] = route->second.hops;
    }
    body_.Varint(hops.size());
    for (const auto& [route, count] : hops) {
      body_.Varint(Number(route));
      body_.Varint(count);
    }
  }

  void WriteOwner(const Key& owner) {
    std::array<uint64_t, kOptionalFields> values{};
    auto* value = values.begin();
    for (const auto field : kNameFields) *value++ = Number(owner.*field);
    for (const auto field : kIdFields) *value++ = owner.*field;
    *value++ = owner.lock;
    *value++ = static_cast<uint16_t>(owner.syscall + 1);
    *value = static_cast<uint64_t>(Kind::kUnknown) - static_cast<uint64_t>(owner.doing);
    uint64_t mask = 0;
    for (size_t i = 0; i < values.size(); ++i) mask |= uint64_t{values[i] != 0} << i;
    body_.Varint(mask << 4 | static_cast<uint64_t>(owner.kind));
    for (const uint64_t field : values) {
      if (field != 0) body_.Varint(field);
    }
  }

  uint32_t Number(NameId id) {
    if (id != 0 && numbers_[id] == 0) {
      used_.push_back(id);
      numbers_[id] = used_.size();
    }
    return numbers_[id];
  }
  uint32_t Number(RequestId id) {
    const auto [at, added] =
        example_numbers_.try_emplace(Mix(id.window, id.hash), examples_.size());
    if (added) examples_.push_back(id);
    return at->second;
  }

  const Names& names_;
  std::vector<uint32_t> numbers_;
  std::vector<NameId> used_;
  absl::flat_hash_map<uint64_t, uint32_t> example_numbers_;
  std::vector<RequestId> examples_;
  WireWriter body_;
};

uint64_t Below(uint64_t value, uint64_t limit) {
  if (value >= limit) throw Error("a summary is damaged: {} is out of range", value);
  return value;
}

class Decoder {
 public:
  Decoder(std::string_view encoded, SummaryTables& tables) : in_(encoded), tables_(tables) {}

  void Merge() {
    ExpectVersion(in_, kVersion, "a summary");
    for (size_t left = in_.Count(); left > 0; --left) {
      names_.push_back(tables_.names.Intern(in_.String()));
    }
    uint64_t window = 0;
    for (size_t left = in_.Count(); left > 0; --left) {
      window += in_.Signed();
      examples_.push_back({static_cast<Window>(window), in_.Fixed<uint64_t>()});
    }
    tables_.LimitBlocks(static_cast<int>(Below(in_.Varint(), kMaxBlockShift)));
    for (size_t left = in_.Count(); left > 0; --left) ReadEntry(tables_.Entry(in_.String()));
    tables_.LimitBlocks(0);
    for (size_t left = in_.Count(); left > 0; --left, ++tables_.unfolded) {
      tables_.open.push_back({ReadOwner(), ReadWindow(), in_.Varint(), ReadTime(), ReadTime()});
    }
    if (!in_.done()) throw Error("a summary is damaged: bytes follow its end");
  }

 private:
  void ReadEntry(EntryTable& entry) {
    for (size_t left = in_.Count(); left > 0; --left) {
      const Window first = ReadWindow();
      tables_.Block(entry, first) += Histogram::Decode(in_);
    }
    for (size_t left = in_.Count(); left > 0; --left) {
      ReadBand(entry.bands[static_cast<int>(Below(in_.Varint(), BandOf(INT64_MAX) + 1))]);
    }
  }

  void ReadBand(BandTable& band) {
    band.requests += in_.Varint();
    band.incomplete += in_.Varint();
    for (size_t left = in_.Count(); left > 0; --left, ++tables_.unfolded) {
      Row row{ReadOwner(), ReadTime(), {.ns = ReadTime()}};
      if (row.example.ns != 0) row.example.id = examples_[Below(in_.Varint(), examples_.size())];
      band.rows.push_back(row);
    }
    for (size_t left = in_.Count(); left > 0; --left) {
      const NameId route = Name(in_.Varint());
      band.routes[route].hops += in_.Varint();
    }
  }

  Key ReadOwner() {
    uint64_t mask = in_.Varint();
    Key owner{.kind = static_cast<Kind>(Below(mask & 15, kKindNames.size()))};
    mask >>= 4;
    const auto next = [&] { return (std::exchange(mask, mask >> 1) & 1) != 0 ? in_.Varint() : 0; };
    for (const auto field : kNameFields) owner.*field = Name(next());
    for (const auto field : kIdFields) owner.*field = next();
    owner.lock = next();
    owner.syscall = next() - 1;
    owner.doing = static_cast<Kind>(kKindNames.size() - 1 - Below(next(), kKindNames.size()));
    return owner;
  }

  NameId Name(uint64_t number) const { return names_[Below(number, names_.size())]; }
  Nanos ReadTime() { return static_cast<Nanos>(Below(in_.Varint(), uint64_t{1} << 62)); }
  Window ReadWindow() { return Unzigzag(Below(in_.Varint(), uint64_t{1} << kMaxBlockShift)); }

  WireReader in_;
  SummaryTables& tables_;
  std::vector<NameId> names_{0};
  std::vector<RequestId> examples_;
};

}  // namespace

std::string EncodeTables(const SummaryTables& tables) {
  return Encoder(tables.names).Encode(tables);
}

void MergeTables(std::string_view encoded, SummaryTables& tables) {
  Decoder(encoded, tables).Merge();
}

}  // namespace stitch
