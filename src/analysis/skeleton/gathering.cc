#include "analysis/skeleton/gathering.h"

#include "analysis/skeleton/loose.h"
#include "base/core/error.h"

namespace stitch::linking {

using join::Role;

Gatherer::Gatherer(const join::Run& run, Seat seat, join::Matcher& matcher, TrailSkeletons& trails,
                   bool preview, LooseNotes* loose)
    : run_(run),
      seat_(seat),
      preview_(preview),
      matcher_(matcher),
      trails_(trails),
      loose_(loose),
      pulls_for_(seat.linkers, PullWriter(run)),
      members_for_(seat.linkers, MemberWriter(run)) {}

[[gnu::always_inline]] inline Gathering& Gatherer::Of(Window window) {
  if (last_ == nullptr || last_->first != window) last_ = &*windows_.try_emplace(window).first;
  return last_->second;
}

[[gnu::always_inline]] inline void Gatherer::Ask(const join::Pull& pull) {
  if (seat_.linkers > 1) {
    const size_t linker = join::LinkerOf(pull.call.link.connection, seat_.linkers);
    if (linker != seat_.index) return pulls_for_[linker].Add(pull);
  }
  pulls_.emplace_back() = pull;
}

[[gnu::always_inline]] inline void Gatherer::AddCallee(Gathering& gathering, uint32_t request,
                                                       Tally events) const {
  gathering.events[request] += events;
  if (preview_) gathering.callees.emplace_back() = {Traits::From(events.checksum), request};
}

[[gnu::always_inline]] inline void Gatherer::Add(Held hop, join::RootPlace root, Window window,
                                                 Role role) {
  if (root.linker != seat_.index) {
    return members_for_[root.linker].Add(window, hop, root.index, role);
  }
  Gathering& gathering = Of(window);
  if (role == Role::kRoot) gathering.events.emplace_back() = hop->events;
  if (root.index >= gathering.events.size()) throw Error("a pull is for no request");
  if (role == Role::kCallee) AddCallee(gathering, root.index, hop->events);
  (role == Role::kRoot ? gathering.roots : gathering.others).emplace_back() = {
      hop, hop->id, hop->bytes, root.index, role};
}

inline void Gatherer::Take(const join::HeldHop& held, join::RootPlace root, Window window,
                           join::Purpose purpose) {
  if (purpose == join::kDrop) return;
  const Held hop = Held::Of(held);
  if (loose_ != nullptr && loose_->NoteSettled(hop, window, purpose)) [[unlikely]]
    return;
  if (IsBooking(purpose)) return Of(window).Book(*hop.skeleton, ReasonOf(purpose));
  Add(hop, root, window, RoleOf(purpose));
}

inline std::span<const CallRange> Gatherer::TakeTrail(const join::Pull& pull) {
  const Window window = pull.context.window;
  const std::optional<Held> trail = trails_.Find(pull.call.link, window, run_);
  if (!trail) return {};
  if (taken_trails_.emplace(window, pull.root.linker, pull.root.index, trail->skeleton).second)
    Add(*trail, pull.root, window, Role::kOpen);
  return trail->skeleton->ranges();
}

void Gatherer::Begin() {
  claimer_.ClaimRoots();
  claimer_.ServeAll(pulls_);
}

void Gatherer::Serve(std::span<const Bytes> letters) {
  for (const Bytes& letter : letters) {
    const News news = ReadPulls(letter.view(), run_, seat_.linkers, pulls_);
    for (const join::SeenServer& alias : news.aliases) matcher_.servers().Add(alias);
    for (const join::Sighting& sighting : news.sightings) matcher_.origins().Add(sighting);
  }
  claimer_.ServeAll(pulls_);
}

Outbox Gatherer::TakePulls() {
  const News news{matcher_.TakeAliases(), matcher_.origins().TakeNews()};
  Outbox outbox;
  for (uint32_t linker = 0; linker < seat_.linkers; ++linker) {
    outbox.asks |= !pulls_for_[linker].empty();
    outbox.letters.push_back(linker == seat_.index ? Bytes() : pulls_for_[linker].Finish(news));
  }
  return outbox;
}

Outbox Gatherer::TakeMembers(const Lender& lend) {
  Outbox outbox;
  for (MemberWriter& members : members_for_)
    outbox.letters.push_back(members.Finish(seat_.index, lend));
  return outbox;
}

std::map<Window, Gathering> Gatherer::Finish(std::span<const Bytes> letters, Excerpts& borrowed) {
  for (const Bytes& letter : letters) {
    ReadMembers(letter, run_, foreign_lots_, borrowed, [&](const ForeignMember& member) {
      Gathering& gathering = Of(member.window);
      if (member.request >= gathering.events.size()) throw Error("a hop is for no request");
      if (member.role == Role::kCallee) AddCallee(gathering, member.request, member.events);
      gathering.others.emplace_back() = {
          {nullptr, member.lot}, member.id, member.bytes, member.request, member.role};
    });
  }
  for (auto& [window, notes] : claimer_.TakeNotes()) Of(window).notes = std::move(notes);
  const Window end = run_.everything ? join::Run::kEndOfTime : run_.windows.end;
  matcher_.ForEachOpenHop(end, [&](const join::HeldHop& held) {
    Of(run_.Booking(held.window())).open_hops.push_back(Held::Of(held));
  });
  matcher_.Expire(run_, [&](const join::HeldHop& held, Window window) {
    Take(held, {}, window, join::BookAs(Unmatched::kOverLimit));
  });
  return std::move(windows_);
}

}  // namespace stitch::linking
