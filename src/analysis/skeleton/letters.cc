#include "analysis/skeleton/letters.h"

#include <algorithm>

#include "base/core/error.h"

namespace stitch::linking {
namespace {

using join::Pull;
using join::Role;
using join::Run;

constexpr size_t kMostMemberBytes = 80;

[[noreturn]] void Damaged() { throw Error("a letter between linkers is damaged"); }

// Windows are sent as small distances from the run's first.
Window GetWindow(WireReader& in, const Run& run) {
  return run.windows.begin + std::clamp(in.Signed(), -Run::kEndOfTime / 2, Run::kEndOfTime / 2);
}

Window GetWindowOfRun(WireReader& in, const Run& run) {
  const Window window = GetWindow(in, run);
  if (window != run.Booking(window)) Damaged();
  return window;
}

Pull::Context GetContext(WireReader& in, const Run& run) {
  const Pull::Context context{GetWindow(in, run), GetWindowOfRun(in, run),
                              in.Fixed<join::Purpose>(), in.Fixed<uint8_t>()};
  if (context.purpose == join::kRoot || context.purpose >= join::kBook + kUnmatchedNames.size() ||
      context.depth > join::kMaxDepth) {
    Damaged();
  }
  return context;
}

}  // namespace

// A context is sent only when it differs from the one before it.
void PullWriter::Add(const Pull& pull) {
  const bool changed = empty() || pull.context != context_;
  pulls_.Varint(uint64_t{pull.root.linker} << 1 | (changed ? 1 : 0));
  pulls_.Varint(pull.root.index);
  if (changed) {
    context_ = pull.context;
    pulls_.Signed(context_.call_window - first_);
    pulls_.Signed(context_.window - first_);
    pulls_.Fixed(context_.purpose);
    pulls_.Fixed(context_.depth);
  }
  pull.call.Encode(pulls_);
}

Bytes PullWriter::Finish(const News& news) {
  if (empty() && news.aliases.empty() && news.sightings.empty()) return {};
  WireWriter out;
  out.Varint(news.aliases.size());
  for (const join::SeenServer& alias : news.aliases) {
    out.Fixed(alias.key);
    out.Signed(alias.window - first_);
    out.Fixed(alias.stream);
  }
  out.Varint(news.sightings.size());
  for (const join::Sighting& sighting : news.sightings) out.Fixed(sighting);
  out.Raw(pulls_.view());
  pulls_.Clear();
  return Bytes(out.Take());
}

News ReadPulls(std::string_view letter, const Run& run, size_t linkers, std::vector<Pull>& pulls) {
  News news;
  if (letter.empty()) return news;
  WireReader in(letter);
  for (size_t left = in.Count(); left > 0; --left)
    news.aliases.push_back({in.Fixed<uint64_t>(), GetWindow(in, run), in.Fixed<StreamId>()});
  for (size_t left = in.Count(); left > 0; --left)
    news.sightings.push_back(in.Fixed<join::Sighting>());
  for (std::optional<Pull::Context> context; !in.done();) {
    const uint64_t head = in.Varint();
    const join::RootPlace root{static_cast<uint32_t>(head / 2), static_cast<uint32_t>(in.Varint())};
    if (head % 2 == 1) context = GetContext(in, run);
    if (head / 2 >= linkers || !context) Damaged();
    pulls.emplace_back() = {CallRange::Decode(in), root, *context};
  }
  return news;
}

void MemberWriter::Add(Window window, Held hop, uint32_t request, Role role) {
  const auto [number, added] = numbers_.try_emplace(hop.lot, lots_.size());
  if (added) lots_.push_back({*hop.lot});
  if (hop.lot->window < first_) lots_[number->second].lent.push_back(hop->id);
  WireCursor out = members_.Open(kMostMemberBytes);
  out.Varint(uint64_t{number->second} << 1 | (role == Role::kOpen ? 1 : 0));
  out.Signed(window - first_);
  out.Varint(hop->id);
  out.Varint(hop->bytes);
  out.Varint(request);
  if (role == Role::kCallee) {
    out.Varint(hop->events.count);
    out.Fixed(hop->events.checksum);
  }
  members_.Close(out);
}

Bytes MemberWriter::Finish(uint32_t sender, const Lender& lend) {
  if (lots_.empty()) return {};
  WireWriter out;
  out.Varint(lots_.size());
  for (uint64_t number = 0; auto& [lot, lent] : lots_) {
    out.Signed(lot.window - first_);
    // Each linker holds other hops of such a lot, so the excerpt has a name of its own.
    out.Fixed(lent.empty() ? lot.stream : Mix(lot.stream, ++number << 32 | sender));
    std::ranges::sort(lent);
    lent.erase(std::ranges::unique(lent).begin(), lent.end());
    out.String(lent.empty() ? std::string_view() : lend(lot, lent).view());
  }
  out.Raw(members_.view());
  return Bytes(out.Take());
}

void ReadMembers(const Bytes& letter, const Run& run, std::deque<LotId>& lots, Excerpts& borrowed,
                 absl::FunctionRef<void(const ForeignMember&)> visit) {
  if (letter.empty()) return;
  WireReader in(letter.view());
  std::vector<const LotId*> named(in.Count());
  for (const LotId*& lot : named) {
    lot = &lots.emplace_back(GetWindow(in, run));
    lots.back().stream = in.Fixed<StreamId>();
    if (const std::string_view hops = in.String(); !hops.empty())
      borrowed[*lot] = letter.Share(hops);
  }
  while (!in.done()) {
    const uint64_t head = in.Varint();
    if (head / 2 >= named.size()) Damaged();
    ForeignMember member{GetWindowOfRun(in, run),
                         named[head / 2],
                         static_cast<uint32_t>(in.Varint()),
                         static_cast<uint32_t>(in.Varint()),
                         static_cast<uint32_t>(in.Varint()),
                         head % 2 == 1 ? Role::kOpen : Role::kCallee};
    if (member.role == Role::kCallee) member.events = {in.Varint(), in.Fixed<uint64_t>()};
    visit(member);
  }
}

}  // namespace stitch::linking
