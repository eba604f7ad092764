#include "cluster/control/heard_hosts.h"

#include "base/core/log.h"
#include "cluster/control/registrar.h"
#include "cluster/control/succession.h"
#include "cluster/store/small_file.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using Refused = pb::ControlState::Refused;

constexpr const char* kFile = "heard";
constexpr Nanos kPeriod = kSecond;
constexpr Nanos kSilent = 2 * kSecond;
// About 40,000 collectors. Further ones are awaited only while they call.
constexpr size_t kMostBytes = 16 << 20;
constexpr size_t kBytesOfAnEntry = 128;
// The refused are in every change of the state.
constexpr size_t kMostListedBytes = 256 << 10;
// After so long without a call, a leaver's next one is of another outage.
constexpr Nanos kLeaverMemory = 600 * kSecond;
// The state hears of a refused host's calls so many times in a wait.
constexpr int kNotesInAWait = 4;
// These stand for the streams of many hosts, which may be of any age, and crowd out no others.
constexpr StreamId kRefusedStreams = UINT64_MAX;
constexpr StreamId kLeaversStreams = UINT64_MAX - 1;

Nanos NotePeriod(const NodeOptions& options) {
  return std::min(options.wait_for_hosts, options.silence_limit) / kNotesInAWait;
}

Nanos BeginOf(const pb::OpenRequest& request) {
  return std::ranges::min(request.streams(), {}, &pb::OpenRequest::Stream::begin).begin();
}

// A collector with no key may be back with one, after an upgrade.
bool IsOf(const pb::Tenure& tenure, const Refused& refused) {
  if (refused.host_id() == 0) return tenure.host() == refused.host();
  return tenure.host_id() == refused.host_id() &&
         (refused.machine() == 0 || refused.machine() == tenure.origin().machine());
}

}  // namespace

const pb::OpenRequest::Stream* OwnStreamOf(const pb::OpenRequest& request) {
  if (!request.has_origin() || request.refuse_sealed()) return nullptr;
  const auto own = std::ranges::find_if(
      request.streams(), [&](const auto& one) { return !Inherits(request, one.stream()); });
  return own == request.streams().end() ? nullptr : &*own;
}

HeardHosts::HeardHosts(Loop& loop, Disk& disk, Network& network, Control& control,
                       const Peers& peers, const HostWait& patience, Newcomers& newcomers)
    : loop_(loop),
      disk_(disk),
      control_(control),
      peers_(peers),
      patience_(patience),
      newcomers_(newcomers) {
  Serve<pb::ExpectRequest>(network, kExpectMethod, [this](auto request, auto, auto respond) {
    respond({});
    if (control_.TenureOf(request.stream()) || request.age() < 0) return;
    if (const uint64_t leaver = LeaverOf(request)) {
      if (!HeedsLeaver(leaver)) return;
      request.set_stream(kLeaversStreams);
    }
    // The message was some time on its way.
    const Nanos begin = std::max<Nanos>(peers_.Now() - request.age() - kWindowLength / 2, 0);
    newcomers_.Expect(request.stream(), begin);
    if (!request.forwarded()) newcomers_.PassOn(request.stream(), begin);
  });
}

void HeardHosts::Load() {
  loaded_.ParseFromString(std::string(LoadSmallFile(disk_, kFile).view()));
}

void HeardHosts::Start() {
  started_ = true;
  for (const pb::HeardList::Host& host : loaded_.hosts()) {
    if (host.has_refused()) Note({Kind::kRefused, RefusalId(host.refused())}, host);
    if (host.has_open()) NoteOpen(host.open());
  }
  for (auto& [key, entry] : entries_) {
    if (key.first == Kind::kLeaver) continue;
    entry.unanswered = true;
    entry.last_call -= 2 * kOpenPeriod + 1;
  }
  unsaved_ |= !std::exchange(loaded_, {}).hosts().empty();
  Tick();
}

HeardHosts::Entry* HeardHosts::Note(Key key, pb::HeardList::Host host) {
  const size_t bytes = kBytesOfAnEntry + host.ByteSizeLong();
  if (!entries_.contains(key) && bytes_ + bytes > kMostBytes) return nullptr;
  Entry& entry = entries_.try_emplace(key, Entry{.first_call = loop_.Steady()}).first->second;
  bytes_ += bytes - std::exchange(entry.bytes, bytes);
  entry.host = std::move(host);
  entry.last_call = loop_.Steady();
  return &entry;
}

void HeardHosts::Forget(Key key) {
  if (key.first == Kind::kOpen) newcomers_.Forget(key.second);
  const auto gone = entries_.extract(key);
  if (!gone) return;
  bytes_ -= gone.mapped().bytes;
  unsaved_ |= gone.mapped().unanswered;
}

bool HeardHosts::IsQuiet(const Entry& entry) const {
  return entry.host.has_open() && loop_.Steady() - entry.last_call > 2 * kOpenPeriod;
}

// One that is restarted before it has moved says so for ever, and no order can name it.
bool HeardHosts::HeedsLeaver(uint64_t leaver) {
  const Entry* entry = Note({Kind::kLeaver, leaver});
  const NodeOptions& options = control_.options();
  return entry != nullptr && loop_.Steady() - entry->first_call <
                                 std::min(options.wait_for_hosts, options.silence_limit);
}

// Its rival may have a tenure, or have started before it and be waiting for one too.
bool HeardHosts::IsDuplicate(const pb::OpenRequest& request) const {
  const auto is_another = [&](uint64_t run) { return run != request.origin().run(); };
  const auto is_rival = [&](const pb::Tenure& other) { return IsRival(request, other); };
  const auto is_kept_rival = [&](const auto& entry) {
    const pb::OpenRequest& kept = entry.second.host.open();
    if (kept.origin().boot() != request.origin().boot() ||
        kept.origin().started() >= request.origin().started())
      return false;
    pb::Tenure other;
    other.set_stream(entry.first.second);
    *other.mutable_origin() = kept.origin();
    return is_rival(other);
  };
  return std::ranges::any_of(request.census().runs(), is_another) &&
         (std::ranges::any_of(control_.state().roster(), is_rival) ||
          std::ranges::any_of(entries_, is_kept_rival));
}

void HeardHosts::NoteOpen(const pb::OpenRequest& request) {
  const pb::OpenRequest::Stream* own = OwnStreamOf(request);
  if (!own || control_.TenureOf(own->stream())) return;
  // Another stitcher may refuse a duplicate unheard, and its rival may be gone before this one can.
  if (IsDuplicate(request)) return Forget({Kind::kOpen, own->stream()});
  pb::HeardList::Host host;
  *host.mutable_open() = request;
  if (Note({Kind::kOpen, own->stream()}, std::move(host)))
    newcomers_.Hold(own->stream(), BeginOf(request));
}

void HeardHosts::NoteAnswer(StreamId stream, pb::OpenReply::Status status) {
  if (status != pb::OpenReply::RETRY) return Forget({Kind::kOpen, stream});
  const auto kept = entries_.find({Kind::kOpen, stream});
  if (kept == entries_.end()) return;
  unsaved_ |= !std::exchange(kept->second.unanswered, true);
  Save();
}

bool HeardHosts::HasQuietOpen() const {
  return std::ranges::any_of(entries_, [this](const auto& one) { return IsQuiet(one.second); });
}

std::vector<pb::OpenRequest> HeardHosts::OldestOpens(size_t most_bytes) const {
  std::multimap<Nanos, const Entry*> by_age;
  for (const auto& [key, entry] : entries_) {
    if (entry.host.has_open()) by_age.emplace(OwnStreamOf(entry.host.open())->begin(), &entry);
  }
  std::vector<pb::OpenRequest> oldest;
  for (size_t bytes = 0; const auto& [begin, entry] : by_age) {
    if (bytes >= most_bytes) break;
    bytes += entry->bytes;
    oldest.push_back(entry->host.open());
  }
  return oldest;
}

void HeardHosts::NoteRefused(const RefusedCaller& caller) {
  const pb::ControlState& state = control_.state();
  if (caller.host.size() > kMaxNameBytes) return;
  pb::HeardList::Host host;
  Refused& refused = *host.mutable_refused();
  refused.set_host(caller.host);
  refused.set_host_id(Number(caller.id));
  refused.set_enrolment(caller.enrolment);
  refused.set_machine(caller.machine);
  const Key key{Kind::kRefused, RefusalId(refused)};
  if (const auto listed = std::ranges::find_if(
          state.refused(), [&](auto& one) { return RefusalId(one) == key.second; });
      listed != state.refused().end()) {
    const Nanos age = peers_.Now() - listed->heard_at();
    if (!listed->given_up() && age >= NotePeriod(control_.options())) Note(key, std::move(host));
    return;
  }
  if (caller.leaver != 0 && !HeedsLeaver(caller.leaver)) return;
  // It is another collector of that host that is refused.
  const auto sends = [&](const pb::Tenure& tenure) {
    return IsOf(tenure, refused) && tenure.ending() == pb::NOT_ENDED &&
           peers_.reports().Of(tenure.id()).silence() < kSilent;
  };
  if (entries_.contains(key) || std::ranges::any_of(state.roster(), sends)) return;
  HoldForRefused();
  Entry* entry = caller.passing ? nullptr : Note(key, std::move(host));
  if (entry == nullptr) return;
  entry->unanswered = unsaved_ = true;
  Save();
}

void HeardHosts::HoldForRefused() {
  newcomers_.Expect(kRefusedStreams, 0);
  newcomers_.PassOn(kRefusedStreams, 0);
}

void HeardHosts::Tick() {
  loop_.OnNext(kPeriod, [this] { Tick(); });
  // One that alone lacks the meta store cannot learn whether the others have refused an open.
  const bool passes_on = control_.reachable() || peers_.Planner() == 0;
  RefusedList heard;
  bool unlisted = false;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [key, entry] = *next++;
    const auto [kind, id] = key;
    if (kind == Kind::kRefused) {
      heard.push_back(entry.host.refused());
      unlisted |= entry.unanswered;
    } else if (kind == Kind::kLeaver ? loop_.Steady() - entry.last_call >= kLeaverMemory
                                     : control_.TenureOf(id) != nullptr) {
      Forget(key);
    } else if (passes_on && IsQuiet(entry)) {
      newcomers_.PassOn(id, BeginOf(entry.host.open()));
    }
  }
  if (unlisted) HoldForRefused();
  FollowRefused();
  Save();
  const bool plans = !control_.state().refused().empty() && peers_.Planner() == control_.self();
  if ((!plans && heard.empty()) || std::exchange(revising_, true)) return;
  control_.Update([=, this](Control::Edit& edit) { return Revise(heard, edit.state); },
                  [=, this](bool ok) {
                    revising_ = false;
                    for (const Refused& one : ok ? heard : RefusedList())
                      Forget({Kind::kRefused, RefusalId(one)});
                  });
}

void HeardHosts::FollowRefused() {
  const Nanos now = patience_.clock();
  auto before = std::exchange(waits_, {});
  for (const Refused& refused : control_.state().refused()) {
    if (refused.given_up()) continue;
    const auto [known, is_new] = before.try_emplace(RefusalId(refused), Wait{now});
    if (is_new) Log("host {:?} must be enrolled again, upgraded or retired", refused.host());
    Wait& wait = waits_.insert(*known).first->second;
    if (std::exchange(wait.heard_at, refused.heard_at()) != refused.heard_at())
      wait.silent_since = now;
  }
}

bool HeardHosts::Revise(const RefusedList& heard, pb::ControlState& state) const {
  // An older tenure may be a restored one, to which the host has yet to send anything.
  const auto is_back = [&](const Refused& refused) {
    return std::ranges::any_of(state.roster(), [&](const pb::Tenure& tenure) {
      return IsOf(tenure, refused) &&
             (tenure.id() > refused.roster_revision() ||
              peers_.reports().AcknowledgedOf(tenure).progress() > refused.since());
    });
  };
  auto& list = *state.mutable_refused();
  const int size = list.size();
  EraseIf(list, is_back);
  bool changed = list.size() != size;

  const NodeOptions& options = control_.options();
  // Only an operator can end a refusal, and meanwhile the other hosts' spools would overflow.
  const bool blocks_others = patience_.DiskHasSlowedHostsFor(options.wait_for_hosts * 2 / 3);
  const bool pressed = patience_.WaitingFillsADisk();
  std::map<uint64_t, Refused*> listed;  // By RefusalId.
  size_t bytes = 0;
  for (Refused& refused : list) {
    listed[RefusalId(refused)] = &refused;
    bytes += refused.ByteSizeLong();
    const auto wait = waits_.find(RefusalId(refused));
    if (wait == waits_.end() || refused.given_up()) continue;
    const Nanos silence = patience_.clock() - wait->second.silent_since - NotePeriod(options);
    const auto end = EndOfWait(silence, pressed, options);
    if (end == LifeEvent::kLimitIsOver) refused.set_given_up(changed = true);
    if (!refused.passed() && (end || blocks_others)) refused.set_passed(changed = true);
  }
  for (const Refused& one : heard) {
    Refused*& refused = listed[RefusalId(one)];
    if (refused == nullptr) {
      if (bytes >= kMostListedBytes || IsBarred(one.enrolment(), state)) continue;
      refused = &(*list.Add() = one);
      refused->set_since(peers_.Now());
      refused->set_roster_revision(state.roster_revision());
      refused->set_first_window(control_.seal().read_before());
      bytes += refused->ByteSizeLong();
    }
    refused->set_heard_at(peers_.Now());
    changed = true;
  }
  return changed;
}

void HeardHosts::Save() {
  if (!started_ || !unsaved_ || std::exchange(saving_, true)) return;
  unsaved_ = false;
  pb::HeardList list;
  for (const auto& [key, entry] : entries_) {
    if (entry.unanswered) *list.add_hosts() = entry.host;
  }
  const auto failed = std::make_shared<bool>();
  const auto write = [this, failed, body = list.SerializeAsString()] {
    try {
      body.empty() ? disk_.Remove(kFile) : SaveSmallFile(disk_, kFile, body);
      disk_.SyncFolder();
    } catch (const Error&) {
      *failed = true;
    }
  };
  loop_.Offload(kDiskJob, write, [this, failed] {
    saving_ = false;
    unsaved_ |= *failed;
    if (!*failed) Save();
  });
}

}  // namespace stitch
