#include "trace/collector/links/requests.h"

#include <algorithm>

namespace stitch::links {
namespace {

uint64_t KeyOf(Id process, uint64_t hash) { return hash + process; }

}  // namespace

void Bearers::Add(const InHand& request) {
  if (in_hand.size() < kMostInHand) return in_hand.push_back(request);
  if (!backlog) backlog = std::make_unique<decltype(backlog)::element_type>();
  backlog->emplace_hint(backlog->end(), request.name.turn, request);
}

void Bearers::Remove(const RequestName& name) {
  const auto found = std::ranges::find(in_hand, name, &InHand::name);
  if (found == in_hand.end()) {
    auto waiting = backlog->lower_bound(name.turn);
    while (waiting->second.name != name) ++waiting;
    backlog->erase(waiting);
    return;
  }
  in_hand.erase(found);
  if (!backlog || backlog->empty()) return;
  in_hand.push_back(backlog->begin()->second);
  backlog->erase(backlog->begin());
}

RequestName Requests::Begin(Id process, uint32_t turn, const Event& frame, const Marks& marks) {
  Client& client = clients_[frame.object];
  const RequestName name = {frame.object, static_cast<uint32_t>(frame.value), ++client.begun, turn};
  if (open_ * kMarks + answered_.size() >= kMostMarks) {
    NoteMissed(frame.time);
    return name;
  }
  ++open_;
  if (name.stream != 0) End(name.socket, name.stream, frame.time);
  (name.stream == 0 ? client.open.emplace_back() : client.streams[name.stream]) = {name, process,
                                                                                   marks};
  for (size_t mark = 0; mark < kMarks; ++mark) {
    if (marks[mark] == 0) continue;
    const uint64_t key = KeyOf(process, marks[mark]);
    Bearers& bearers = bearers_[key];
    bearers.Add({name, frame.thread, marks[kTrace]});
    bearers.recurs |= IsId(mark) && PlaceOfExpired(key) == key >> 32;
  }
  return name;
}

void Requests::Retire(const Open& request, Nanos now) {
  --open_;
  for (size_t mark = 0; mark < kMarks; ++mark) {
    if (request.marks[mark] == 0) continue;
    const auto found = bearers_.find(KeyOf(request.process, request.marks[mark]));
    Bearers& bearers = found->second;
    bearers.Remove(request.name);
    if (IsId(mark)) {
      ++bearers.answered;
      bearers.last_answered = request.name;
      answered_.emplace_back(now, found->first);
    } else if (bearers.in_hand.empty() && bearers.answered == 0) {
      bearers_.erase(found);
    }
  }
}

void Requests::End(Id socket, uint32_t stream, Nanos now) {
  const auto client = clients_.find(socket);
  if (client == clients_.end()) return;
  auto& [begun, open, streams] = client->second;
  if (stream != 0) {
    if (const auto found = streams.extract(stream)) Retire(found.mapped(), now);
  } else if (!open.empty()) {
    Retire(open.front(), now);
    open.erase(open.begin());
  }
}

void Requests::EndAll(Id socket, Nanos now) {
  const auto client = clients_.find(socket);
  if (client == clients_.end()) return;
  for (const Open& request : client->second.open) Retire(request, now);
  for (const auto& [stream, request] : client->second.streams) Retire(request, now);
  client->second.open.clear();
  client->second.streams.clear();
}

void Requests::Forget(Id socket, Nanos now) {
  EndAll(socket, now);
  clients_.erase(socket);
}

void Requests::Expire(Nanos now) {
  for (; !answered_.empty() && now - answered_.front().first > kIdsKept; answered_.pop_front()) {
    const auto found = bearers_.find(answered_.front().second);
    PlaceOfExpired(found->first) = found->first >> 32;
    found->second.recurs = true;
    if (--found->second.answered == 0 && found->second.in_hand.empty()) bearers_.erase(found);
  }
}

Bearers* Requests::Find(Id process, uint64_t hash) {
  const auto found = hash != 0 ? bearers_.find(KeyOf(process, hash)) : bearers_.end();
  return found != bearers_.end() ? &found->second : nullptr;
}

bool Requests::HasOpen(Id socket) const {
  const auto client = clients_.find(socket);
  return client != clients_.end() &&
         !(client->second.open.empty() && client->second.streams.empty());
}

uint32_t Requests::Later(const RequestName& name) const {
  const auto client = clients_.find(name.socket);
  return client != clients_.end() ? client->second.begun - name.number : 0;
}

}  // namespace stitch::links
