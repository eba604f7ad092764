#include <unistd.h>

#include <array>
#include <climits>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/system/caller.h"
#include "base/system/expiry.h"
#include "base/system/listener.h"
#include "base/system/revoked.h"

namespace stitch {
namespace {

constexpr Nanos kReconnectPause = 50 * kMillisecond;
constexpr Nanos kDay = 24 * 3600 * kSecond;
constexpr Nanos kExpiryNotice = 30 * kDay;

std::string ReachableAddress(const std::string& listened, int port) {
  std::string host = SplitAddress(listened).host;
  if (host == "0.0.0.0" || host == "[::]") {
    std::array<char, HOST_NAME_MAX + 1> name{};
    gethostname(name.data(), HOST_NAME_MAX);
    host = name.data();
  }
  return fmt::format("{}:{}", host, port);
}

class TcpNetwork final : public SystemNetwork {
 public:
  TcpNetwork(EventLoop& loop, const Security& security, Surroundings surroundings)
      : loop_(loop),
        security_(security),
        tls_(std::make_shared<Reloading<TlsContext>>(
            security.certs,
            [security, revoked = RevokedList()]() mutable {
              TlsContext context = MakeTlsContext(security);
              if (!context) return context;
              revoked.Load(security.certs);
              revoked.Enforce(SSL_CTX_get_cert_store(context->native_handle()));
              return context;
            })),
        surroundings_(std::move(surroundings)) {
    handlers_[std::string(kTrafficMethod)] = [this](const Message&, const Respond& respond) {
      respond({traffic_.Text()});
    };
  }

  ~TcpNetwork() override {
    for (auto& [address, peer] : peers_) {
      for (const auto& caller : peer.lanes) {
        if (caller) caller->Abandon();
      }
    }
  }

  std::string Listen(const std::string& address, const std::string& advertised) override {
    CheckAddress(address, security_);
    listener_.emplace(loop_, address, tls_, security_, surroundings_, handlers_, traffic_);
    if (!security_.certs.empty()) WatchExpiry();
    self_ = advertised.empty() ? ReachableAddress(address, listener_->port()) : advertised;
    return self_;
  }

  void Handle(std::string_view method, Handler handler) override {
    handlers_[std::string(method)] = std::move(handler);
  }

  void Call(const std::string& address, Lane lane, std::string_view method, Message request,
            Nanos timeout, Done done) override {
    if (address == self_) return CallSelf(method, std::move(request), timeout, std::move(done));
    Caller* const caller = CallerFor(address, lane, method, request);
    if (!caller) return loop_.Post([done = std::move(done)] { done(std::nullopt); });
    caller->Call(method, std::move(request), timeout, std::move(done));
  }

  void Tell(const std::string& address, Lane lane, std::string_view method, Message message,
            Nanos timeout) override {
    if (address == self_) return Network::Tell(address, lane, method, std::move(message), timeout);
    Caller* const caller = CallerFor(address, lane, method, message);
    if (caller) caller->Tell(method, std::move(message), timeout);
  }

  std::string Trouble(const std::string& address) override { return peers_[address].trouble; }

 private:
  struct Peer {
    std::array<std::shared_ptr<Caller>, 4> lanes;
    std::string trouble;
  };

  void WatchExpiry() {
    loop_.After(kSecond, [this] { WatchExpiry(); });
    const Nanos expiry = ExpiryOf(tls_->Current()->native_handle());
    NoteExpiry("cluster", expiry);
    NoteExpiry("callers",
               std::min(expiry, listener_->CheckCallers()));  // NOLINT(*-optional-access)
    const Nanos left = expiry - surroundings_.wall_clock();
    if (left >= kExpiryNotice || !expiry_warnings_.Due(loop_.Steady())) return;
    Log("the certificate in {} has {} hours left, and then every connection ends",
        security_.certs.string(), std::max<Nanos>(left, 0) / (3600 * kSecond));
  }

  // Null, with the reason in the peer's trouble, if the message cannot be sent.
  Caller* CallerFor(const std::string& address, Lane lane, std::string_view method,
                    const Message& message) {
    Peer& peer = peers_[address];
    std::shared_ptr<Caller>& caller = peer.lanes.at(static_cast<size_t>(lane));
    try {
      if (const size_t size = MessageSize(message); size > kMaxMessageBytes) {
        Log("a call to {} of {} bytes is over the limit of {}", method, size, kMaxMessageBytes);
        throw Error("the message is too large");
      }
      if (!caller || caller->ended()) {
        caller = Connect(address, !caller || caller->rested() ? 0 : kReconnectPause);
      }
    } catch (const Error& error) {
      peer.trouble = error.what();
      return nullptr;
    }
    return caller.get();
  }

  std::shared_ptr<Caller> Connect(const std::string& address, Nanos pause) {
    CheckAddress(address, security_);
    const bool wary = listener_ && security_.certs.empty() && !security_.insecure;
    auto caller = std::make_shared<Caller>(loop_, tls_, surroundings_, resolver_, traffic_,
                                           peers_[address].trouble, wary);
    loop_.After(pause, [caller, address] { caller->Connect(SplitAddress(address)); });
    return caller;
  }

  void CallSelf(std::string_view method, Message request, Nanos timeout, Done done) {
    auto waiting = std::make_shared<Done>(std::move(done));
    const auto timer = loop_.StartTimer(timeout, [this, waiting] {
      peers_[self_].trouble = "no answer in time";
      std::exchange(*waiting, nullptr)(std::nullopt);
    });
    auto finish = [this, waiting, timer](std::optional<Message> reply) {
      if (!*waiting) return;
      loop_.CancelTimer(timer);
      loop_.Post([done = std::exchange(*waiting, nullptr), reply = std::move(reply)]() mutable {
        done(std::move(reply));
      });
    };
    loop_.Post(
        [this, method = std::string(method), request = std::move(request), finish]() mutable {
          try {
            const auto handler = handlers_.find(method);
            if (handler == handlers_.end()) throw Error("it does not serve {}", method);
            handler->second(std::move(request), finish);
          } catch (const Error& error) {
            peers_[self_].trouble = error.what();
            finish(std::nullopt);
          }
        });
  }

  EventLoop& loop_;
  const Security security_;
  const Credentials tls_;
  const Surroundings surroundings_;
  Resolver resolver_{loop_, surroundings_.look_up};
  WireTraffic traffic_;
  Handlers handlers_;
  std::map<std::string, Peer> peers_;
  std::optional<Listener> listener_;
  std::string self_;
  Throttle expiry_warnings_{kDay};
};

}  // namespace

std::unique_ptr<SystemNetwork> OpenNetwork(SystemLoop& loop, const Security& security,
                                           Surroundings surroundings) {
  return std::make_unique<TcpNetwork>(dynamic_cast<EventLoop&>(loop), security,
                                      std::move(surroundings));
}

std::unique_ptr<SystemNetwork> OpenNetwork(SystemLoop& loop, const Security& security) {
  return OpenNetwork(loop, security, {});
}

std::unique_ptr<SystemNetwork> OpenClientNetwork(SystemLoop& loop, const ClusterAccess& cluster) {
  if (cluster.addresses.empty()) throw UsageError("--cluster names no stitcher");
  for (const std::string& address : cluster.addresses) CheckAddress(address, cluster.security);
  return OpenNetwork(loop, cluster.security);
}

}  // namespace stitch
