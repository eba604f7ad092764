#include "tools/launch/etcd_door.h"

#include <fcntl.h>

#include <array>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/write.hpp>
#include <list>
#include <set>
#include <thread>

#include "base/core/log.h"
#include "base/core/throttle.h"
#include "base/system/connection.h"
#include "base/system/local_user.h"
#include "tools/launch/ports.h"

namespace stitch {
namespace {

namespace asio = boost::asio;
using Local = asio::local::stream_protocol;

constexpr const char* kPackagedUser = "stitch";
constexpr std::chrono::milliseconds kRest(20);

class Passage : public std::enable_shared_from_this<Passage> {
 public:
  explicit Passage(Tcp::socket caller)
      : caller_(std::move(caller)), etcd_(caller_.get_executor()) {}

  void Open(const std::string& path) {
    ErrorCode ignored;
    std::ignore = caller_.set_option(Tcp::no_delay(true), ignored);
    etcd_.async_connect(path, [this, alive = shared_from_this()](ErrorCode error) {
      if (error) return;
      Pass(caller_, etcd_, inward_);
      Pass(etcd_, caller_, outward_);
    });
  }

 private:
  using Buffer = std::array<char, 64 << 10>;

  void Pass(auto& from, auto& to, Buffer& buffer) {
    const auto passed = [&, alive = shared_from_this()](ErrorCode error, size_t) {
      error ? Close() : Pass(from, to, buffer);
    };
    from.async_read_some(asio::buffer(buffer), [&, passed](ErrorCode error, size_t bytes) {
      error ? Close() : asio::async_write(to, asio::buffer(buffer, bytes), passed);
    });
  }

  void Close() {
    ErrorCode ignored;
    std::ignore = caller_.close(ignored);
    std::ignore = etcd_.close(ignored);
  }

  Tcp::socket caller_;
  Local::socket etcd_;
  Buffer inward_{};
  Buffer outward_{};
};

class Keeper {
 public:
  explicit Keeper(std::vector<EtcdDoor> doors) {
    if (const auto user = UserNamed(kPackagedUser)) users_.insert(*user);
    for (EtcdDoor& door : doors) {
      Tcp::endpoint bound;
      socklen_t size = bound.capacity();
      Must(getsockname(door.port.get(), bound.data(), &size), "name etcd's port");
      Accept(ways_.emplace_back(Tcp::acceptor(io_, bound.protocol(), dup(door.port.get())),
                                door.socket));
    }
  }

  void Run() { io_.run(); }

 private:
  struct Way {
    Tcp::acceptor port;
    std::string name;
    Descriptor socket;
  };

  void Accept(Way& way) {
    way.port.async_accept([this, &way](ErrorCode error, Tcp::socket caller) {
      error ? std::this_thread::sleep_for(kRest) : Admit(std::move(caller), way);
      Accept(way);
    });
  }

  void Admit(Tcp::socket caller, const Way& way) {
    const std::optional<uid_t> user = UserAtOtherEnd(caller);
    if (!user) return;
    if (!users_.contains(*user)) {
      if (complaints_.Due(SteadyClock())) {
        Log("refusing user {}: without --certs, etcd and the stitchers run as one user", *user);
      }
      return;
    }
    std::ranges::for_each(ways_, TakeSocket);
    std::make_shared<Passage>(std::move(caller))
        ->Open(fmt::format("/proc/self/fd/{}", way.socket.get()));
  }

  // A socket that stayed in the folder would trip up programs that copy it.
  static void TakeSocket(Way& way) {
    const int found = open(way.name.c_str(), O_PATH | O_CLOEXEC);
    if (found < 0) return;
    way.socket = Descriptor(found, "open etcd's socket");
    unlink(way.name.c_str());
  }

  asio::io_context io_{1};
  std::set<uid_t> users_{0, geteuid()};
  std::list<Way> ways_;
  Throttle complaints_{10 * kSecond};
};

}  // namespace

Descriptor ListenOn(const std::string& host, int port) {
  asio::io_context io;
  const Tcp::endpoint endpoint(asio::ip::make_address(Unbracketed(host)), port);
  for (const Nanos deadline = SteadyClock() + kPortPatience;; std::this_thread::sleep_for(kRest)) {
    try {
      return {Tcp::acceptor(io, endpoint).release(), "listen"};
    } catch (const boost::system::system_error& error) {
      if (SteadyClock() < deadline) continue;
      throw Error("cannot listen on {}:{}: {}", host, port, error.code().message());
    }
  }
}

void KeepDoors(std::vector<EtcdDoor> doors) { Keeper(std::move(doors)).Run(); }

}  // namespace stitch
