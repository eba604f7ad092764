#include "base/system/caller.h"

#include <fmt/core.h>

#include <boost/asio/connect.hpp>

namespace stitch {
namespace {

constexpr Nanos kConnectLimit = 3 * kSecond;
constexpr size_t kMaxQueuedBytes = 256 << 20;

}  // namespace

void Caller::Connect(const HostPort& address) {
  OpenWithin(kConnectLimit);
  ErrorCode not_numeric;
  const auto numeric = boost::asio::ip::make_address(Unbracketed(address.host), not_numeric);
  if (!not_numeric) return Dial({{numeric}}, address.port);
  name_ = address.host;
  LookUp([this, port = address.port](const Resolved& resolved) { Dial(resolved, port); });
}

void Caller::LookUp(Resolver::Done done) {
  resolver_.Resolve(
      name_, [this, weak = weak_from_this(), done = std::move(done)](const Resolved& resolved) {
        if (const auto alive = weak.lock(); alive && !closed()) done(resolved);
      });
}

void Caller::Dial(const Resolved& resolved, uint16_t port) {
  if (resolved.addresses.empty()) return Close("cannot resolve its name: " + resolved.error);
  std::vector<Tcp::endpoint> endpoints;
  endpoints.reserve(resolved.addresses.size());
  for (const auto& address : resolved.addresses) endpoints.emplace_back(address, port);
  const auto attempt = std::make_shared<int64_t>();  // 0 once the last has ended.
  // An address that stays silent is cancelled, which moves on to the next.
  const auto begin = [this, attempt, count = std::ssize(endpoints)](ErrorCode, const auto&) {
    if (++*attempt == count) return true;
    loop_.After(kConnectLimit / (2 * count),
                [this, weak = weak_from_this(), attempt, own = *attempt] {
                  if (const auto alive = weak.lock(); alive && !closed() && *attempt == own) {
                    ErrorCode ignored;
                    std::ignore = connection_.socket().cancel(ignored);
                  }
                });
    return true;
  };
  boost::asio::async_connect(
      connection_.socket(), endpoints, begin,
      [this, alive = shared_from_this(), attempt](ErrorCode error, const Tcp::endpoint& reached) {
        *attempt = 0;
        reached_ = reached.address();
        if (error) Close("cannot connect: " + error.message());
        if (!closed()) Open(Connection::Side::kCaller);
      });
}

bool Caller::Full() {
  DropExpired(loop_.Steady());  // A stalled peer must not pin frames for ever.
  return queued_bytes() > kMaxQueuedBytes;
}

void Caller::Tell(std::string_view method, Message message, Nanos timeout) {
  if (Full()) return;
  traffic_.Of(method).out.Add(message);
  Send({Frame::Kind::kCall, 0, std::string(method), std::move(message)}, loop_.Steady() + timeout);
}

void Caller::Call(std::string_view method, Message request, Nanos timeout, Network::Done done) {
  if (Full()) {
    trouble_ = "it takes data more slowly than it is sent";
    loop_.Post([done = std::move(done)] { done(std::nullopt); });
    return;
  }
  const uint64_t call = ++calls_;
  const auto timer = loop_.StartTimer(timeout, [this, call, timeout] {
    trouble_ = fmt::format("no answer within {:g} s", static_cast<double>(timeout) / kSecond);
    if (!unanswered_since_) unanswered_since_ = loop_.Steady();
    pending_.extract(call).mapped().done(std::nullopt);
  });
  WireTraffic::Flows& flows = traffic_.Of(method);
  flows.out.Add(request);
  pending_.emplace(call, Pending{std::move(done), timer, flows.in});
  Send({Frame::Kind::kCall, call, std::string(method), std::move(request)}, timer->first);
}

size_t Caller::Greeted() {
  if (wary_ && connection_.PeerRole() != kStitcherRole) {
    Close("it is run by neither root nor this stitcher's user");
  }
  return kMaxMessageBytes;
}

void Caller::Receive(Frame frame) {
  // A socket that calls an unused port of its own machine can be connected to itself.
  if (frame.kind == Frame::Kind::kCall) return Close("it does not answer as a stitcher");
  unanswered_since_.reset();
  const auto found = pending_.extract(frame.call);
  if (!found) return;
  loop_.CancelTimer(found.mapped().timer);
  found.mapped().replies.Add(frame.message);
  if (moved_) RestIfUnused();
  if (frame.kind == Frame::Kind::kReply) {
    found.mapped().done(std::move(frame.message));
  } else {
    trouble_ = std::move(frame.text);
    found.mapped().done(std::nullopt);
  }
}

void Caller::Review(Nanos idle) {
  const Nanos limit = surroundings_.silence_limit;
  if (unanswered_since_ && loop_.Steady() - *unanswered_since_ >= limit) {
    Close("it has stopped answering");
  } else if (idle >= limit) {
    RestIfUnused();
  }
  if (name_.empty() || closed()) return;
  // Whoever has the name's old address may well answer, and so keep this connection alive for ever.
  LookUp([this](const Resolved& resolved) {
    moved_ = !resolved.addresses.empty() && std::ranges::count(resolved.addresses, reached_) == 0;
    if (moved_) RestIfUnused();
  });
}

void Caller::RestIfUnused() {
  if (!pending_.empty() || queued_bytes() > 0) return;
  rested_ = true;
  Abandon();
}

void Caller::Closed(const std::string& why) {
  trouble_ = why;
  for (auto& [call, pending] : pending_) loop_.CancelTimer(pending.timer);
  for (auto& [call, pending] : std::exchange(pending_, {})) pending.done(std::nullopt);
}

}  // namespace stitch
