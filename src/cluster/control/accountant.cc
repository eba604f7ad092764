#include "cluster/control/accountant.h"

#include <ranges>

#include "cluster/control/life.h"

namespace stitch {
namespace {

constexpr int kUncleanEnd = static_cast<int>(Loss::kUncleanEnd);

uint64_t Beyond(uint64_t value, uint64_t floor) { return value - std::min(value, floor); }

// The counts only rise, and the mark's position stays, so a second call changes nothing.
void Amend(const pb::AccountRequest& request, pb::Ending ending, pb::Tenure& tenure) {
  pb::Mark& end = *tenure.mutable_end();
  const LossCounts known = LostAt(end);
  if (end.lost_in_batches().empty())
    end.mutable_lost_in_batches()->Assign(known.begin(), known.end());
  LossCounts lost{};
  std::copy_n(request.lost().begin(), std::min<size_t>(request.lost_size(), lost.size()),
              lost.begin());
  const uint64_t delivered = std::max(end.next_event(), request.acknowledged_events());
  const uint64_t damaged = Beyond(request.spooled_events(), delivered);
  lost[static_cast<size_t>(Loss::kSpoolDamaged)] += damaged;
  lost[static_cast<size_t>(Loss::kSpoolFull)] += Beyond(request.made_events(), delivered + damaged);
  if (tenure.ending() == pb::SILENT) tenure.set_ending(ending);
  if (tenure.first_window() == 0 && end.progress() == 0)
    tenure.set_first_window(WindowOf(request.begin()));
  if (tenure.succeeded_at() <= end.progress()) tenure.set_succeeded_at(request.succeeded_at());
  if (!IsDeath(tenure.ending()) && !tenure.death_counted()) lost[kUncleanEnd] = 1;
  std::ranges::transform(lost, known, lost.begin(), std::ranges::max);
  end.mutable_lost()->Assign(lost.begin(), lost.end());
}

pb::Tenure* LatestOf(StreamId stream, google::protobuf::RepeatedPtrField<pb::Tenure>& tenures) {
  const auto found =
      std::ranges::find(tenures.rbegin(), tenures.rend(), stream, &pb::Tenure::stream);
  return found == tenures.rend() ? nullptr : &*found;
}

bool Same(const pb::Tenure& a, const pb::Tenure& b) {
  return a.ending() == b.ending() && LostAt(a.end()) == LostAt(b.end()) &&
         a.end().next_sequence() == b.end().next_sequence();
}

// A stream that was never on the roster is like one that sent nothing.
pb::Tenure StandInFor(StreamId stream, const pb::Departure& departure) {
  pb::Tenure tenure;
  tenure.set_stream(stream);
  tenure.set_ending(departure.ending() == pb::NOT_ENDED ? pb::SILENT : departure.ending());
  *tenure.mutable_end() = departure.end();
  tenure.set_death_counted(departure.death_counted());
  return tenure;
}

void RecountDeparted(const pb::Tenure& before, const pb::Tenure& after, pb::ControlState& state) {
  IngestTotals totals = DepartedTotals(state);
  IngestTotals counted;
  AddToTotals(after, after.end(), totals);
  AddToTotals(before, before.end(), counted);
  std::ranges::transform(totals.lost, counted.lost, totals.lost.begin(), std::minus());
  state.mutable_departed_lost()->Assign(totals.lost.begin(), totals.lost.end());
  state.set_departed_events(totals.acknowledged - counted.acknowledged);
}

// Its death and its account count no longer.
void Revive(pb::Tenure& tenure) {
  pb::Mark& end = *tenure.mutable_end();
  if (!end.lost_in_batches().empty()) *end.mutable_lost() = end.lost_in_batches();
  end.clear_lost_in_batches();
  if (IsDeath(tenure.ending())) tenure.set_ending(pb::SILENT);
}

// For `status`, of a stream that has no former tenure to amend.
void ListAsFormer(const pb::Tenure& before, pb::Tenure after, const std::string& host, Nanos now,
                  pb::ControlState& state) {
  if (host.empty()) return;
  state.set_roster_revision(state.roster_revision() + 1);
  after.set_id(state.roster_revision());
  after.set_host(host);
  *after.mutable_start() = before.end();
  after.mutable_end()->set_events(after.end().events() - before.end().events());
  KeepInSight(std::move(after), now, state);
}

pb::Receipt ReceiptOf(const pb::Tenure& tenure, const pb::ControlState& state, Nanos now) {
  const pb::Mark& end = tenure.end();
  pb::Receipt receipt;
  receipt.set_stream(tenure.stream());
  receipt.set_cluster(state.cluster());
  receipt.set_next_sequence(end.next_sequence());
  receipt.set_next_event(end.next_event());
  receipt.set_progress(end.progress() == 0 ? now : end.progress());
  LossCounts lost = LostAt(end);
  lost[kUncleanEnd] = tenure.ending() != pb::CLOSED;
  receipt.mutable_lost()->Assign(lost.begin(), lost.end());
  return receipt;
}

bool HasClosed(const pb::Receipt& receipt) {
  return receipt.lost_size() <= kUncleanEnd || receipt.lost(kUncleanEnd) == 0;
}

// The batches from the tenure's end up to the receipt's are gone.
void Extend(const pb::Receipt& receipt, pb::Tenure& tenure) {
  pb::Mark& end = *tenure.mutable_end();
  const uint64_t missing = Beyond(receipt.next_event(), end.next_event());
  tenure.set_destroyed_events(tenure.destroyed_events() + missing);
  end.set_events(end.events() + missing);
  end.set_next_event(end.next_event() + missing);
  end.set_next_sequence(receipt.next_sequence());
  end.set_progress(receipt.progress());
}

// Adds to a tenure that has ended what only the receipt knows of.
void Honour(const pb::Receipt& receipt, pb::Tenure& tenure) {
  pb::Mark& end = *tenure.mutable_end();
  if (end.next_sequence() > receipt.next_sequence()) return;
  const bool behind = end.next_sequence() < receipt.next_sequence();
  if (behind) Extend(receipt, tenure);
  if (!HasClosed(receipt)) {
    // As an account, so that it is taken back if the stream's own collector returns.
    pb::AccountRequest account;
    *account.mutable_lost() = receipt.lost();
    account.set_lost(kUncleanEnd, 0);
    Amend(account, pb::UNCLEAN_END, tenure);
  } else if (behind) {
    tenure.set_ending(pb::COPIES_LOST);  // It did not die or fall silent.
    LossCounts lost = LostAt(end);
    for (int i = 0; i < std::min<int>(receipt.lost_size(), lost.size()); ++i) {
      lost[i] = std::max(lost[i], receipt.lost(i));
    }
    end.mutable_lost()->Assign(lost.begin(), lost.end());
  }
}

// Whether the receipt will add nothing to this tenure of the roster.
bool Covers(const pb::Tenure& tenure, const pb::Mark& acknowledged, const pb::Receipt& receipt) {
  if (tenure.ending() == pb::NOT_ENDED)
    return acknowledged.next_sequence() > receipt.next_sequence();
  pb::Tenure honoured = tenure;
  Honour(receipt, honoured);
  return tenure.ending() == pb::CLOSED || Same(tenure, honoured);
}

// Counts a change to a stream that has left the roster. Nothing if it is none. Otherwise the caller
// must store the stream's new mark.
std::optional<pb::Tenure> ChangeDeparted(const pb::Tenure& before,
                                         const std::function<void(pb::Tenure&)>& change,
                                         const std::string& host, Nanos now,
                                         pb::ControlState& state) {
  pb::Tenure after = before;
  change(after);
  if (before.ending() == pb::CLOSED || Same(before, after)) return std::nullopt;
  RecountDeparted(before, after, state);
  state.set_departures(state.departures() + 1);
  pb::Tenure* former = LatestOf(before.stream(), *state.mutable_former());
  if (former && former->end().next_sequence() == before.end().next_sequence()) {
    change(*former);
  } else {
    ListAsFormer(before, after, host, now, state);
  }
  return after;
}

void RedeemDeparted(const pb::Receipt& receipt, const pb::Departure& departure,
                    const std::string& host, Nanos now, Control::Edit& edit) {
  // An account of a forgotten stream gives it a new mark, with no batch.
  if (departure.end().next_sequence() == 0 && receipt.progress() <= edit.state.forgotten_by())
    return;
  std::optional<pb::Tenure> after =
      ChangeDeparted(StandInFor(receipt.stream(), departure), std::bind_front(Honour, receipt),
                     host, now, edit.state);
  if (!after) return;
  if (HasClosed(receipt)) after->set_ending(pb::CLOSED);
  edit.registry.push_back(StoreDeparture(*after));
}

}  // namespace

pb::Departure RetractDeath(StreamId stream, const pb::Departure& past, pb::ControlState& state) {
  if (pb::Tenure* tenure = LatestOf(stream, *state.mutable_roster())) {
    Revive(*tenure);
    return DepartureOf(*tenure);
  }
  pb::Tenure revived = StandInFor(stream, past);
  Revive(revived);
  RecountDeparted(StandInFor(stream, past), revived, state);
  pb::Tenure* former = LatestOf(stream, *state.mutable_former());
  if (former && former->ending() == past.ending()) Revive(*former);
  return DepartureOf(revived);
}

void Accountant::Settle(const pb::AccountRequest& request, pb::Ending ending, OnDone done) {
  const auto amend = std::bind_front(Amend, request, ending);
  const auto settle = [=, this](uint64_t departures, const pb::Departure& departure) {
    const auto reply = std::make_shared<pb::AccountReply>();
    const auto change = [=, this](Control::Edit& edit) {
      pb::Tenure* tenure = LatestOf(request.stream(), *edit.state.mutable_roster());
      reply->Clear();
      reply->set_done(tenure || edit.state.departures() == departures);
      if (!reply->done() || (tenure && tenure->ending() == pb::NOT_ENDED)) return false;
      const pb::Tenure before = tenure ? *tenure : StandInFor(request.stream(), departure);
      pb::Tenure after = before;
      if (tenure) {
        if (tenure->ending() != pb::CLOSED) amend(*tenure);
        after = *tenure;
      } else if (auto changed =
                     ChangeDeparted(before, amend, request.host(), peers_.Now(), edit.state)) {
        after = *changed;
        edit.registry.push_back(StoreDeparture(after));
      }
      *reply->mutable_receipt() = ReceiptOf(after, edit.state, peers_.Now());
      return !Same(before, after);
    };
    control_.Update(change, [=](bool ok) { done(ok ? *reply : pb::AccountReply()); });
  };
  Recall({request.stream()}, [=](std::optional<Departures> past, uint64_t departures) {
    past ? settle(departures, (*past)[request.stream()]) : done({});
  });
}

void Accountant::Redeem(const pb::ReceiptsRequest& request, OnDone done) {
  std::map<StreamId, pb::Receipt> receipts;
  for (const pb::Receipt& receipt : request.receipts()) {
    if (receipt.cluster() == control_.state().cluster()) receipts[receipt.stream()] = receipt;
  }
  const auto redeem = [=, this](const Departures& past, uint64_t departures) {
    const auto reply = std::make_shared<pb::AccountReply>();
    const auto change = [=, this](Control::Edit& edit) {
      reply->set_done(edit.state.departures() == departures);
      if (!reply->done()) return false;
      for (const auto& [stream, receipt] : receipts) {
        if (const pb::Tenure* tenure = LatestOf(stream, *edit.state.mutable_roster())) {
          if (!Covers(*tenure, peers_.reports().AcknowledgedOf(*tenure), receipt))
            reply->set_done(false);
        } else {
          RedeemDeparted(receipt, past.contains(stream) ? past.at(stream) : pb::Departure(),
                         request.host(), peers_.Now(), edit);
        }
      }
      return !edit.registry.empty();
    };
    control_.Update(change, [=](bool ok) { done(ok ? *reply : pb::AccountReply()); });
  };
  const auto streams = std::views::keys(receipts);
  Recall({streams.begin(), streams.end()},
         [=](std::optional<Departures> past, uint64_t departures) {
           past ? redeem(*past, departures) : done({});
         });
}

void Accountant::Look(const pb::LookRequest& request, std::function<void(pb::LookReply)> done) {
  using Stream = pb::LookReply::Stream;
  const std::vector<StreamId> streams(request.streams().begin(), request.streams().end());
  Recall(streams, [=, this](std::optional<Departures> past, uint64_t departures) {
    pb::LookReply reply;
    if (!past || control_.state().departures() != departures) return done(reply);
    for (const StreamId stream : streams) {
      const pb::Tenure* tenure = control_.TenureOf(stream);
      const pb::Departure last = tenure ? DepartureOf(*tenure) : (*past)[stream];
      Stream& answer = *reply.add_streams();
      answer.set_next_sequence(last.end().next_sequence());
      if (last.ending() != pb::NOT_ENDED) {
        answer.set_state(EndsForGood(last.ending()) ? Stream::ENDED : Stream::GIVEN_UP);
      } else if (tenure) {
        answer.set_state(Stream::OPEN);
        answer.set_shift(tenure->shift());
        answer.set_passed(IsPassed(*tenure));
        answer.set_next_sequence(tenure->start().next_sequence());
      }
    }
    done(reply);
  });
}

void Accountant::Recall(std::vector<StreamId> streams, OnRecalled done) {
  control_.Sync([this, streams = std::move(streams), done = std::move(done)](bool ok) {
    if (!ok) return done(std::nullopt, 0);
    ReadDepartures(control_.meta(), streams,
                   [done, departures = control_.state().departures()](auto past) {
                     done(std::move(past), departures);
                   });
  });
}

}  // namespace stitch
