#include "base/system/listener.h"

#include <sys/resource.h>

#include <limits>

#include "base/core/error.h"
#include "base/core/log.h"

namespace stitch {
namespace {

// Only stitchers send more, and there may be a thousand others.
constexpr size_t kMaxClientMessageBytes = 16 << 20;
// A caller that leaves this much unread is not listened to until it catches up.
constexpr size_t kMaxUnreadBytes = 16 << 20;
constexpr Nanos kGreetingLimit = 10 * kSecond;
// After a failed accept, such as for lack of descriptors.
constexpr Nanos kAcceptPause = 100 * kMillisecond;

std::string Refusal(std::string_view role, std::string_view method) {
  if (role == kEnrolRole) return "this certificate is only good for `stitch enrol`";
  const bool local =
      role == kLocalUserRole || role == kLocalReaderRole || role == kLocalCollectorRole;
  if (local && MayCall(kLocalCollectorRole, method)) {
    return fmt::format("without --certs, only root, the stitcher's own user and {} may send events",
                       kCollectorsUser);
  }
  if (local && MayCall(kLocalReaderRole, method)) return kNoLocalReader;
  if (local) return fmt::format("only root and the stitcher's own user may call {}", method);
  return fmt::format("a {}'s certificate may not call {}", role, method);
}

class Callee final : public Pipe {
 public:
  Callee(EventLoop& loop, Credentials tls, const Security& security,
         const Surroundings& surroundings, const Handlers& handlers, WireTraffic& traffic)
      : Pipe(loop, std::move(tls), surroundings),
        security_(security),
        handlers_(handlers),
        traffic_(traffic) {}

  void Serve(Tcp::socket socket) {
    connection_.socket() = std::move(socket);
    OpenWithin(kGreetingLimit);
    Open(Connection::Side::kCallee);
  }

 private:
  size_t Greeted() override {
    const bool trusts_all = security_.insecure && security_.certs.empty();
    role_ = trusts_all ? kStitcherRole : connection_.PeerRole(security_.local_readers);
    certificate_ = connection_.PeerCertificate();
    return role_ == kStitcherRole ? kMaxMessageBytes : kMaxClientMessageBytes;
  }
  void Closed(const std::string& /*why*/) override {}
  bool WantsInput() const override { return queued_bytes() < kMaxUnreadBytes; }
  void Review(Nanos idle) override {
    if (idle >= 2 * surroundings_.silence_limit) Close("it has gone silent");
  }

  void Receive(Frame frame) override {
    if (frame.kind != Frame::Kind::kCall) return Close("it sent an answer");
    const uint64_t call = frame.call;
    const auto handler = handlers_.find(frame.text);
    if (!MayCall(role_, frame.text)) {
      Fail(call, Refusal(role_, frame.text));
    } else if (handler == handlers_.end()) {
      Fail(call, fmt::format("it does not serve {}", frame.text));
    } else {
      Dispatch(handler->second, std::move(frame));
    }
  }

  void Dispatch(const Network::Handler& handler, Frame frame) {
    WireTraffic::Flows& flows = traffic_.Of(frame.text);
    flows.in.Add(frame.message);
    frame.message.caller = certificate_;
    frame.message.hung_up = hung_up_;
    try {
      handler(std::move(frame.message),
              [weak = weak_from_this(), call = frame.call, &flows](Message reply) {
                if (call == 0) return;
                flows.out.Add(reply);
                if (const auto self = weak.lock())
                  static_cast<Callee&>(*self).Reply(call, std::move(reply));
              });
    } catch (const Error& error) {
      Fail(frame.call, error.what());
    }
  }

  void Reply(uint64_t call, Message reply) {
    if (const size_t size = MessageSize(reply); size > kMaxMessageBytes) {
      Log("a reply of {} bytes is over the limit of {}", size, kMaxMessageBytes);
      Fail(call, "its reply is too large");
    } else {
      Answer({Frame::Kind::kReply, call, "", std::move(reply)});
    }
  }

  void Fail(uint64_t call, std::string reason) {
    if (call != 0) Answer({Frame::Kind::kFailure, call, std::move(reason)});
  }
  void Answer(Frame frame) { Send(std::move(frame), std::numeric_limits<Nanos>::max()); }

  const Security& security_;
  const Handlers& handlers_;
  WireTraffic& traffic_;
  std::string role_;
  std::shared_ptr<const CallersCertificate> certificate_;
};

// The other descriptors are for files and for the process's own calls.
size_t MostConnections() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return descriptors.rlim_cur / 4 * 3;
}

Tcp::acceptor Bind(boost::asio::io_context& io, const std::string& address) try {
  const auto [host, port] = SplitAddress(address);
  // Callers try each address of a name, so one is enough.
  const auto found = Tcp::resolver(io).resolve(Unbracketed(host), std::to_string(port),
                                               Tcp::resolver::numeric_service);
  const auto ipv4 = std::find_if(found.begin(), found.end(), [](const auto& entry) {
    return entry.endpoint().address().is_v4();
  });
  return {io, ipv4 != found.end() ? *ipv4 : *found.begin()};
} catch (const boost::system::system_error& error) {
  throw Error("cannot listen on {}: it is in use, or not an address of this machine ({})", address,
              error.code().message());
}

}  // namespace

Listener::Listener(EventLoop& loop, const std::string& address, Credentials tls,
                   const Security& security, const Surroundings& surroundings,
                   const Handlers& handlers, WireTraffic& traffic)
    : loop_(loop),
      tls_(std::move(tls)),
      security_(security),
      surroundings_(surroundings),
      handlers_(handlers),
      traffic_(traffic),
      acceptor_(Bind(loop.io(), address)),
      most_connections_(MostConnections()) {
  AcceptNext();
}

Listener::~Listener() {
  for (const auto& weak : callees_) {
    if (const auto callee = weak.lock()) callee->Abandon();
  }
}

Nanos Listener::CheckCallers() {
  Nanos soonest = INT64_MAX;
  for (const auto& weak : callees_) {
    if (const auto callee = weak.lock()) soonest = std::min(soonest, callee->CheckTrust());
  }
  return soonest;
}

void Listener::AcceptNext() {
  acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
    if (error) return loop_.After(kAcceptPause, [this] { AcceptNext(); });
    std::erase_if(callees_, [](const auto& weak) { return weak.expired(); });
    if (callees_.size() < most_connections_) {
      const auto callee =
          std::make_shared<Callee>(loop_, tls_, security_, surroundings_, handlers_, traffic_);
      callees_.push_back(callee);
      callee->Serve(std::move(socket));
    } else if (complaints_.Due(loop_.Steady())) {
      Log("refusing connections: {} are open, and more need a higher limit on open files",
          callees_.size());
    }
    AcceptNext();
  });
}

}  // namespace stitch
