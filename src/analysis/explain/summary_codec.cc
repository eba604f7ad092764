// The format is specified in docs/formats/summary.md.
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "analysis/explain/failure_codec.h"
#include "analysis/explain/frames.h"
#include "analysis/explain/summary_tables.h"
#include "base/core/error.h"
#include "base/core/version.h"

namespace stitch {
namespace {

using Key = BasicOwner<NameId>;

constexpr uint8_t kVersion = 7;
constexpr uint8_t kFirstTrailsVersion = 7;
constexpr uint8_t kFirstCallsVersion = 5;
constexpr uint8_t kPathOnlyVersion = 2;
constexpr uint8_t kFirstSampleBandsVersion = 4;
constexpr uint8_t kFirstVettedVersion = 3;  // Earlier ones have files' names as they were.
constexpr uint64_t kWindowBits = 40;
constexpr uint64_t kInferredSteps = 64;
constexpr uint64_t kLongestStack = 1 << 24;
constexpr size_t kMostFailurePlaces = 16;

// Visits the fields of an owner that are often 0, in the order of their bits in the mask. Version 1
// had those up to `doing`.
template <typename K>
[[gnu::always_inline]] inline void ForEachField(K& key, const auto& name, const auto& number,
                                                const auto& kind, const auto& syscall) {
  for (auto* field : {&key.route, &key.host, &key.label, &key.thread, &key.holder}) name(*field);
  for (auto* field : {&key.tid, &key.pid, &key.holder_tid, &key.holder_pid}) number(*field);
  number(key.lock);
  syscall(key.syscall);
  kind(key.doing);
  for (auto* field : {&key.unit, &key.holder_unit, &key.endpoint}) name(*field);
  for (auto* field : {&key.inner_pid, &key.holder_inner_pid}) number(*field);
  number(key.holder_task);
  number(key.reason);
  for (auto* place : {&key.felt, &key.behind, &key.ahead}) {
    name(place->tier);
    name(place->host);
    kind(place->kind);
  }
  for (auto* field : {&key.awaited, &key.stack, &key.holder_stack}) name(*field);
  number(key.guess);
}
constexpr size_t kOptionalFields = 32;

// So that kUnknown is 0.
uint64_t Flipped(Kind kind) {
  return static_cast<uint64_t>(Kind::kUnknown) - static_cast<uint64_t>(kind);
}

class Encoder {
 public:
  explicit Encoder(const SummaryTables& tables)
      : version_(tables.counts_path_only && tables.all_old ? kPathOnlyVersion : kVersion),
        all_old_(tables.all_old),
        names_(tables.names),
        folder_(tables),
        numbers_(names_.size()) {}

  std::string Encode(const SummaryTables& tables) {
    body_.Varint(tables.traffic.size());
    for (const auto& [key, table] : tables.traffic) WriteTable(key.tier, key.endpoint, table);
    const std::vector<OpenRow> open = FoldOpen(tables);
    body_.Varint(open.size());
    for (const OpenRow& row : open) {
      WriteOwner(row.owner);
      body_.Signed(row.window);
      body_.Varint(row.hops);
      body_.Varint(row.ns);
      body_.Varint(row.longest);
      WriteConnections(row.arrived);
      WriteConnections(row.awaited);
    }

    WireWriter out;
    out.Fixed(version_);
    if (version_ >= kFirstCallsVersion) out.String(Calls(tables));
    out.Varint(used_.size());
    for (const NameId id : used_) out.String(names_[id]);
    out.Varint(texts_.size());
    out.Raw(text_bytes_.view());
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
  std::string Calls(const SummaryTables& tables) {
    WireWriter out;
    out.Varint(tables.counts_path_only ? 1 : 0);
    tables.servers.Encode(out);
    out.Varint(tables.operations.all().size());
    for (const auto& [id, name] : tables.operations.all()) {
      out.Fixed(id);
      out.Varint(Number(name));
    }
    WireWriter rows;
    const auto number = [&](std::string_view name) { return Number(name); };
    for (const auto& [key, table] : tables.traffic) {
      out.Fixed(key.origin);
      rows.Clear();
      EncodeCalls(table.calls, number, rows);
      out.String(rows.view());
      rows.Clear();
      EncodeFailures(table.failures, number, rows);
      out.String(rows.view());
      out.Varint(table.slowest);
      for (const auto& [index, band] : table.bands) out.Varint(band.unwalked);
    }
    return out.Take();
  }

  void WriteTable(std::string_view tier, std::string_view endpoint, const TrafficTable& table) {
    body_.String(tier);
    body_.String(endpoint);
    table.latencies.Encode(body_);
    body_.Varint(table.bands.size());
    for (const auto& [index, band] : table.bands) {
      body_.Varint(index);
      WriteBand(band);
    }
    WriteOldFailures(table);
    const Samples samples = Fold(table.samples);
    body_.Varint(samples.size());
    for (const auto& [key, sampled] : samples) WriteSample(key, sampled);
  }

  void WriteOldFailures(const TrafficTable& table) {
    if (version_ >= kFirstTrailsVersion) return body_.Varint(0);
    uint64_t total = 0;
    for (const auto& [place, failed] : table.old_failures) total += failed;
    std::map<std::pair<NameId, NameId>, uint64_t> folded;
    for (const auto& [place, failed] : table.old_failures) {
      folded[{place.first, failed * kMostFailurePlaces < total ? 0 : place.second}] += failed;
    }
    body_.Varint(folded.size());
    for (const auto& [place, failed] : folded) {
      for (const NameId name : {place.first, place.second}) body_.Varint(Number(name));
      body_.Varint(failed);
    }
  }

  void WriteSample(const SampleKey& key, const Sampled& sampled) {
    body_.Varint(Number(key.place.tier));
    body_.Varint(Number(key.place.host));
    body_.Varint(Flipped(key.place.kind));
    body_.Varint(key.of_holder ? 1 + Flipped(key.doing) : 0);
    body_.Varint(sampled.ns);
    body_.Varint(sampled.segments);
    for (std::string_view rest = key.stack; !rest.empty(); rest = Callers(rest)) {
      body_.Varint(1 + Number(FirstFrame(rest)));
    }
    body_.Varint(0);
    if (version_ < kFirstSampleBandsVersion) return;
    body_.Varint(key.lock);
    body_.Varint(Number(key.label));
    body_.Varint(Number(key.holder));
    body_.Varint(sampled.bands.size());
    for (const auto& [index, sum] : sampled.bands) {
      body_.Varint(index);
      body_.Varint(sum.ns);
      body_.Varint(sum.segments);
    }
  }

  void WriteConnections(const ConnectionSample& sample) {
    const auto end = std::ranges::find(sample.hashes, ConnectionSample::kEmpty);
    body_.Varint(end - sample.hashes.begin());
    std::for_each(sample.hashes.begin(), end, [&](uint32_t hash) { body_.Fixed(hash); });
  }

  // A parallel call that turns slow would otherwise look like a new one.
  void AddOffThePath(const BandTable& band,
                     std::map<NameId, const BandTable::Route*>& routes) const {
    constexpr size_t kMost = 32;
    std::vector<std::pair<NameId, const BandTable::Route*>> others;
    for (const auto& [route, sums] : band.routes) {
      if (!routes.contains(route)) others.emplace_back(route, &sums);
    }
    std::ranges::sort(others, {}, [&](const auto& one) {
      return std::pair(~one.second->hops, names_[one.first]);
    });
    routes.insert(others.begin(), others.begin() + std::min(others.size(), kMost));
  }

  void WriteBand(const BandTable& band) {
    body_.Varint(band.requests);
    body_.Varint(band.incomplete);
    const std::vector<Row>& rows = folder_.Fold(band);
    std::map<NameId, const BandTable::Route*> routes;
    body_.Varint(rows.size());
    for (const Row& row : rows) {
      WriteOwner(row.owner);
      body_.Varint(row.ns);
      body_.Varint(row.example.ns);
      if (row.example.ns != 0) body_.Varint(Number(row.example.id));
      body_.Varint(std::llround(1.0 * kInferredSteps * row.inferred / std::max<Nanos>(row.ns, 1)));
      const auto route = band.routes.find(row.owner.route);
      if (route != band.routes.end()) routes[route->first] = &route->second;
    }
    if (!all_old_) AddOffThePath(band, routes);
    body_.Varint(routes.size());
    for (const auto& [route, sums] : routes) {
      body_.Varint(Number(route));
      body_.Varint(sums->hops);
      body_.Varint(sums->untraced_calls);
    }
  }

  void WriteOwner(const Key& owner) {
    std::array<uint64_t, kOptionalFields> values;
    size_t count = 0;
    uint64_t mask = 0;
    uint64_t bit = 1;
    const auto put = [&](uint64_t value) {
      if (value != 0) {
        values[count++] = value;
        mask |= bit;
      }
      bit <<= 1;
    };
    ForEachField(
        owner, [&](NameId name) { put(Number(name)); },
        [&](auto number) { put(static_cast<uint64_t>(number)); },
        [&](Kind kind) { put(Flipped(kind)); },
        [&](uint16_t syscall) { put(static_cast<uint16_t>(syscall + 1)); });
    body_.Varint(mask << 4 | static_cast<uint64_t>(owner.kind));
    for (size_t i = 0; i < count; ++i) body_.Varint(values[i]);
  }

  uint32_t Number(std::string_view text) {
    const auto [at, added] = texts_.try_emplace(text, texts_.size());
    if (added) text_bytes_.String(text);
    return at->second;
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

  uint8_t version_;
  bool all_old_;
  const Names& names_;
  BandFolder folder_;
  std::vector<uint32_t> numbers_;
  std::vector<NameId> used_;
  absl::flat_hash_map<uint64_t, uint32_t> example_numbers_;
  std::vector<RequestId> examples_;
  absl::flat_hash_map<std::string_view, uint32_t> texts_;  // Of samples and calls.
  WireWriter text_bytes_;
  WireWriter body_;
};

uint64_t Below(uint64_t value, uint64_t limit) {
  if (value >= limit) throw Error("a summary is damaged: {} is out of range", value);
  return value;
}

class Decoder {
 public:
  Decoder(std::string_view encoded, SummaryTables& tables, const Traffic& only)
      : in_(encoded), tables_(tables), only_(only) {}

  void Merge() {
    const auto version = ReadVersion(in_, 1, kVersion, "a summary");
    first_version_ = version == 1;
    trails_ = version >= kFirstTrailsVersion;
    sample_bands_ = version >= kFirstSampleBandsVersion;
    unvetted_ = version < kFirstVettedVersion;
    tables_.counts_path_only |= version <= kPathOnlyVersion;
    if (version >= kFirstCallsVersion) {
      calls_.emplace(in_.String());
      tables_.counts_path_only |= Below(calls_->Varint(), 2) != 0;
      tables_.servers.Merge(*calls_);
    }
    tables_.all_old &= version <= kPathOnlyVersion;
    std::vector<std::string_view> names(in_.Count());
    for (std::string_view& name : names) name = in_.String();
    texts_.resize(first_version_ ? 0 : in_.Count());
    for (std::string_view& text : texts_) text = in_.String();
    if (only_.keyed_id != 0) Learn(only_.keyed_id, only_.endpoint.value_or(""));
    for (size_t left = trails_ ? calls_->Count() : 0; left > 0; --left) {
      const auto id = calls_->Fixed<uint64_t>();
      Learn(id, Text(calls_->Varint()));
    }
    if (only_.endpoint) only_.endpoint = Shown(*only_.endpoint);
    for (const std::string_view name : names) names_.push_back(tables_.names.Intern(Shown(name)));
    for (std::string_view& text : texts_) text = Shown(text);
    uint64_t window = 0;
    for (size_t left = in_.Count(); left > 0; --left) {
      window += in_.Signed();
      examples_.push_back({static_cast<Window>(window), in_.Fixed<uint64_t>()});
    }
    if (first_version_) in_.Varint();  // The length of its blocks.
    for (size_t left = in_.Count(); left > 0; --left) ReadTable();
    for (size_t left = in_.Count(); left > 0; --left, ++tables_.unfolded) {
      tables_.open.push_back({ReadOwner(), ReadWindow(), in_.Varint(), ReadTime(), ReadTime(),
                              ReadConnections(), ReadConnections()});
    }
    if (!in_.done() || (calls_ && !calls_->done()))
      throw Error("a summary is damaged: bytes follow its end");
  }

 private:
  // Rows that already have only the id get the name when all are folded again.
  void Learn(uint64_t id, std::string_view name) {
    if (tables_.operations.Learn({id, tables_.names.Keep(name)})) tables_.unfolded = UINT32_MAX;
  }
  std::string_view Shown(std::string_view text) { return tables_.operations.Shown(text); }

  void ReadTable() {
    const std::string_view tier = in_.String();
    const std::string_view endpoint = first_version_ ? "" : Shown(in_.String());
    TrafficKey key{.tier = tier, .endpoint = endpoint};
    if (calls_) key.origin = static_cast<Origin>(Below(calls_->Varint(), kOriginNames.size()));
    std::optional<TrafficTable> unwanted;
    TrafficTable& table = key.IsOf(only_) ? tables_.TableOf(key) : unwanted.emplace();
    older_ = {};
    failing_hosts_.clear();
    const std::vector<BandTable*> bands = ReadBlame(table);
    const std::string_view calls = calls_ ? calls_->String() : "";
    const std::string_view failures = trails_ ? calls_->String() : "";
    const uint64_t slowest = trails_ ? Below(calls_->Varint(), uint64_t{1} << 63) : INT64_MAX;
    table.slowest = std::max<Nanos>(table.slowest, slowest);
    for (BandTable* band : bands) band->unwalked += trails_ ? calls_->Varint() : 0;
    if (unwanted) return;
    const size_t known = table.calls.size() + table.failures.size();
    const auto name = [&](uint64_t text) { return tables_.names.Keep(Text(text)); };
    if (trails_) {
      MergeCalls(WireReader(calls), name, table.calls);
      MergeFailures(WireReader(failures), name, table.failures);
    } else {
      CallTable own;
      MergeCalls(WireReader(calls), name, own);
      MergeCalls(older_, tables_.names, own);
      MergeFailures(own, std::move(failing_hosts_), table.failures);
      for (const auto& [call, sums] : own) table.calls[call] += sums;
    }
    tables_.unfolded += table.calls.size() + table.failures.size() - known;
  }

  // Returns the bands that it has added to.
  std::vector<BandTable*> ReadBlame(TrafficTable& table) {
    for (size_t left = first_version_ ? in_.Count() : 1; left > 0; --left) {
      if (first_version_) ReadWindow();
      table.latencies += Histogram::Decode(in_);
    }
    std::vector<BandTable*> bands(in_.Count());
    for (BandTable*& band : bands) ReadBand(*(band = &table.bands[ReadBandIndex()]));
    if (first_version_) return bands;
    for (size_t left = in_.Count(); left > 0; --left) {
      const std::pair<NameId, NameId> place{Name(in_.Varint()), Name(in_.Varint())};
      const uint64_t failed = in_.Varint();
      if (tables_.all_old) table.old_failures[place] += failed;
      failing_hosts_[{tables_.names[place.first], tables_.names[place.second]}] += failed;
      if (!calls_) older_.failed[place.first] += failed;
    }
    for (size_t left = in_.Count(); left > 0; --left, ++tables_.unfolded) ReadSample(table);
    return bands;
  }

  void ReadSample(TrafficTable& table) {
    Names& names = tables_.names;
    SampleKey key{
        {names.Keep(Text(in_.Varint())), names.Keep(Text(in_.Varint())), ToKind(in_.Varint())}};
    if (const uint64_t holder = in_.Varint()) {
      key.of_holder = true;
      key.doing = ToKind(holder - 1);
    }
    Sampled sampled{{ReadTime(), in_.Varint()}, {}};
    stack_.clear();
    while (const uint64_t frame = in_.Varint()) {
      stack_.append(Text(frame - 1)) += '\n';
      Below(stack_.size(), kLongestStack);
    }
    key.stack = names.Keep(stack_);
    if (sample_bands_) {
      key.lock = in_.Varint();
      key.label = names.Keep(Text(in_.Varint()));
      key.holder = names.Keep(Text(in_.Varint()));
      for (size_t left = in_.Count(); left > 0; --left) {
        const int index = ReadBandIndex();
        sampled.bands[index].Add({ReadTime(), in_.Varint()});
      }
    }
    table.samples[key] += sampled;
  }

  ConnectionSample ReadConnections() {
    ConnectionSample sample;
    for (size_t left = first_version_ ? 0 : in_.Count(); left > 0; --left) {
      sample.Add(in_.Fixed<uint32_t>());
    }
    return sample;
  }

  void ReadBand(BandTable& band) {
    band.requests += in_.Varint();
    band.incomplete += in_.Varint();
    for (size_t left = in_.Count(); left > 0; --left, ++tables_.unfolded) {
      BandTable::Sum row{.owner = tables_.owners.Intern(ReadOwner()),
                         .ns = ReadTime(),
                         .example = {.ns = ReadTime()}};
      if (row.example.ns != 0) row.example.id = examples_[Below(in_.Varint(), examples_.size())];
      // Version 1 did not say what was proven.
      const uint64_t steps =
          first_version_ ? kInferredSteps : Below(in_.Varint(), kInferredSteps + 1);
      row.inferred = static_cast<Nanos>(1.0 * row.ns * steps / kInferredSteps);
      band.rows.push_back(row);
    }
    for (size_t left = in_.Count(); left > 0; --left) {
      const NameId route = Name(in_.Varint());
      const uint64_t hops = in_.Varint();
      if (!calls_) older_.hops[route] += hops;
      BandTable::Route& sums = band.routes[route];
      sums.hops += hops;
      sums.untraced_calls += first_version_ ? 0 : in_.Varint();
    }
  }

  Key ReadOwner() {
    uint64_t mask = in_.Varint();
    Key owner{.kind = static_cast<Kind>(Below(mask & 15, kKindNames.size()))};
    mask >>= 4;
    const auto next = [&] { return (std::exchange(mask, mask >> 1) & 1) != 0 ? in_.Varint() : 0; };
    ForEachField(
        owner, [&](NameId& name) { name = Name(next()); },
        [&]<typename T>(T& number) { number = static_cast<T>(next()); },
        [&](Kind& kind) { kind = ToKind(next()); },
        [&](uint16_t& syscall) { syscall = next() - 1; });
    Below(static_cast<uint64_t>(owner.reason), kReasonNames.size());
    Below(static_cast<uint64_t>(owner.guess), kGuessNames.size());
    if (unvetted_ && owner.lock != 0) tables_.may_name_file[owner.label] = false;
    if (unvetted_ && MayNameFile(owner)) tables_.may_name_file.try_emplace(owner.label, true);
    return owner;
  }

  // A lock in memory has no address either once that is folded away, after its holder or host.
  bool MayNameFile(const Key& owner) const {
    if (owner.lock != 0 || !HasLock(owner)) return false;
    const std::string_view label = tables_.names[owner.label];
    const bool folded = owner.holder == 0 || owner.host == 0;
    return !label.starts_with("in ") && !(folded && LooksLikeSymbol(label));
  }

  static Kind ToKind(uint64_t flipped) {
    return static_cast<Kind>(kKindNames.size() - 1 - Below(flipped, kKindNames.size()));
  }
  std::string_view Text(uint64_t number) const { return texts_[Below(number, texts_.size())]; }
  NameId Name(uint64_t number) const { return names_[Below(number, names_.size())]; }
  int ReadBandIndex() { return static_cast<int>(Below(in_.Varint(), BandOf(INT64_MAX) + 1)); }
  Nanos ReadTime() { return static_cast<Nanos>(Below(in_.Varint(), uint64_t{1} << 62)); }
  Window ReadWindow() { return Unzigzag(Below(in_.Varint(), uint64_t{1} << kWindowBits)); }

  WireReader in_;
  std::optional<WireReader> calls_;
  OlderCounts older_;  // Of the table in hand, if there are no calls.
  FailingHosts failing_hosts_;
  SummaryTables& tables_;
  Traffic only_;
  bool first_version_ = false;
  bool unvetted_ = false;
  bool trails_ = false;
  bool sample_bands_ = false;
  std::vector<NameId> names_{0};
  std::vector<std::string_view> texts_;
  std::string stack_;
  std::vector<RequestId> examples_;
};

}  // namespace

std::string EncodeTables(const SummaryTables& tables) { return Encoder(tables).Encode(tables); }

void MergeTables(std::string_view encoded, SummaryTables& tables, const Traffic& only) {
  Decoder(encoded, tables, only).Merge();
}

}  // namespace stitch
