#include "cluster/control/retirement.h"

#include <fmt/ranges.h>

#include <map>

#include "cluster/control/life.h"

namespace stitch {
namespace {

using Sends = std::function<bool(const pb::Tenure&)>;

struct Host {
  std::vector<pb::Tenure*> sending;  // Its open tenures are one or the other.
  std::vector<pb::Tenure*> silent;
  std::vector<pb::Tenure*> ended;
  std::vector<pb::Tenure*> set_aside;  // Any of those, while windows wait for it.
  std::vector<pb::ControlState::Refused*> refused;
  std::map<uint64_t, std::vector<uint64_t>> unheard;  // The streams of both kinds, by machine.

  bool awaited() const { return !sending.empty() || !unheard.empty() || !set_aside.empty(); }
};
using Hosts = std::map<HostId, Host>;

bool IsMeant(const pb::Tenure& tenure, const std::string& word) {
  return IsCalled(tenure, word) || IdText(tenure.stream()) == word;
}

Hosts Find(const std::string& word, const Sends& sends, pb::ControlState& state) {
  Hosts hosts;
  for (auto* tenures : {state.mutable_roster(), state.mutable_former()}) {
    for (pb::Tenure& tenure : *tenures) {
      if (!IsMeant(tenure, word)) continue;
      Host& host = hosts[HostOf(tenure)];
      const bool open = tenure.ending() == pb::NOT_ENDED && tenure.stage() != pb::Tenure::RETIRED;
      (!open ? host.ended : sends(tenure) ? host.sending : host.silent).push_back(&tenure);
      if (tenure.has_set_aside() && !tenure.set_aside().retired())
        host.set_aside.push_back(&tenure);
      if (open && !sends(tenure))
        host.unheard[tenure.origin().machine()].push_back(tenure.stream());
    }
  }
  for (pb::ControlState::Refused& refused : *state.mutable_refused()) {
    // A stream's id also stands for the refusal of its machine.
    const auto host = hosts.find(HostOf(refused));
    const bool of_stream = host != hosts.end() && host->second.unheard.contains(refused.machine());
    if (refused.given_up() ||
        (!IsCalled(refused, word) && IdText(RefusalId(refused)) != word && !of_stream))
      continue;
    hosts[HostOf(refused)].refused.push_back(&refused);
    hosts[HostOf(refused)].unheard[refused.machine()].push_back(RefusalId(refused));
  }
  return hosts;
}

// A host that is gone is no rival to one that is silent. But it may be meant, if the other sends.
bool IsAmbiguous(const Hosts& hosts) {
  const auto count = [&](auto is) {
    return std::ranges::count_if(hosts, is, &Hosts::value_type::second);
  };
  const bool any_sends = count([](const Host& host) { return !host.sending.empty(); }) > 0;
  return count([&](const Host& host) { return host.awaited() || any_sends; }) > 1 ||
         count([](const Host& host) { return host.unheard.size() > 1; }) > 0;
}

std::string Ambiguity(const std::string& word, const Hosts& hosts) {
  std::vector<std::string> listed;
  for (const auto& [id, host] : hosts) {
    const char* state = !host.sending.empty() ? "sending" : host.awaited() ? "silent" : "ended";
    if (host.unheard.size() <= 1) listed.push_back(fmt::format("{} ({})", IdText(id), state));
    for (const auto& [machine, streams] : host.unheard) {
      if (host.unheard.size() > 1)
        listed.push_back(fmt::format("{:016x} (a silent clone)", fmt::join(streams, " ")));
    }
  }
  return fmt::format("{} hosts are named {:?}, so give an id: {}", listed.size(), word,
                     fmt::join(listed, ", "));
}

// Returns whether there was anything to retire.
bool RetireAll(const Hosts& hosts, bool& changed) {
  bool found = false;
  for (const auto& [id, host] : hosts) {
    // Clones of one disk have one id, and the one that sends is not the one that has gone.
    // Nor is it meant if windows wait for what is set aside.
    const bool means_sender = host.unheard.empty() && host.set_aside.empty();
    for (pb::Tenure* tenure : means_sender ? host.sending : host.silent)
      changed |= Undergo(LifeEvent::kIsRetired, *tenure);
    for (pb::Tenure* tenure : host.set_aside)
      tenure->mutable_set_aside()->set_retired(changed = true);
    for (pb::ControlState::Refused* refused : host.refused) refused->set_given_up(changed = true);
    found |= host.awaited();
  }
  if (found) return true;
  // Retiring a host that is gone takes it out of `status`.
  for (const auto& [id, host] : hosts) {
    for (pb::Tenure* tenure : host.ended) {
      if (tenure->left_at() != 0 && IsShown(*tenure))
        changed = found = Undergo(LifeEvent::kIsHidden, *tenure) || found;
    }
  }
  return found;
}

bool IsUnderWay(const pb::RetireRequest& request, const pb::ControlState& state) {
  return std::ranges::any_of(state.roster(), [&](const pb::Tenure& tenure) {
    return IsBeingRetired(tenure) && tenure.id() <= request.up_to_tenure() &&
           std::ranges::any_of(request.hosts(), [&](auto& word) { return IsMeant(tenure, word); });
  });
}

}  // namespace

pb::AdminReply Retire(const pb::RetireRequest& request, const Sends& sends, pb::ControlState& state,
                      bool& changed) {
  pb::AdminReply reply;
  reply.set_roster_revision(state.roster_revision());
  reply.set_status(pb::AdminReply::ABSENT);
  // Who asks again only waits for what the first request began.
  if (request.up_to_tenure() != 0) {
    if (IsUnderWay(request, state)) reply.set_status(pb::AdminReply::STARTED);
    return reply;
  }
  std::vector<std::string> errors;
  for (const std::string& word : request.hosts()) {
    const Hosts hosts = Find(word, sends, state);
    if (IsAmbiguous(hosts)) {
      errors.push_back(Ambiguity(word, hosts));
      reply.set_status(pb::AdminReply::REFUSED);
    } else if (RetireAll(hosts, changed)) {
      reply.add_hosts(word);
    } else {
      errors.push_back(fmt::format("no host {:?} has an open stream", word));
    }
  }
  if (!reply.hosts().empty()) reply.set_status(pb::AdminReply::STARTED);
  reply.set_error(fmt::format("{}", fmt::join(errors, "; ")));
  return reply;
}

}  // namespace stitch
