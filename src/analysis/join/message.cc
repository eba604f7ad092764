#include "analysis/join/message.h"

#include <algorithm>

#include "analysis/join/concatenation.h"
#include "analysis/join/tree.h"
#include "base/core/version.h"

namespace stitch::join {
namespace {

constexpr uint8_t kVersion = 4;

[[noreturn]] void Damaged() { throw Error("a message between join partitions is damaged"); }

// Writes the root, and with it whether a context follows.
template <typename Context>
bool PutRoot(RootPlace root, const Context& context, Context& previous, WireWriter& out) {
  const bool changed = out.size() == 0 || context != previous;
  out.Varint(uint64_t{root.partition} << 1 | (changed ? 1 : 0));
  out.Varint(root.index);
  if (changed) previous = context;
  return changed;
}

class Reader {
 public:
  Reader(std::string_view bytes, const Run& run, size_t partitions)
      : in(bytes), run_(run), partitions_(partitions) {}

  // Whether a context follows.
  [[gnu::always_inline]] bool GetRoot(RootPlace& root) {
    const uint64_t head = in.Varint();
    if (head / 2 >= partitions_ || (std::exchange(first_, false) && head % 2 == 0)) Damaged();
    root = {static_cast<uint32_t>(head / 2), static_cast<uint32_t>(in.Varint())};
    return head % 2 == 1;
  }
  // Windows are sent as small distances from the run's first.
  Window GetWindow() {
    return run_.windows.begin + std::clamp(in.Signed(), -Run::kEndOfTime / 2, Run::kEndOfTime / 2);
  }
  Window GetWindowOfRun() {
    const Window window = GetWindow();
    if (window != run_.Booking(window)) Damaged();
    return window;
  }
  Purpose GetPurpose() {
    const auto purpose = in.Fixed<Purpose>();
    if (purpose >= kBook + kUnmatchedNames.size()) Damaged();
    return purpose;
  }

  WireReader in;

 private:
  const Run& run_;
  size_t partitions_;
  bool first_ = true;
};

void ReadPulls(Reader reader, std::vector<Pull>& pulls) {
  for (Pull::Context context; !reader.in.done();) {
    Pull& pull = pulls.emplace_back();
    if (reader.GetRoot(pull.root)) {
      context = {reader.GetWindow(), reader.GetWindowOfRun(), reader.GetPurpose(),
                 reader.in.Fixed<uint8_t>()};
      if (context.depth > kMaxDepth) Damaged();
    }
    pull.context = context;
    pull.call = CallRange::Decode(reader.in);
  }
}

void ReadFetches(Reader reader, std::vector<Fetch>& fetches) {
  for (Fetch::Context context; !reader.in.done();) {
    Fetch& fetch = fetches.emplace_back();
    if (reader.GetRoot(fetch.root)) {
      context = {reader.GetWindow(), reader.GetWindowOfRun(), reader.GetPurpose(),
                 reader.in.Varint()};
    }
    fetch.context = context;
    fetch.hop = reader.in.Varint();
  }
}

}  // namespace

void Mail::Read(const Bytes& message, const Run& run, size_t partitions) {
  if (message.empty()) return;
  Reader reader(message.view(), run, partitions);
  WireReader& in = reader.in;
  ExpectVersion(in, kVersion, "a message between join partitions");
  for (size_t left = in.Count(); left > 0; --left) {
    aliases.push_back({in.Fixed<uint64_t>(), reader.GetWindow()});
  }
  for (size_t left = in.Count(); left > 0; --left) sightings.push_back(in.Fixed<Sighting>());
  ReadPulls({in.String(), run, partitions}, pulls);
  ReadFetches({in.String(), run, partitions}, fetches);
  while (!in.done()) {
    parcels.push_back({reader.GetWindowOfRun(), in.Fixed<uint8_t>() != 0,
                       message.Share(in.Raw(in.Fixed<uint32_t>()))});
  }
}

void ParcelWriter::Begin(Window window, bool older) {
  End();
  window_ = window;
  older_ = older;
  out_.Signed(window - first_);
  out_.Fixed<uint8_t>(older);
  out_.Fixed<uint32_t>(0);
  begin_ = out_.size();
}

void ParcelWriter::End() {
  if (!std::exchange(window_, std::nullopt)) return;
  bundles_.End();
  out_.Patch<uint32_t>(begin_ - sizeof(uint32_t), out_.size() - begin_);
}

void MessageWriter::Add(const Pull& pull) {
  if (PutRoot(pull.root, pull.context, pull_context_, pulls_)) {
    pulls_.Signed(pull.context.call_window - first_);
    pulls_.Signed(pull.context.window - first_);
    pulls_.Fixed(pull.context.purpose);
    pulls_.Fixed(pull.context.depth);
  }
  pull.call.Encode(pulls_);
}

void MessageWriter::Add(const Fetch& fetch) {
  if (PutRoot(fetch.root, fetch.context, fetch_context_, fetches_)) {
    fetches_.Signed(fetch.context.hop_window - first_);
    fetches_.Signed(fetch.context.window - first_);
    fetches_.Fixed(fetch.context.purpose);
    fetches_.Varint(fetch.context.lot);
  }
  fetches_.Varint(fetch.hop);
}

Bytes MessageWriter::Finish(std::span<const SeenServer> aliases,
                            std::span<const Sighting> sightings, std::string_view parcels) {
  if (!asks() && aliases.empty() && sightings.empty() && parcels.empty()) return {};
  Concatenation message;
  WireWriter& fields = message.fields();
  fields.Fixed(kVersion);
  fields.Varint(aliases.size());
  for (const SeenServer& alias : aliases) {
    fields.Fixed(alias.key);
    fields.Signed(alias.window - first_);
  }
  fields.Varint(sightings.size());
  for (const Sighting& sighting : sightings) fields.Fixed(sighting);
  message.String(pulls_.view());
  message.String(fetches_.view());
  message.Raw(parcels);
  Bytes bytes = message.Finish();
  pulls_.Clear();
  fetches_.Clear();
  return bytes;
}

}  // namespace stitch::join
