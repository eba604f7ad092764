#include "query/export/post.h"

#include <absl/time/clock.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/gzip_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <boost/url.hpp>
#include <boost/url/src.hpp>
#include <charconv>
#include <regex>

#include "base/core/error.h"
#include "base/system/security.h"
#include "base/system/tls_identity.h"
#include "query/export/beast.h"

namespace stitch {
namespace {

using Request = http::request<http::string_body>;
using Response = http::response<http::string_body>;

constexpr size_t kMaxUrl = 2000;
constexpr int kMostRedirects = 5;

struct Url {
  bool tls = false;
  std::string authority;
  std::string host;
  std::string port;
  std::string path;

  bool SharesOrigin(const Url& other) const {
    return tls == other.tls && host == other.host && port == other.port;
  }
};

constexpr uint32_t kMostHeaderBytes = 1 << 20;

Url ParseUrl(const std::string& text) {
  static const std::regex pattern(
      R"(http(s?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::(\d{1,5}))?)(/[!-~]*)?)");
  std::smatch parts;
  if (text.size() > kMaxUrl || !std::regex_match(text, parts, pattern)) {
    throw UsageError("{} is not a URL such as http://127.0.0.1:4318", text.substr(0, kMaxUrl));
  }
  const bool tls = parts[1].length() > 0;
  return {tls, parts[2], parts[3].str() + parts[4].str(),
          parts[5].matched ? parts[5].str()
          : tls            ? "443"
                           : "80",
          parts[6].matched ? parts[6].str() : "/"};
}

// Seconds, or a date.
Nanos RetryAfter(const std::string& text) {
  uint32_t seconds = 0;
  if (std::from_chars(text.data(), text.data() + text.size(), seconds).ec == std::errc()) {
    return seconds * kSecond;
  }
  absl::Time time;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", text, &time, nullptr)) return 0;
  return absl::ToInt64Nanoseconds(time - absl::Now());
}

std::string Gzipped(const std::string& plain) {
  namespace io = google::protobuf::io;
  std::string packed;
  io::StringOutputStream sink(&packed);
  io::GzipOutputStream gzip(&sink);
  io::CodedOutputStream(&gzip).WriteString(plain);
  gzip.Close();
  return packed;
}

asio::ssl::context TlsContext(const Receiver& receiver) {
  asio::ssl::context context(asio::ssl::context::tls_client);
  receiver.ca_file.empty() ? TrustHostAuthorities(context)
                           : context.load_verify_file(receiver.ca_file);
  if (!receiver.key_file.empty()) {
    UseIdentity(context, receiver.certificate_file, receiver.key_file);
  }
  return context;
}

awaitable<Response> Exchange(auto& stream, const Request& request) {
  co_await http::async_write(stream, request, use_awaitable);
  beast::flat_buffer buffer;
  Response response;
  do {  // Any number of interim replies, such as 100 Continue, may come before the real one.
    http::response_parser<http::string_body> parser;
    parser.header_limit(kMostHeaderBytes);
    co_await http::async_read_header(stream, buffer, parser, use_awaitable);
    boost::system::error_code error;
    co_await http::async_read(stream, buffer, parser, asio::redirect_error(use_awaitable, error));
    // A reply with no length ends with its connection, and many servers close with no goodbye.
    if (error && !(error == asio::ssl::error::stream_truncated && parser.need_eof()))
      throw boost::system::system_error(error);
    response = parser.release();
  } while (response.result_int() / 100 == 1);
  co_return response;
}

Request RequestOf(const Url& url, const Receiver& receiver, const std::string& body) {
  Request request(http::verb::post, url.path, 11, receiver.gzip ? Gzipped(body) : body);
  if (receiver.gzip) request.set(http::field::content_encoding, "gzip");
  request.set(http::field::host, url.authority);
  request.set(http::field::content_type, "application/x-protobuf");
  request.set(http::field::user_agent, "stitch");
  for (const std::string& header : receiver.headers) {
    request.set(header.substr(0, header.find('=')), header.substr(header.find('=') + 1));
  }
  request.prepare_payload();
  return request;
}

// A connection to the origin that was last posted to, for as long as its server keeps it.
class Line {
 public:
  explicit Line(Receiver receiver) : receiver_(std::move(receiver)) {}

  PostReply Post(const Url& url, const std::string& body) {
    if (!url.SharesOrigin(origin_)) HangUp();
    origin_ = url;
    const bool kept = plain_ || secure_;
    const Request request = RequestOf(url, receiver_, body);
    auto sent = asio::co_spawn(io_, Send(request), asio::use_future);
    io_.restart();
    io_.run();
    try {
      Response response = sent.get();
      const bool open = response.keep_alive() && !response.need_eof();
      if (!open) HangUp();
      return {response.result_int(),
              RetryAfter(response[http::field::retry_after]),
              response.body(),
              response[http::field::content_type],
              response[http::field::location],
              open};
    } catch (const boost::system::system_error& error) {
      HangUp();
      // A server may close an idle connection at any moment.
      if (kept && error.code() != beast::error::timeout) return Post(url, body);
      return {.body = error.code().message()};
    }
  }

 private:
  void HangUp() {
    plain_.reset();
    secure_.reset();
  }

  awaitable<Response> Send(const Request& request) {
    const bool kept = plain_ || secure_;
    beast::tcp_stream& stream = secure_ ? secure_->next_layer()
                                : kept  ? *plain_
                                        : plain_.emplace(io_);
    if (receiver_.timeout > 0) stream.expires_after(std::chrono::nanoseconds(receiver_.timeout));
    if (!kept) co_await Connect();
    if (secure_) co_return co_await Exchange(*secure_, request);
    co_return co_await Exchange(*plain_, request);
  }

  awaitable<void> Connect() {
    asio::ip::tcp::resolver resolver(io_);
    co_await plain_->async_connect(resolver.resolve(origin_.host, origin_.port), use_awaitable);
    plain_->socket().set_option(asio::ip::tcp::no_delay(true));
    if (!origin_.tls) co_return;
    // The files are read for each connection, so renewed certificates need no restart.
    secure_.emplace(std::move(*plain_), tls_.emplace(TlsContext(receiver_)));
    secure_->set_verify_mode(asio::ssl::verify_peer);
    secure_->set_verify_callback(asio::ssl::host_name_verification(origin_.host));
    SendServerName(secure_->native_handle(), origin_.host);
    co_await secure_->async_handshake(asio::ssl::stream_base::client, use_awaitable);
  }

  Receiver receiver_;
  Url origin_;
  asio::io_context io_;
  std::optional<asio::ssl::context> tls_;
  std::optional<beast::tcp_stream> plain_;
  std::optional<beast::ssl_stream<beast::tcp_stream>> secure_;
};

// Nothing if the reply is no redirect, or one that leads nowhere or from TLS to none.
std::optional<Url> RedirectOf(const PostReply& reply, const Url& from) try {
  if (reply.status != 307 && reply.status != 308) return std::nullopt;
  const std::string text = (from.tls ? "https://" : "http://") + from.authority + from.path;
  const auto base = boost::urls::parse_uri(text);
  const auto location = boost::urls::parse_uri_reference(reply.location);
  boost::urls::url target;
  if (!base || !location || !boost::urls::resolve(*base, *location, target)) return std::nullopt;
  Url to = ParseUrl(target.remove_fragment().buffer());
  if (reply.location.empty() || (from.tls && !to.tls)) return std::nullopt;
  return to;
} catch (const UsageError&) {
  return std::nullopt;
}

}  // namespace

void CheckReceiver(const Receiver& receiver) {
  const Url url = ParseUrl(receiver.url);
  const std::string address =
      (url.authority.starts_with('[') ? "[" + url.host + "]" : url.host) + ":1";
  if (!url.tls && !receiver.headers.empty() && !receiver.insecure && !IsLoopback(address)) {
    throw UsageError(
        "{} is not a loopback address, and the headers would travel in clear: use https:// or give "
        "--insecure",
        url.host);
  }
  try {
    if (url.tls) TlsContext(receiver);
  } catch (const boost::system::system_error& error) {
    throw UsageError("cannot use the certificates: {}", error.what());
  }
  for (const std::string& header : receiver.headers) {
    if (header.find('=') == std::string::npos || header.starts_with('=') ||
        header.find_first_of("\r\n") != std::string::npos) {
      throw UsageError("a header must be NAME=VALUE, on one line");
    }
  }
}

struct Poster::State {
  Url origin;
  Line own;
  Line strange;
};

Poster::Poster(const Receiver& receiver)
    : state_(new State{
          ParseUrl(receiver.url), Line(receiver),
          Line(
              {.ca_file = receiver.ca_file, .timeout = receiver.timeout, .gzip = receiver.gzip})}) {
}

Poster::~Poster() = default;

PostReply Poster::Post(const std::string& protobuf) {
  Url url = state_->origin;
  for (int redirects = 0;; ++redirects) {
    Line& line = url.SharesOrigin(state_->origin) ? state_->own : state_->strange;
    PostReply reply = line.Post(url, protobuf);
    const std::optional<Url> next = RedirectOf(reply, url);
    if (!next || redirects == kMostRedirects) return reply;
    url = *next;
  }
}

}  // namespace stitch
