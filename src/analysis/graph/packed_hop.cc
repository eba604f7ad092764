#include "analysis/graph/packed_hop.h"

#include <algorithm>
#include <string>
#include "analysis/graph/machine.h"

#include "analysis/graph/fields.h"
#include "analysis/graph/hop_layout.h"
#include "base/core/error.h"
#include "base/core/hash.h"

// The decoders are inlined so that their readers stay in registers.
namespace stitch {
namespace {

using namespace hop_layout;

[[noreturn]] void NoSuchPart() { throw Error("a hop refers to a part that it does not have"); }
[[noreturn]] void CutOff() { throw Error("a field runs past the end of its hop"); }

[[gnu::always_inline]] void Check(const HopReader& in) {
  if (in.overrun()) CutOff();
}

[[gnu::always_inline]] Nanos GetDuration(HopReader& in, int shift) {
  return static_cast<Nanos>(std::min<uint64_t>(in.Varint() << shift, kLongest));
}

// kNone is written as 0.
uint32_t ToIndex(uint64_t value, size_t count) {
  if (value > count) NoSuchPart();
  return static_cast<uint32_t>(value) - 1;
}

Kind ToKind(uint8_t value) {
  if (value >= kKindNames.size()) NoSuchPart();
  return static_cast<Kind>(value);
}

Reason ToReason(uint8_t value) {
  if (value >= kReasonNames.size()) NoSuchPart();
  return static_cast<Reason>(value);
}

[[gnu::always_inline]] void GetRemark(uint8_t remark, HopReader& in, Hop& hop, Segment& segment) {
  if (remark & kHasReason) {
    const auto reason = in.Fixed<uint8_t>();
    segment.reason = ToReason(reason % kKindIsInferred);
    if (reason & kKindIsInferred) segment.kind_evidence = Evidence::kInferred;
    if (reason & kHolderIsInferred) segment.holder_evidence = Evidence::kInferred;
  }
  if (remark & kHasStack) segment.stack = ToIndex(in.Small(), hop.stacks.size());
  if (remark & kHasHolderStack) segment.holder_stack = ToIndex(in.Small(), hop.stacks.size());
  if (!(remark & kIsChained)) return;
  segment.behind = ToIndex(in.Small(), hop.segments.size() - 1);
  segment.lead = ToIndex(in.Small(), hop.leads.size());
  if (segment.lead == kNone) return;
  Lead& lead = hop.leads[segment.lead];
  lead.evidence = in.Fixed<uint8_t>() != 0 ? Evidence::kInferred : Evidence::kProven;
  lead.span = GetDuration(in, 0);
  in.Read(lead.peer);
}

[[gnu::always_inline]] void GetSegments(HopReader& in, int shift, Hop& hop) {
  const size_t actors = hop.actors.size();
  Nanos left = WrappingDifference(hop.end, hop.start);
  while (in.more()) {
    Segment& segment = hop.segments.emplace_back();
    auto head = in.Fixed<uint8_t>();
    if (head % kHasDetails == kRemark) [[unlikely]] {
      GetRemark(head, in, hop, segment);
      head = in.Fixed<uint8_t>();
    }
    const uint32_t actor = head >> kActorShift;
    segment.kind = ToKind(head % kHasDetails);
    segment.actor = ToIndex(actor == kActorFollows ? in.Small() : actor, actors);
    left -= segment.duration = static_cast<Nanos>(std::min<uint64_t>(in.Varint() << shift, left));
    if (!(head & kHasDetails)) continue;
    const auto details = in.Fixed<uint8_t>();
    segment.doing = ToKind(details >> kDoingShift);
    if (details & kHasCall) segment.call = ToIndex(in.Small(), hop.calls.size());
    if (details & kHasLock) segment.lock = ToIndex(in.Small(), hop.locks.size());
    if (details & kHasHolder) segment.holder = ToIndex(in.Small(), actors);
    if (details & kHasSyscall) segment.syscall = in.Varint();
  }
  Check(in);
  if (left > 0 || hop.segments.empty()) hop.segments.push_back({.duration = left});
}

// The fields up to the count of events.
struct Opening {
  [[gnu::always_inline]] Opening(HopReader& in, const Labels& labels)
      : references(in.Raw(in.Small())),
        label(labels[references.Varint()]),
        place(label.text),
        link{in.Fixed<uint64_t>(), in.Fixed<uint32_t>()},
        checksum(in.Fixed<uint64_t>()) {
    if (in.Peek<uint8_t>() == sizeof link.stream) {
      in.Fixed<uint8_t>();
      link.stream = in.Fixed<uint32_t>();
    }
    ranges = in.Raw(in.Small());
    bits = in.Fixed<uint8_t>();
    shift = bits & kInTicks ? kTickBits : 0;
    start = static_cast<Nanos>(uint64_t{place.Fixed<uint32_t>()} << 32 | in.Fixed<uint32_t>());
    duration = GetDuration(in, shift);
    events = in.Varint();
    Check(in);
    Check(references);
  }

  uint8_t flags() const { return bits % kHasExtras; }

  HopReader references;
  const Label& label;
  WireReader place;
  Link link;
  uint64_t checksum;
  std::string_view ranges;
  uint8_t bits;
  int shift;
  Nanos start;
  Nanos duration;
  uint64_t events;
};

// Of a hop or a call. Returns the byte that announced the fields.
[[gnu::always_inline]] uint8_t GetEnding(HopReader& in, auto& exchange) {
  const auto bits = in.Fixed<uint8_t>();
  if (bits % kHasCode >= std::ssize(kOutcomeNames)) NoSuchPart();
  exchange.outcome = static_cast<Outcome>(bits % kHasCode);
  if (bits & kHasCode) exchange.code = in.Varint();
  return bits;
}

[[gnu::always_inline]] Route RouteOf(const Label& label) {
  if (label.text.size() < 3 || label.text[0] != kProtocolFollows) return {label.number, label.text};
  const uint8_t bits = label.text[1];
  const auto framing = static_cast<Framing>(bits / 2U < kFramingNames.size() ? bits / 2 : 0);
  return {
      label.number, label.text.substr(3), {framing, bits % 2 == 1, UnpackSuccess(label.text[2])}};
}

// Returns the byte of extras that follows them.
[[gnu::always_inline]] uint8_t GetRareFields(HopReader& in, uint8_t bits, Hop& hop) {
  hop.outcome = UsualOutcome(!(bits & kHopNoReply));
  hop.code = 0;
  hop.queued = {};
  hop.doubts = DoubtsOfFlags(bits);
  hop.parent_span = 0;
  hop.sampled = true;
  hop.first_of_program = hop.unproven = false;
  hop.not_listening = 0;
  hop.queue_notes = {};
  hop.asker = {};
  if (!(bits & kHasExtras)) return 0;
  if (const auto extras = in.Fixed<uint8_t>(); extras != kRareFieldsFollow) return extras;
  const uint8_t rare = GetEnding(in, hop);
  if (rare & kWasQueued) {
    hop.queued.ns = GetDuration(in, 0);
    const uint64_t places = in.Varint();
    hop.queued.places = places / 2;
    if (places % 2 == 1) in.Read(hop.queued.server.emplace());
  }
  if (rare & kHasDoubts) {
    const uint64_t marks = in.Varint();
    hop.doubts.bits = marks % kIsUnproven >> 1;
    hop.first_of_program = (marks & kIsFirstOfProgram) != 0;
    hop.unproven = (marks & kIsUnproven) != 0;
    if (marks & kWasNotListening)
      hop.not_listening = std::min<uint64_t>(in.Varint(), kNeverListened);
    if (marks & kHasQueueNotes) hop.queue_notes = in.Raw(in.Varint());
    if (marks & kHasAsker) hop.asker = {in.Raw(in.Varint())};
  }
  if (rare & kHasParentSpan) hop.parent_span = in.Fixed<uint64_t>();
  hop.sampled = !(rare & kIsUnsampled);
  Check(in);
  return in.Fixed<uint8_t>();
}

[[gnu::always_inline]] void GetCalls(HopReader& in, Opening& opening, const Labels& labels,
                                     Hop& hop) {
  HopReader ranges(opening.ranges);
  const int shift = opening.shift;
  hop.calls.clear();
  hop.leads.clear();
  while (ranges.more()) {
    const CallRange range = CallRange::Decode(ranges);
    if (range.lead) [[unlikely]] {
      hop.leads.push_back({range.link});
      continue;
    }
    if (!hop.leads.empty()) NoSuchPart();
    Call& call = hop.calls.emplace_back();
    call.link = range.link;
    call.size = range.size;
    call.answered = range.answered;
    const auto bits = in.Fixed<uint8_t>();
    call.evidence = static_cast<Evidence>(bits & 1);
    if (bits % kCallSaysMore > 1) {
      call.reason = ToReason(bits % kCallSaysMore / 2);
      call.transit = GetDuration(in, 0);
    }
    call.outcome = UsualOutcome(call.answered);
    const uint8_t more = bits & kCallSaysMore ? GetEnding(in, call) : 0;
    call.status = static_cast<Status>(more >> kStatusShift);
    if (more & kHasOperation) {
      call.operation = RouteOf(labels[opening.references.Small()]);
      Check(opening.references);
    }
    call.start = WrappingSum(hop.start, Unzigzag(in.Varint()) << shift);
    call.end = WrappingSum(call.start, GetDuration(in, shift));
    in.Read(call.server);
    Check(in);
  }
  Check(ranges);
}

}  // namespace

std::string_view PackedHop::PaddedCopy() const {
  thread_local std::string copy;
  copy.assign(bytes_).append(HopReader::kPadding, 0);
  return {copy.data(), bytes_.size()};
}

uint64_t PackedHop::Fingerprint() const {
  HopReader in(padded());
  uint64_t hash = 0;
  for (HopReader references(in.Raw(in.Small())); references.more();) {
    hash = hash * 31 + labels()[references.Small()].hash;
  }
  Check(in);
  return Mix(hash, HashBytes(in.rest()));
}

PackedHop::Outline PackedHop::outline() const {
  const std::string_view bytes = padded();
  HopReader in(bytes);
  Opening opening(in, labels());
  const std::string_view calls(bytes_.data() + (opening.ranges.data() - bytes.data()),
                               opening.ranges.size());
  Outline outline{{opening.link, opening.checksum, calls},
                  {opening.events, opening.checksum},
                  WrappingSum(opening.start, static_cast<Nanos>(opening.label.number)),
                  opening.duration,
                  opening.flags(),
                  static_cast<uint32_t>(in.Varint()),
                  static_cast<uint32_t>(bytes.end() - opening.references.rest().end()),
                  &opening.label};
  in.Read(outline.client);
  return outline;
}

Guises PackedHop::Outline::guises() const {
  WireReader text(place->text);
  text.Fixed<uint32_t>();
  const Endpoint server = DecodeEndpoint(text);
  const std::string_view host = text.String();
  Guises guises = GuisesOf(host, client, server);
  if (IsNextDoor(client, server)) guises[2] = MachineOf(host);
  return guises;
}

void PackedHop::Decode(Hop& hop) const {
  Path path;
  DecodeTimes(hop, path);
  path.DecodeInto(hop);
}

void PackedHop::DecodeTimes(Hop& hop, Path& path) const {
  const std::string_view bytes = padded();
  HopReader in(bytes);
  Opening opening(in, labels());
  hop.link = opening.link;
  hop.evidence = opening.bits & kInferred ? Evidence::kInferred : Evidence::kProven;
  hop.clock_offset = static_cast<Nanos>(opening.label.number);
  hop.place = opening.label.hash;
  hop.start = opening.start;
  hop.end = WrappingSum(hop.start, opening.duration);
  hop.events = {opening.events, opening.checksum};
  hop.flags = opening.flags();
  DecodeEndpoint(opening.place, hop.server);
  hop.host = opening.place.String();
  hop.tier = opening.place.rest();
  hop.request_size = in.Varint();
  in.Read(hop.client);
  path.workers = in.Small();
  path.actors = in.Small();
  GetCalls(in, opening, labels(), hop);
  const uint8_t extras = GetRareFields(in, opening.bits, hop);
  for (std::string_view* view : {&hop.queue_notes, &hop.asker.bytes}) {
    if (!view->empty()) [[unlikely]]  // `bytes` may be a copy.
      *view = {bytes_.data() + (view->data() - bytes.data()), view->size()};
  }
  hop.status = static_cast<Status>(extras >> kStatusShift);
  hop.stream = extras & kHasStream ? in.Varint() : 0;
  hop.trace = extras & kHasTrace ? in.Fixed<TraceId>() : TraceId{};
  path.stacks = extras & kHasStacks ? in.Small() : 0;
  hop.route = extras & kHasRoute ? RouteOf(labels()[opening.references.Small()]) : Route();
  Check(in);
  Check(opening.references);
  hop.workers = 0;
  hop.stacks.clear();
  hop.actors.clear();
  hop.locks.clear();
  hop.segments.clear();
  path.bytes = bytes_;
  path.labels = labels_;
  path.references = opening.references.at() - bytes.data();
  path.references_end = opening.references.rest().end() - bytes.data();
  path.segments = in.at() - bytes.data();
  path.shift = opening.shift;
  path.extras = extras;
}

void PackedHop::Path::DecodeInto(Hop& hop) const {
  const std::string_view whole = PackedHop(bytes, *labels).padded();
  HopReader indexes({whole.data() + references, whole.data() + references_end});
  HopReader in({whole.data() + segments, whole.end()});
  for (uint64_t left = actors; left > 0; --left) {
    const Label& label = (*labels)[indexes.Small()];
    Actor& actor = hop.actors.emplace_back();
    actor.name = label.text;
    actor.pid = static_cast<uint32_t>(label.number);
    actor.tid = actor.pid + static_cast<uint32_t>(label.number >> 32);
    actor.hash = label.hash;
    if (extras & kHasUnits) {
      const Label& unit = (*labels)[indexes.Small()];
      actor.inner_pid = static_cast<uint32_t>(unit.number);
      actor.unit = unit.text;
    }
    if (extras & kHasTasks) actor.task = in.Varint();
    Check(in);
    Check(indexes);
  }
  for (uint64_t left = stacks; left > 0; --left) {
    hop.stacks.push_back((*labels)[indexes.Small()].text);
    Check(indexes);
  }
  hop.workers = std::min(workers, actors);
  while (indexes.more()) {
    const Label& lock = (*labels)[indexes.Small()];
    hop.locks.emplace_back() = {lock.number, lock.text, lock.hash};
  }
  Check(indexes);
  GetSegments(in, shift, hop);
}

}  // namespace stitch
