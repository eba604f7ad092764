#include "query/http/server.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast.hpp>
#include <list>
#include <thread>

#include "base/core/log.h"
#include "base/core/throttle.h"
#include "base/system/expiry.h"
#include "base/system/local_user.h"
#include "base/system/reloading.h"
#include "base/system/security.h"
#include "base/system/tls_identity.h"
#include "query/answers/awaited.h"
#include "query/export/beast.h"
#include "query/http/routes.h"

namespace stitch {
namespace {

using asio::ip::tcp;

// One more of either is made room for or refused, so that probes and scrapes always get in.
constexpr size_t kMostSpareConnections = 256;
constexpr size_t kMostQuestions = 256;
constexpr size_t kAnswerThreads = 4;
constexpr auto kIdle = std::chrono::seconds(30);
constexpr Nanos kAlwaysAnsweredWithin = 2 * kSecond;
constexpr size_t kMostBodyBytes = 256 << 10;  // Some thousands of hosts to retire.
constexpr size_t kSmallAnswerBytes = 64 << 10;

// Whether the question may read many stored graphs.
bool IsLong(std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  return path == "/api/v1/requests" || target.find("host=") != target.npos ||
         target.find("tier=") != target.npos;
}

// One connection's part of the answers that wait for their readers. A list keeps the room of its
// largest page to its end, since a later page cannot be refused.
class Unsent {
 public:
  explicit Unsent(size_t& total) : total_(total) {}
  Unsent(const Unsent&) = delete;
  ~Unsent() { total_ -= own_; }

  void Hold(const HttpReply& reply) {
    const size_t more = std::max(own_, reply.body.size()) - own_;
    own_ += more;
    total_ += more;
  }

 private:
  size_t& total_;
  size_t own_ = 0;
};

// A connection's place among those that are not in the middle of a question to the API. The first
// has been there longest, and is closed when a newcomer needs room.
class SpareEntry {
 public:
  using List = std::list<SpareEntry*>;

  SpareEntry(List& list, beast::tcp_stream& stream) : list_(list), stream_(stream) { Renew(); }
  SpareEntry(const SpareEntry&) = delete;
  ~SpareEntry() { Leave(); }

  void Renew() {
    Leave();
    place_ = list_.insert(list_.end(), this);
    if (list_.size() <= kMostSpareConnections) return;
    list_.front()->stream_.close();
    list_.front()->Leave();
  }
  void Leave() {
    if (place_) list_.erase(*place_);
    place_.reset();
  }

 private:
  List& list_;
  beast::tcp_stream& stream_;
  std::optional<List::iterator> place_;
};

tcp::endpoint Resolve(asio::io_context& io, const std::string& address) {
  auto [host, port] = SplitAddress(address);
  host = Unbracketed(host);
  if (host == "localhost") host = "127.0.0.1";
  return *tcp::resolver(io).resolve(host, std::to_string(port)).begin();
}

std::shared_ptr<asio::ssl::context> TlsOf(const std::filesystem::path& certs) try {
  if (certs.empty()) return nullptr;
  asio::ssl::context tls(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(tls.native_handle(), TLS1_2_VERSION);
  UseIdentity(tls, certs / "cert.pem", certs / "key.pem");
  NoteExpiry("http", ExpiryOf(tls.native_handle()));
  return std::make_shared<asio::ssl::context>(std::move(tls));
} catch (const boost::system::system_error& error) {
  throw UsageError("cannot serve HTTPS: {}", error.what());
}

http::response<http::empty_body> HeadOf(const HttpReply& reply, unsigned version, bool keep_alive) {
  http::response<http::empty_body> head(static_cast<http::status>(reply.status), version);
  head.set(http::field::content_type, reply.type);
  head.set(http::field::cache_control, "no-store");
  head.set("X-Content-Type-Options", "nosniff");
  head.set("Content-Security-Policy",
           "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src 'self' data:; "
           "frame-ancestors 'none'");
  if (reply.status == 401) head.set(http::field::www_authenticate, "Bearer");
  if (reply.status == 405) head.set(http::field::allow, reply.allow);
  if (!reply.note.empty()) head.set("Stitch-Note", reply.note);
  if (!reply.more) head.content_length(reply.body.size());
  if (reply.more && version >= 11) head.chunked(true);
  // HTTP/1.0 has no chunks, so there the end of the connection ends a list.
  head.keep_alive(keep_alive && (!reply.more || version >= 11));
  return head;
}

}  // namespace

class HttpServer::Listener {
 public:
  Listener(const HttpOptions& options, Answerer& answerer, std::function<bool()> ready)
      : routes_(options, answerer, std::move(ready)),
        tls_(options.certs, [certs = options.certs] { return TlsOf(certs); }),
        user_header_(options.user_header),
        unsent_limit_(options.unsent_bytes) {
    try {
      acceptor_ = tcp::acceptor(io_, Resolve(io_, options.address));
    } catch (const boost::system::system_error& error) {
      throw Error("cannot serve HTTP on {}: {}", options.address, error.code().message());
    }
    url_ = fmt::format("{}://{}:{}", tls_.Current() ? "https" : "http",
                       SplitAddress(options.address).host, acceptor_.local_endpoint().port());
    asio::co_spawn(io_, Accept(), asio::detached);
    thread_ = std::thread([this] { io_.run(); });
  }

  ~Listener() {
    io_.stop();
    thread_.join();
    for (asio::thread_pool* pool : {&answers_, &lists_, &scrapes_, &probes_}) {
      pool->stop();
      pool->join();
    }
  }

  const std::string& url() const { return url_; }

 private:
  awaitable<void> Accept() {
    while (true) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(use_awaitable));
      if (error) {  // Out of descriptors, most likely.
        co_await asio::steady_timer(io_, std::chrono::milliseconds(100)).async_wait(use_awaitable);
      } else {
        // Whatever ends a connection is the client's doing, or has been told to it by the cut.
        asio::co_spawn(io_, Greet(beast::tcp_stream(std::move(socket))), asio::detached);
      }
    }
  }

  awaitable<void> Greet(beast::tcp_stream stream) {
    stream.socket().set_option(tcp::no_delay(true));
    stream.expires_after(kIdle);
    beast::flat_buffer buffer;
    SpareEntry spare(spares_, stream);
    const bool wants_tls = tls_.Current() != nullptr;
    if (!wants_tls || !co_await beast::async_detect_ssl(stream, buffer, use_awaitable)) {
      co_return co_await Serve(stream, buffer, spare, wants_tls);
    }
    const auto tls = tls_.Current();
    asio::ssl::stream<beast::tcp_stream&> secure(stream, *tls);
    buffer.consume(co_await secure.async_handshake(asio::ssl::stream_base::server, buffer.data(),
                                                   use_awaitable));
    co_await Serve(secure, buffer, spare, false);
    co_await secure.async_shutdown(use_awaitable);
  }

  static void ResetTimeout(auto& stream) { beast::get_lowest_layer(stream).expires_after(kIdle); }

  template <typename Stream>
  awaitable<void> Serve(Stream& stream, beast::flat_buffer& buffer, SpareEntry& spare,
                        bool lacks_tls) {
    std::optional<LocalUser> user;
    for (bool open = true; open;) {
      http::request_parser<http::string_body> parser;
      parser.body_limit(kMostBodyBytes);
      ResetTimeout(stream);
      co_await http::async_read(stream, buffer, parser, use_awaitable);
      const auto& message = parser.get();
      const tcp::socket& socket = beast::get_lowest_layer(stream).socket();
      if (!user) user = routes_.askers().Identify([&] { return UserAtOtherEnd(socket); });
      const HttpRequest request = RequestOf(message, socket, *user);
      std::optional<HttpReply> reply = lacks_tls
                                           ? ErrorReply(400, "this port serves https, not http")
                                           : routes_.AnswerAtOnce(request);
      const bool question = !reply && request.target.starts_with("/api/");
      questions_ += question;
      const absl::Cleanup count = [this, question] { questions_ -= question; };
      if (question && questions_ > kMostQuestions)
        reply = ErrorReply(503, "too many questions are under way: try again");
      question && !reply ? spare.Leave() : spare.Renew();
      if (!reply) {
        // Slow questions must not make the node look unready or unscraped, or hold up a verdict.
        const bool is_long = question && IsLong(request.target);
        asio::thread_pool& pool = is_long                                  ? lists_
                                  : question                               ? answers_
                                  : request.target.starts_with("/metrics") ? scrapes_
                                                                           : probes_;
        reply = co_await On(pool, [this, request, has_left = WhetherLeft(stream)] {
          const AwaitedAnswer awaited(has_left);
          return routes_.Answer(request);
        });
        if (question && !Fits(*reply)) reply = Refuse();
      }
      Unsent unsent(unsent_);
      unsent.Hold(*reply);
      const auto head = HeadOf(*reply, message.version(), message.keep_alive());
      http::response_serializer<http::empty_body> serializer(head);
      ResetTimeout(stream);
      co_await http::async_write_header(stream, serializer, use_awaitable);
      if (request.method != "HEAD")
        co_await WriteBody(stream, std::move(*reply), head.chunked(), unsent);
      open = head.keep_alive();
      spare.Renew();
    }
  }

  // A client that has only closed its own half looks the same, so a quick answer is given anyway.
  static std::function<bool()> WhetherLeft(auto& stream) {
    return [socket = beast::get_lowest_layer(stream).socket().native_handle(),
            from = SteadyClock() + kAlwaysAnsweredWithin] {
      pollfd closed{socket, POLLRDHUP};
      return SteadyClock() >= from && poll(&closed, 1, 0) > 0;
    };
  }

  HttpRequest RequestOf(const http::request<http::string_body>& head, const tcp::socket& socket,
                        const LocalUser& user) const {
    HttpRequest request{head.method_string(), head.target(), head[http::field::host],
                        head[http::field::authorization]};
    for (auto [field, end] = head.equal_range(user_header_); field != end; ++field) {
      request.users.emplace_back(field->value());
    }
    request.peer = socket.remote_endpoint().address().to_string();
    request.local = user;
    request.type = head[http::field::content_type];
    request.body = head.body();
    return request;
  }

  bool Fits(const HttpReply& reply) const {
    return unsent_ < unsent_limit_ || (!reply.more && reply.body.size() <= kSmallAnswerBytes);
  }

  HttpReply Refuse() {
    ++refused_;
    if (complaints_.Due(SteadyClock())) {
      Log("refusing large answers, {} so far: {} MB wait for their readers", refused_,
          unsent_ >> 20);
    }
    return ErrorReply(503, "too many large answers are being read: try again");
  }

  template <typename Stream>
  awaitable<void> WriteBody(Stream& stream, HttpReply reply, bool chunked, Unsent& unsent) {
    // Where the connection's end is the list's, any other end must be a reset: also our death.
    tcp::socket& socket = beast::get_lowest_layer(stream).socket();
    socket.set_option(tcp::socket::linger(reply.more && !chunked, 0));
    std::optional<std::string> failure;
    while (true) {
      const auto body = asio::buffer(reply.body);
      ResetTimeout(stream);
      if (!chunked) {
        co_await asio::async_write(stream, body, use_awaitable);
      } else if (body.size() > 0) {
        co_await asio::async_write(stream, http::make_chunk(body), use_awaitable);
      }
      if (failure) throw Error("{}", *failure);
      if (!reply.more) break;
      try {
        reply = co_await On(lists_, std::move(reply.more));
      } catch (const Error& error) {
        reply = ErrorReply(503, failure.emplace(error.what()));
      }
      unsent.Hold(reply);
    }
    socket.set_option(tcp::socket::linger(false, 0));
    if (chunked) co_await asio::async_write(stream, http::make_chunk_last(), use_awaitable);
  }

  // Not co_spawn, whose result would wait in the pool's queue behind every other question.
  static awaitable<HttpReply> On(asio::thread_pool& pool, std::function<HttpReply()> work) {
    auto start = [&pool](auto resume, std::function<HttpReply()> task) {
      asio::post(pool, [resume = std::move(resume), task = std::move(task)]() mutable {
        std::exception_ptr error;
        HttpReply reply;
        try {
          reply = task();
        } catch (...) {
          error = std::current_exception();
        }
        const auto home = asio::get_associated_executor(resume);
        asio::post(home, [resume = std::move(resume), error, reply = std::move(reply)]() mutable {
          resume(error, std::move(reply));
        });
      });
    };
    return asio::async_initiate<decltype(use_awaitable), void(std::exception_ptr, HttpReply)>(
        start, use_awaitable, std::move(work));
  }

  Routes routes_;
  Reloading<std::shared_ptr<asio::ssl::context>> tls_;
  const std::string user_header_;
  const size_t unsent_limit_;
  size_t unsent_ = 0;
  uint64_t refused_ = 0;
  Throttle complaints_{10 * kSecond};
  SpareEntry::List spares_;
  size_t questions_ = 0;
  asio::io_context io_;
  // After `io_`: their waiting jobs hold connections, which must end first.
  asio::thread_pool answers_{kAnswerThreads};
  asio::thread_pool lists_{kAnswerThreads};
  asio::thread_pool scrapes_{2};
  asio::thread_pool probes_{1};
  tcp::acceptor acceptor_{io_};
  std::string url_;
  std::thread thread_;
};

HttpServer::HttpServer(const HttpOptions& options, Answerer& answerer, std::function<bool()> ready)
    : listener_(std::make_unique<Listener>(options, answerer, std::move(ready))) {}
HttpServer::~HttpServer() = default;

std::string HttpServer::url() const { return listener_->url(); }

}  // namespace stitch
