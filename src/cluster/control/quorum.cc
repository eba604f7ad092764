#include "cluster/control/quorum.h"

#include "base/core/log.h"
#include "cluster/control/life.h"
#include "cluster/control/restores.h"

namespace stitch {
namespace {

constexpr Nanos kTickInterval = 200 * kMillisecond;
constexpr int kTicksToComplain = 25;
// A collector that runs has called by then.
constexpr Nanos kHearing = 3 * kSecond;
// A member whose store has gone back counts it as silent.
constexpr Nanos kSoundWithin = 1500 * kMillisecond;

}  // namespace

Quorum::Quorum(Loop& loop, Control& control, Peers& peers)
    : loop_(loop), control_(control), peers_(peers) {
  control.GoOnOnlyIf([this] { return Holds(); });
}

void Quorum::Start() {
  started_ = true;
  NoteBreak();
  Tick();
}

void Quorum::NoteBreak() {
  since_ = control_.unbroken_since();
  turn_then_ = control_.latest().turn();
  hears_until_ = loop_.Steady() + kHearing;
  sure_ = false;
  witnesses_.clear();
}

bool Quorum::Holds() {
  if (control_.options().lone) return true;
  if (!started_ || control_.silence() > Control::kLongestBreak) return false;
  if (since_ != control_.unbroken_since()) {
    NoteBreak();
    loop_.Post([this] { peers_.Announce(); });  // For their answers.
  }
  const bool told = std::ranges::any_of(peers_.watchers(), [&](NodeId node) {
    return node != control_.self() && IsPresent(node) && peers_.BeatOf(node).has_quorum();
  });
  // Once the others are marked down and seals have followed, stopping would save nothing.
  const bool has_gone_on = control_.shown().turn() > turn_then_ && HasAllLiveMembers();
  // Only a watcher hears all members.
  if (peers_.IsWatcher(control_.self()) ? HasMostMembers() || has_gone_on : told) {
    furthest_.Clear();
    return sure_ = true;
  }
  sure_ = sure_ || told ||
          (loop_.Steady() >= hears_until_ && (HasAllLiveMembers() || HasAllCollectors()));
  return sure_ && !IsBehindCollectors();
}

void Quorum::NoteCollector(const pb::Credentials& shown) {
  const pb::SignedSeal& seal = shown.seal();
  const bool further = seal.seal() > control_.latest().number() ||
                       seal.version() > control_.latest().state_version();
  if ((sure_ && !further) || !IsSigned(seal, control_.state())) return;
  if (further) {
    furthest_.set_seal(std::max(furthest_.seal(), seal.seal()));
    furthest_.set_version(std::max(furthest_.version(), seal.version()));
  } else if (shown.seal_is_own()) {  // The one in a spool may lag.
    witnesses_.insert(IdOfKey(shown.key()));
  }
}

void Quorum::Tick() {
  if (control_.stopped()) return;
  loop_.OnNext(kTickInterval, [this] { Tick(); });
  const bool holds = Holds();
  doubtful_ticks_ = holds || !control_.reachable() ? 0 : doubtful_ticks_ + 1;
  if (doubtful_ticks_ == kTicksToComplain) {
    Log("waiting for more stitchers, since {}. Start them, or if they are lost for good, run "
        "`stitch drain --force` on them",
        IsBehindCollectors() ? "a collector shows that they went on and etcd has lost that"
                             : "too few run to tell whether etcd has lost writes");
  }
  // A new folder knows the cluster's history once it has run beside one that did.
  const auto& members = control_.state().members();
  const auto is_self_new = [&](const pb::Member& member) {
    return member.id() == control_.self() && !IsSettled(member);
  };
  const auto welcomes = [&](const pb::Member& one) {
    return IsSettled(one) && IsPresent(one.id());
  };
  if (!holds || std::ranges::none_of(members, is_self_new) ||
      (std::ranges::none_of(members, welcomes) && std::ranges::any_of(members, IsSettled)) ||
      std::exchange(settling_, true)) {
    return;
  }
  control_.Update([this](Control::Edit& edit) { return Settle(control_.self(), edit.state); },
                  [this](bool) { settling_ = false; });
}

bool Quorum::IsPresent(NodeId node) const {
  return node == control_.self() || (peers_.Hears(node) && peers_.HasAnsweredSince(node, since_) &&
                                     peers_.BeatOf(node).meta_silence() < kSoundWithin);
}

// A new folder is neither for nor against.
bool Quorum::HasMostMembers() const {
  int settled = 0;
  int present = 0;
  for (const pb::Member& member : control_.state().members()) {
    settled += IsSettled(member);
    present += IsSettled(member) && IsPresent(member.id());
  }
  return 2 * present > settled;
}

bool Quorum::HasAllLiveMembers() const {
  return std::ranges::all_of(control_.state().members(), [this](const pb::Member& member) {
    return !member.live() || IsPresent(member.id());
  });
}

// Whoever had a batch acknowledged by other members was given their seal with it.
bool Quorum::HasAllCollectors() const {
  return !witnesses_.empty() &&
         std::ranges::all_of(control_.state().roster(), [&](const pb::Tenure& tenure) {
           return tenure.ending() != pb::NOT_ENDED || IsPassed(tenure) ||
                  witnesses_.contains(HostOf(tenure));
         });
}

bool Quorum::IsBehindCollectors() const {
  return furthest_.seal() > control_.latest().number() ||
         furthest_.version() > control_.latest().state_version();
}

}  // namespace stitch
