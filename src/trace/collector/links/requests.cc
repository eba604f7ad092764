#include "trace/collector/links/requests.h"

#include <algorithm>

namespace stitch::links {
namespace {

uint64_t KeyOf(Id process, uint64_t hash) { return hash + process; }

}  // namespace

RequestName Requests::Begin(Id process, uint32_t turn, const Event& frame, const Marks& marks) {
  Client& client = clients_[frame.object];
  const RequestName name = {frame.object, static_cast<uint32_t>(frame.value), ++client.begun, turn};
  if (open_ * kMarks + answered_.size() >= kMostMarks) {
    NoteMissed(frame.time);
    return name;
  }
  ++open_;
  client.open.push_back({name, process, marks});
  for (size_t mark = 0; mark < kMarks; ++mark) {
    if (marks[mark] != 0)
      bearers_[KeyOf(process, marks[mark])].in_hand.push_back({name, frame.thread});
  }
  return name;
}

void Requests::Retire(const Open& request, Nanos now) {
  --open_;
  for (size_t mark = 0; mark < kMarks; ++mark) {
    if (request.marks[mark] == 0) continue;
    const auto found = bearers_.find(KeyOf(request.process, request.marks[mark]));
    Bearers& bearers = found->second;
    bearers.in_hand.erase(std::ranges::find(bearers.in_hand, request.name, &Bearers::InHand::name));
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
  auto& open = client->second.open;
  const auto found =
      std::ranges::find(open, stream, [](const Open& one) { return one.name.stream; });
  if (found == open.end()) return;
  Retire(*found, now);
  open.erase(found);
}

void Requests::EndAll(Id socket, Nanos now) {
  const auto client = clients_.find(socket);
  if (client == clients_.end()) return;
  for (const Open& request : client->second.open) Retire(request, now);
  client->second.open.clear();
}

void Requests::Forget(Id socket, Nanos now) {
  EndAll(socket, now);
  clients_.erase(socket);
}

void Requests::Expire(Nanos now) {
  for (; !answered_.empty() && now - answered_.front().first > kIdsKept; answered_.pop_front()) {
    const auto found = bearers_.find(answered_.front().second);
    if (--found->second.answered == 0 && found->second.in_hand.empty()) bearers_.erase(found);
  }
}

Bearers* Requests::Find(Id process, uint64_t hash) {
  const auto found = hash != 0 ? bearers_.find(KeyOf(process, hash)) : bearers_.end();
  return found != bearers_.end() ? &found->second : nullptr;
}

bool Requests::HasOpen(Id socket) const {
  const auto client = clients_.find(socket);
  return client != clients_.end() && !client->second.open.empty();
}

uint32_t Requests::Later(const RequestName& name) const {
  const auto client = clients_.find(name.socket);
  return client != clients_.end() ? client->second.begun - name.number : 0;
}

}  // namespace stitch::links
