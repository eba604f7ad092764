#include "cluster/results/driver/handover.h"

#include <ranges>

#include "analysis/graph/host_window.h"
#include "analysis/skeleton/carry.h"
#include "base/core/log.h"
#include "cluster/control/gaps.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

constexpr Nanos kRetryDelay = 100 * kMillisecond;
constexpr Nanos kSurveyTimeout = 2 * kSecond;
constexpr Nanos kTimeout = 20 * kSecond;
// For a slicer whose batches are set aside. This release may get no further with them than the
// last.
constexpr Nanos kSetAsidePatience = 30 * kSecond;
constexpr Nanos kComplaintPeriod = 10 * kSecond;
constexpr uint64_t kBytesAtOnce = 4 << 20;
// The seal holds these, and must fit into one value of the meta store.
constexpr size_t kMostMissedBytes = 256 << 10;
constexpr int kMostRepeated = 8 << 10;
// Each step of the join looks for them meanwhile. A hop that stays open for longer counts twice.
constexpr Window kRepeatedFor = WindowOf(15 * 60 * kSecond);

template <typename Repeated>
std::span<const uint64_t> SpanOf(const Repeated& numbers) {
  return {numbers.data(), static_cast<size_t>(numbers.size())};
}

// Reads a tenure's open records a few at a time, since a late host may have kept many waiting.
struct Surveyor : std::enable_shared_from_this<Surveyor> {
  Surveyor(Context& context, const wire::SeamRequest& request, const pb::Tenure& tenure,
           Network::Respond respond, Tail tail)
      : context(context),
        tenure(tenure),
        unsupplemented(FirstUnsupplemented(tenure, context.view.seal().supplemented())),
        seal(request.seal()),
        respond(std::move(respond)),
        tail(std::move(tail)),
        survey(request.seal(), SpanOf(request.hops()), SpanOf(request.ahead())) {}

  // Then it goes on from the window `next`, or with none, replies.
  void Add(std::vector<TenureWindow> records, std::optional<Window> next) {
    const auto self = shared_from_this();
    Attempt(
        context.loop, {.kind = Demand::kRead},
        [self, records = std::move(records)] {
          for (const TenureWindow& one : records) self->Take(one);
        },
        [self, next](const std::string& error) {
          if (!error.empty()) return self->respond(Failure(error));
          next ? self->Read(*next) : self->Reply();
        });
  }

  void Take(const TenureWindow& one) {
    const bool in_gap = GapAt(tenure, one.window) != nullptr;
    if (in_gap && one.window < unsupplemented) return;
    (in_gap ? late : survey).Add(one.window, one.records.view());
    WireReader in(HostWindow::Decode(one.records.view()).attendance);
    if (!in.done()) portrait = Attendance::Decode(in).portrait.value_or(std::move(portrait));
  }

  void Read(Window from) {
    context.view.ReadLateRecords(tenure.id(), {from, tail.complete_before}, kBytesAtOnce,
                                 [self = shared_from_this()](std::optional<LateRecords> read) {
                                   if (!read)
                                     return self->respond(Failure("its records are not complete"));
                                   if (read->records.empty())
                                     return self->Add(std::move(self->tail.records), {});
                                   // Between its gaps the join has taken them.
                                   std::erase_if(read->records, [&](const TenureWindow& one) {
                                     return one.window < self->seal &&
                                            GapAt(self->tenure, one.window) == nullptr;
                                   });
                                   self->Add(std::move(read->records), read->end);
                                 });
  }

  void Reply() const {
    wire::SeamReply reply;
    Tally held = survey.held();
    held += late.held();
    reply.set_held_count(held.count);
    reply.set_held_checksum(held.checksum);
    reply.set_missed(std::string(survey.missed()));
    reply.mutable_repeated()->Assign(survey.repeated().begin(), survey.repeated().end());
    reply.set_data_before(tail.data_before);
    WireWriter out;
    join::Looks{tenure.stream(), tail.data_before - 1, false, portrait}.Encode(out);
    reply.set_looks(out.Take());
    respond(Pack(reply));
  }

  Context& context;
  const pb::Tenure tenure;
  const Window unsupplemented;
  const Window seal;
  const Network::Respond respond;
  Tail tail;
  join::SeamSurvey survey;
  join::SeamSurvey late{0, {}, {}};  // Of what supplements have yet to book.
  Portrait portrait;
};

// A slicer must have come as far as the join and its supplements have read it. One whose host is
// passed over stands far behind the seal.
Window ReadBefore(const pb::Tenure& tenure, Window join_before, const pb::Seal& seal) {
  const Window unsupplemented = FirstUnsupplemented(tenure, seal.supplemented());
  Window before = join_before;
  for (const pb::Gap& gap : std::views::reverse(tenure.gaps())) {
    if (gap.end() >= before) before = std::min(before, std::max(gap.begin(), unsupplemented));
  }
  return before;
}

}  // namespace

void SurveySeam(Context& context, const wire::SeamRequest& request,
                const Network::Respond& respond) {
  context.RequireOpen();
  context.view.ReadTail(request.tenure(), [=, &context](std::optional<Tail> tail) {
    const pb::Tenure* tenure = FindById(context.view.state().roster(), request.tenure());
    const pb::Seal& seal = context.view.seal();
    if (!tail || !tenure ||
        tail->complete_before < ReadBefore(*tenure, request.read_before(), seal)) {
      return respond(Failure("a stream is not sliced as far as the seal yet"));
    }
    std::vector<TenureWindow> resliced = std::move(tail->resliced);
    std::make_shared<Surveyor>(context, request, *tenure, respond, std::move(*tail))
        ->Add(std::move(resliced), std::min(request.seal(), FirstNeededWindow(*tenure, seal)));
  });
}

wire::Seam SeamFrom(Window next, wire::Seam seam) {
  if (next > seam.window()) seam.clear_missed();
  if (next > seam.window() + kRepeatedFor) seam.clear_repeated();
  return seam;
}

bool Handover::Due(const Context& context) {
  const wire::Catalog& sealed = context.catalogs.sealed;
  return sealed.version() != 0 && sealed.release() != context.options.format;
}

std::optional<wire::Catalog> Handover::Poke() {
  if (concluded_ && !context_.album.stored()) return std::nullopt;
  if (concluded_ || busy_ || context_.loop.Steady() < not_before_) return concluded_;
  busy_ = true;
  if (taken_) {
    AskOwners();
  } else {
    TakeSurvey(context_.network, LiveAddresses(context_.view.state(), false),
               {EndOf(sealed_) - join::kSeamGraphWindows, EndOf(sealed_)}, sealed_, kSurveyTimeout,
               lifetime_.Guard([this](const Inventory& inventory) { Plan(inventory); }));
  }
  return concluded_;
}

void Handover::Plan(const Inventory& inventory) {
  const Window seal = EndOf(sealed_);
  unread_.clear();
  has_residue_ = true;
  has_graphs_ = sealed_.floors().graphs() <= std::max<Window>(seal - join::kSeamGraphWindows, 0);
  const auto plan = [&](Category category, Window window, bool& whole) {
    for (const EraSpan& span : Catalogs{sealed_}.Spans(category, {window, window + 1})) {
      for (uint32_t partition = 0; partition < span.partitions; ++partition) {
        const Series series = span.Of(partition, category);
        const Inventory::Node* node =
            inventory.Find(series, span.windows, context_.loop.Random()).node;
        whole &= node != nullptr;
        if (node == nullptr) continue;
        wire::ReadRequest request;
        *request.mutable_series() = ToWire(series);
        *request.mutable_windows() = ToWire(span.windows);
        request.set_fields(kGraphFields | Bit(Field::kResidue));
        unread_.push_back({node->address, {request}});
      }
    }
  };
  plan(Category::kResidue, seal - 1, has_residue_);
  bool found = true;
  for (Window window = seal - join::kSeamGraphWindows; window < seal; ++window) {
    for (const Category category : {Category::kKept, Category::kGraphs}) {
      plan(category, window, found);
    }
  }
  has_graphs_ &= found;
  const bool all_heard = std::ssize(inventory.nodes) == context_.view.state().members_size();
  if (!all_heard && !(found && has_residue_)) {
    return Pause("no stitcher that answers holds all of the last final results");
  }
  taken_ = std::make_shared<join::Taken>();
  ReadNext();
}

void Handover::ReadNext() {
  if (unread_.empty()) return AskOwners();
  const auto next = lifetime_.Guard([this](const std::string& error) {
    if (error.empty()) return ReadNext();
    taken_ = nullptr;
    Pause(error);
  });
  const auto add = [taken = taken_](const Parts& parts) {
    for (const Entry& entry : DecodeBlock(parts).entries) {
      entry.field == Field::kResidue ? linking::Carry::Decode(entry.bytes).AddTo(*taken)
                                     : taken->AddGraphs(entry.bytes.view());
    }
  };
  auto [address, request] = std::move(unread_.back());
  unread_.pop_back();
  CallOne(context_.network, address, kRead, std::move(request), kTimeout,
          [&loop = context_.loop, add, next](Letter<wire::ReadReply> reply) {
            if (!reply.head.error().empty()) return next(reply.head.error());
            Attempt(loop, {.kind = Demand::kRead}, std::bind_front(add, std::move(reply.parts)),
                    next);
          });
}

// What a slicer holds at the seal does not change, so each tenure answers once.
void Handover::AskOwners() {
  const pb::ControlState& state = context_.view.state();
  std::vector<TenureId> asked;
  Addressed<wire::SeamRequest> requests;
  for (const pb::Tenure& tenure : state.roster()) {
    // The total has nothing of a stream that began behind the seal, so it holds nothing of that.
    const bool unbooked = !tenure.gaps().empty() && tenure.gaps(0).opened_in() == tenure.id() &&
                          !FindById(sealed_.supplemented(), tenure.id());
    if (unbooked || surveyed_.contains(tenure.id())) continue;
    if (tenure.has_set_aside() && context_.loop.Steady() - began_ >= kSetAsidePatience) {
      left_out_ = true;
      continue;
    }
    const pb::Member* owner = FindById(state.members(), tenure.owner());
    if (owner == nullptr || !owner->live()) return Pause("a stream's owner is down");
    wire::SeamRequest request;
    request.set_tenure(tenure.id());
    request.set_seal(EndOf(sealed_));
    request.set_read_before(context_.view.seal().read_before());
    const std::vector<uint64_t>& hops = taken_->hops_of_host[tenure.host()];
    request.mutable_hops()->Assign(hops.begin(), hops.end());
    request.mutable_ahead()->Assign(taken_->ahead.begin(), taken_->ahead.end());
    asked.push_back(tenure.id());
    requests.push_back({owner->address(), {std::move(request)}});
  }
  CallAll(context_.network, kSeam, std::move(requests), kTimeout,
          lifetime_.Guard([this, asked](const Replies<wire::SeamReply>& replies) {
            for (size_t i = 0; i < asked.size(); ++i) {
              const wire::SeamReply& reply = replies.each[i].head;
              if (reply.error().empty()) context_.album.Add((surveyed_[asked[i]] = reply).looks());
            }
            if (!replies.error.empty()) return Pause(replies.error);
            concluded_ = Conclude();
            changed_();
          }));
}

void Handover::Pause(const std::string& reason) {
  const Nanos now = context_.loop.Steady();
  busy_ = false;
  not_before_ = now + kRetryDelay;
  if (now < complain_at_) return;
  if (complain_at_ != 0) Log("the upgrade waits, and nothing becomes final: {}", reason);
  complain_at_ = now + kComplaintPeriod;
}

wire::Catalog Handover::Conclude() const {
  wire::Catalog catalog = sealed_;
  // What was stored and not sealed is joined again, from the new slicers' records.
  catalog.clear_running();
  wire::Seam& seam = *catalog.mutable_seam() = {};
  seam.set_window(EndOf(sealed_));
  seam.set_own_from(context_.view.seal().read_before());
  Tally to_be_booked = taken_->waiting;
  to_be_booked += OwedByRejoins(sealed_);
  for (const auto& [tenure, reply] : surveyed_) {
    to_be_booked += {reply.held_count(), reply.held_checksum()};
    seam.set_own_from(std::max(seam.own_from(), reply.data_before()));
  }
  const Ledger total = LedgerOf(sealed_);
  // Nothing tells what a slicer that was left out holds, which its supplement will book one day.
  if (left_out_) return catalog;
  // With a part of the residue its events are lost, and the audit must go on showing that.
  if (!has_residue_ || join::Unaccounted(total, to_be_booked) == Tally()) return catalog;
  for (const auto& [tenure, reply] : surveyed_) {
    if (has_graphs_ && seam.missed().size() + reply.missed().size() <= kMostMissedBytes) {
      seam.mutable_missed()->append(reply.missed());
    }
    if (seam.repeated_size() + reply.repeated_size() <= kMostRepeated) {
      seam.mutable_repeated()->MergeFrom(reply.repeated());
    }
  }
  std::ranges::sort(*seam.mutable_repeated());
  to_be_booked += join::EventsIn(seam.missed());
  const Tally rest = join::Unaccounted(total, to_be_booked);
  Log("the last release cut the streams elsewhere, which makes {:+} events of background",
      static_cast<int64_t>(rest.count));
  SetUnbooked(seam, rest);
  return catalog;
}

}  // namespace stitch::results
