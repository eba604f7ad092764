#include "cluster/control/registrar.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/core/log.h"
#include "base/core/number.h"
#include "cluster/control/departures.h"
#include "cluster/control/life.h"
#include "cluster/control/meta_reads.h"
#include "cluster/control/restores.h"
#include "cluster/control/retirement.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

using Record = Registrar::Record;
using Records = Registrar::Records;
using Revoked = pb::ControlState::Revoked;

constexpr std::string_view kPrefix = kEnrolmentPrefix;
// Each takes 40 bytes in every change of the state.
constexpr int kMostRevoked = 5000;
constexpr size_t kMaxKeyBytes = 2048;
constexpr uint64_t kMostEnrolments = 1 << 14;
constexpr size_t kForgottenAtOnce = 16;
constexpr Nanos kDay = 86400 * kSecond;

pb::EnrolReply Reply(pb::EnrolReply::Status status, const std::string& error = "") {
  pb::EnrolReply reply;
  reply.set_status(status);
  reply.set_error(error);
  return reply;
}

Message TryAgain() { return Pack(Reply(pb::EnrolReply::RETRY, "etcd is unreachable")); }

// Of the records with that name. With its length, no name begins another.
std::string PrefixOf(const std::string& name) {
  return fmt::format("{}{}/{}", kPrefix, name.size(), name);
}

Records Parse(const std::vector<MetaStore::Entry>& entries) {
  Records records;
  for (const MetaStore::Entry& entry : entries) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(entry.key.substr(kPrefix.size()), absl::MaxSplits('/', 1));
    size_t length = 0;
    ParseNumber(parts.first, length);
    Record& record = records.emplace_back(parts.second.substr(0, length), entry.key);
    record.enrolment.ParseFromString(entry.value);
  }
  return records;
}

bool IsGood(const Record& record, const pb::ControlState& state) {
  return record.enrolment.state() == pb::Enrolment::GOOD &&
         !FindById(state.revoked(), record.enrolment.id());
}

uint64_t IdOfEnrolment(const std::string& public_key) {
  return KeyedHash(public_key, "enrolment") | 1;
}

// Every member has a copy of the records, so those of hosts that have long gone make room.
void ForgetOldest(const Control& control, StateLog::Writes& writes) {
  const uint64_t most =
      std::min(kMostEnrolments, Registry::MostKeysFor(control.options().disk) / 4);
  if (control.registry().Count(kPrefix) < most) return;
  const pb::ControlState& state = control.state();
  std::set<uint64_t> in_use;
  for (const auto* tenures : {&state.roster(), &state.former()}) {
    for (const pb::Tenure& tenure : *tenures) in_use.insert(tenure.enrolment());
  }
  for (const auto& refused : state.refused()) in_use.insert(refused.enrolment());
  for (const Revoked& revoked : state.revoked()) in_use.insert(revoked.id());
  Records records = Parse(control.registry().Read(kPrefix));
  std::erase_if(records, [&](const Record& record) {
    // Only its record ties a random id of 0.5.0 to its key.
    const uint64_t id = record.enrolment.id();
    return in_use.contains(id) || id != IdOfEnrolment(record.enrolment.public_key());
  });
  std::ranges::sort(records, {}, [](const Record& one) { return one.enrolment.enrolled_at(); });
  records.resize(std::min(records.size(), kForgottenAtOnce));
  for (const Record& record : records) writes.push_back({record.key});
}

// The record of a name that a release up to 0.5.0 has barred, unless that was lifted since.
std::optional<pb::Enrolment> BarOf(const std::string& name, const Control& control) {
  const auto& keys = control.registry().keys();
  const auto found = keys.find(PrefixOf(name));
  pb::Enrolment enrolment;
  if (found == keys.end() || !enrolment.ParseFromString(found->second) ||
      enrolment.state() != pb::Enrolment::BARRED)
    return std::nullopt;
  const Revoked* revoked = FindById(control.state().revoked(), enrolment.id());
  return revoked && !revoked->new_key() ? std::optional(enrolment) : std::nullopt;
}

// The enrolments that the host with that id used for streams which have left the roster.
std::map<uint64_t, HostId> EnrolmentsOfStopped(const std::string& id, const Registry& registry) {
  std::map<uint64_t, HostId> found;
  pb::Departure departure;
  for (const MetaStore::Entry& entry : registry.Read(kDeparturePrefix)) {
    if (!departure.ParseFromString(entry.value) || departure.enrolment() == 0) continue;
    const HostId host{departure.host_id()};
    if (host != kNoHost && IdText(host) == id) found[departure.enrolment()] = host;
  }
  return found;
}

// An enrolment that `revoke` may mean.
struct Candidate {
  const Record* record = nullptr;
  HostId host = kNoHost;  // If one is known to use it, and that one's latest name.
  std::string name;
  bool called = false;  // The operator has given the name or the id of that host.
};
using Candidates = std::map<uint64_t, Candidate>;

// Those that are revoked already are meant only if there is no other.
Candidates FindCandidates(const std::string& word, const Records& records, const Registry& registry,
                          const pb::ControlState& state) {
  Candidates all;
  for (const Record& record : records) {
    if (record.enrolment.state() != pb::Enrolment::RENAMED)
      all[record.enrolment.id()].record = &record;
  }
  // A name that a host has had counts only until it has another. Its clones may have several.
  std::set<uint64_t> meant;
  for (const auto& [enrolment, host] : EnrolmentsOfStopped(word, registry)) {
    Candidate& candidate = all[enrolment];
    candidate = {candidate.record, host, candidate.record ? candidate.record->name : "", true};
    meant.insert(enrolment);
  }
  const auto add = [&](const auto& user, bool current) {
    if (user.enrolment() == 0 || meant.contains(user.enrolment())) return;
    Candidate& candidate = all[user.enrolment()];
    candidate.host = HostOf(user);
    candidate.name = user.host();
    candidate.called = IsCalled(user, word) || IdText(user.enrolment()) == word;
    if (candidate.called && (current || user.host() != word)) meant.insert(user.enrolment());
  };
  for (const bool open : {false, true}) {
    for (const auto* tenures : {&state.former(), &state.roster()}) {
      for (const pb::Tenure& tenure : *tenures) {
        if ((tenure.ending() == pb::NOT_ENDED) == open) add(tenure, open);
      }
    }
  }
  for (const pb::ControlState::Refused& refused : state.refused()) add(refused, true);
  std::erase_if(all, [&](const auto& entry) {
    const auto& [id, one] = entry;
    const auto is_named = [&](const std::string& name) {
      return name == word || IdText(IdOfName(name)) == word;
    };
    return !one.called && IdText(id) != word && !(one.record && is_named(one.record->name));
  });
  const auto is_revoked = [&](const auto& entry) { return FindById(state.revoked(), entry.first); };
  if (!std::ranges::all_of(all, is_revoked)) std::erase_if(all, is_revoked);
  return all;
}

// Empty if they are all one host's, or all revoked already.
std::string Ambiguity(const Candidates& candidates, const pb::ControlState& state) {
  std::set<std::string> hosts;
  for (const auto& [id, one] : candidates) {
    if (FindById(state.revoked(), id)) continue;
    hosts.insert(one.host != kNoHost
                     ? fmt::format("{} (in `stitch status`)", IdText(one.host))
                     : fmt::format("{} (a certificate that is not in use)", IdText(id)));
  }
  if (hosts.size() <= 1) return "";
  return fmt::format("{} hosts have that name, so give an id: {}", hosts.size(),
                     fmt::join(hosts, ", "));
}

std::string WhyUnknown(const std::string& word, const Records& records,
                       const pb::ControlState& state) {
  const auto former = std::ranges::find(records, word, &Record::name);
  if (former != records.end()) {
    return fmt::format("that host has since enrolled under another name, so give that name or {}",
                       IdText(former->enrolment.id()));
  }
  return fmt::format(
      "no such host has been enrolled{}. For one that has not sent lately, give the "
      "name that it enrolled",
      ListRestores(state).empty() ? "" : ", or the restore has taken its record");
}

// Stops waiting for whoever sends with that enrolment.
void RetireUsers(uint64_t enrolment, const Record* record, pb::ControlState& state,
                 pb::EnrolReply& reply) {
  for (pb::Tenure& tenure : *state.mutable_roster()) {
    const bool uses = tenure.enrolment() != 0
                          ? tenure.enrolment() == enrolment
                          : tenure.own_certificate() && record && record->name == tenure.host();
    if (!uses || tenure.ending() != pb::NOT_ENDED) continue;
    Undergo(LifeEvent::kIsBarred, tenure);
    reply.add_retiring(IdText(HostOf(tenure)));
  }
  for (pb::ControlState::Refused& refused : *state.mutable_refused()) {
    if (refused.enrolment() == enrolment) refused.set_given_up(true);
  }
}

// Certificates that ran out before `past` need not be listed any longer.
pb::EnrolReply Revoke(const pb::RevokeRequest& request, const Records& records,
                      const Registry& registry, Nanos past, pb::ControlState& state) {
  const Candidates candidates = FindCandidates(request.host(), records, registry, state);
  if (candidates.empty())
    return Reply(pb::EnrolReply::REFUSED, WhyUnknown(request.host(), records, state));
  if (const std::string fault = Ambiguity(candidates, state); !fault.empty())
    return Reply(pb::EnrolReply::REFUSED, fault);
  auto& list = *state.mutable_revoked();
  EraseIf(list,
          [&](const Revoked& old) { return old.expiry() < past || candidates.contains(old.id()); });
  if (list.size() + candidates.size() > kMostRevoked) {
    return Reply(pb::EnrolReply::REFUSED,
                 fmt::format("{} revoked certificates have not expired yet", kMostRevoked));
  }
  pb::EnrolReply reply = Reply(pb::EnrolReply::OK);
  reply.set_roster_revision(state.roster_revision());
  for (const auto& [id, one] : candidates) {
    // Only its certificate has that name, so the host that now has another may not be meant.
    const bool renamed = one.host != kNoHost && !one.called;
    Revoked revoked;
    revoked.set_id(id);
    revoked.set_expiry(one.record ? one.record->enrolment.expiry() : INT64_MAX);
    revoked.set_name(HashBytes(one.host != kNoHost ? one.name : one.record->name));
    revoked.set_new_key(request.new_key() || renamed);
    if (!revoked.new_key()) RetireUsers(id, one.record, state, reply);
    if (renamed && !request.new_key()) {
      reply.set_error(fmt::format(
          "it now goes by {:?}, and is awaited until you enrol or retire it", one.name));
    }
    InsertById(list, revoked);
  }
  // A host that was retired when it was revoked is awaited again.
  EraseIf(*state.mutable_refused(), [&](const pb::ControlState::Refused& refused) {
    return request.new_key() && refused.given_up() && candidates.contains(refused.enrolment());
  });
  return reply;
}

}  // namespace

std::string RefusalOfRevoked(const std::string& host) {
  return fmt::format("the certificate of host {:?} has been revoked", host);
}

bool IsBarred(uint64_t enrolment, const pb::ControlState& state) {
  const Revoked* revoked = FindById(state.revoked(), enrolment);
  return revoked && (!revoked->new_key() || revoked->replaced());
}

bool IsBarredByName(const HostIdentity& certificate, const Control& control) {
  return BarOf(certificate.host, control) &&
         std::ranges::none_of(
             Parse(control.registry().Read(PrefixOf(certificate.host))),
             [&](const Record& record) { return record.enrolment.id() == certificate.enrolment; });
}

void FindEnrolled(const Control& control, const HostNames& names,
                  std::function<void(std::optional<HostNames>)> done) {
  std::vector<std::string> prefixes(names.size());
  std::ranges::transform(names, prefixes.begin(), PrefixOf);
  ReadPrefixes(control.meta(), std::move(prefixes), [&control, done](const auto& entries) {
    if (!entries) return done(std::nullopt);
    HostNames found;
    for (const Record& record : Parse(*entries)) {
      if (IsGood(record, control.state())) found.insert(record.name);
    }
    done(std::move(found));
  });
}

std::string NameApart(const std::string& name, HostId host) {
  const std::string ending = "~" + IdText(host).substr(0, 8);
  return name.substr(0, kMaxNameBytes - ending.size()) + ending;
}

std::string RefusalOfShared(const std::string& host) {
  return fmt::format("host {:?} has been enrolled, so the shared certificate may not send as it",
                     host);
}

Registrar::Registrar(Loop& loop, Network& network, Control& control)
    : loop_(loop), control_(control) {
  network.Handle(kEnrolMethod, [this](const Message& message, const Network::Respond& respond) {
    const auto request = Unpack<pb::EnrolRequest>(message).value_or(pb::EnrolRequest());
    const std::string vouched_by = message.caller ? message.caller->authority : "";
    if (request.host().empty() ||
        std::max(request.host().size(), request.former_host().size()) > kMaxNameBytes) {
      return respond(Pack(Reply(pb::EnrolReply::REFUSED,
                                fmt::format("a host's name has 1 to {} bytes", kMaxNameBytes))));
    }
    Read({PrefixOf(request.host()), PrefixOf(request.former_host())}, respond,
         std::bind_front(&Registrar::Enrol, this, request, vouched_by, respond));
  });
  Serve<pb::RevokeRequest>(network, kRevokeMethod, [this](auto request, auto, auto respond) {
    Read({std::string(kPrefix)}, respond,
         std::bind_front(&Registrar::Revoke, this, request, respond));
  });
}

void Registrar::Read(std::vector<std::string> prefixes, const Network::Respond& respond,
                     std::function<void(const Records&)> then) {
  const auto take = [=, this](bool synced) {
    if (!synced) return respond(TryAgain());
    Records records;
    for (const std::string& prefix : prefixes)
      std::ranges::move(Parse(control_.registry().Read(prefix)), std::back_inserter(records));
    try {
      then(records);
    } catch (const Error& error) {
      respond(Pack(Reply(pb::EnrolReply::REFUSED, error.what())));
    }
  };
  if (!control_.reachable() || control_.stopped()) return respond(TryAgain());
  control_.Sync(take);
}

void Registrar::Enrol(const pb::EnrolRequest& request, const std::string& vouched_by,
                      const Network::Respond& respond, const Records& records) {
  const HostAuthority authority = control_.options().host_authority();
  if (std::ranges::count(authority.replaced, vouched_by) > 0)
    throw Error("its --certs is of the set that is being replaced: give the new set's `enrol`");
  if (request.public_key().size() > kMaxKeyBytes) throw Error("the key is too long");
  Record own{request.host()};
  own.enrolment.set_id(IdOfEnrolment(request.public_key()));
  own.enrolment.set_enrolled_at(loop_.Wall());
  own.enrolment.set_public_key(request.public_key());
  own.enrolment.set_expiry(authority.expiry);
  StateLog::Writes writes;
  for (Record record : records) {
    if (record.enrolment.public_key() != request.public_key()) continue;
    // Releases up to 0.5.0 chose ids at random.
    own.enrolment.set_id(record.enrolment.id());
    own.enrolment.set_expiry(std::max(own.enrolment.expiry(), record.enrolment.expiry()));
    if (record.name == own.name) {
      own.key = record.key;
      // Or each start of a pod would change the state.
      if (loop_.Wall() - record.enrolment.enrolled_at() < kDay)
        own.enrolment.set_enrolled_at(record.enrolment.enrolled_at());
      if (record.enrolment.state() == pb::Enrolment::FREE)
        return respond(Pack(Reply(pb::EnrolReply::OK)));
    } else {
      record.enrolment.set_state(pb::Enrolment::RENAMED);
      writes.push_back({record.key, record.enrolment.SerializeAsString()});
    }
  }
  const Revoked* revoked = FindById(control_.state().revoked(), own.enrolment.id());
  if (revoked && revoked->new_key()) return respond(Pack(Reply(pb::EnrolReply::OK)));
  // If a name was barred with no key, any key that the cluster does not know may be the one.
  const std::optional<pb::Enrolment> bar = BarOf(own.name, control_);
  if (revoked || (bar && bar->public_key().empty() && own.key.empty()))
    throw Error("the host has been revoked. `stitch revoke --new-key` lets it enrol again");
  pb::EnrolReply reply = Reply(pb::EnrolReply::OK);
  reply.set_certificate(authority.sign(
      {request.host(), own.enrolment.id(), CurrentEra(control_.state())}, request.public_key()));
  const bool renews = !own.key.empty();
  Log("{} host {:?}", renews ? "renewing the certificate of" : "enrolling", request.host());
  if (!renews) own.key = fmt::format("{}/{}", PrefixOf(own.name), IdText(own.enrolment.id()));
  if (!renews) ForgetOldest(control_, writes);
  writes.push_back({own.key, own.enrolment.SerializeAsString()});
  // Whoever still shows the key that this one replaces must hold up nothing.
  const auto replace = [renews, name = HashBytes(own.name)](Control::Edit& edit) {
    bool changed = false;
    for (Revoked& revoked : *edit.state.mutable_revoked()) {
      if (!renews && revoked.name() == name && revoked.new_key() && !revoked.replaced())
        revoked.set_replaced(changed = true);
    }
    return changed;
  };
  control_.Update(replace, [=, this](bool ok) {
    if (!ok) return respond(TryAgain());
    control_.Register(writes, false, [=](bool done) { respond(done ? Pack(reply) : TryAgain()); });
  });
}

void Registrar::Revoke(const pb::RevokeRequest& request, const Network::Respond& respond,
                       const Records& records) {
  const auto reply = std::make_shared<pb::EnrolReply>();
  const auto revoke = [=, this](Control::Edit& edit) {
    // One clock that is fast must not bring a certificate back.
    const Nanos past = std::min(loop_.Wall(), StartOf(control_.seal().sealed_before()));
    *reply = stitch::Revoke(request, records, control_.registry(), past, edit.state);
    edit.durable = true;
    return reply->status() == pb::EnrolReply::OK;
  };
  control_.Update(revoke, [=](bool ok) {
    respond(
        Pack(ok ? *reply : Reply(pb::EnrolReply::RETRY, "etcd or most stitchers are unreachable")));
  });
}

}  // namespace stitch
