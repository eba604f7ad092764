#include "tools/launch/http_call.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "base/core/error.h"
#include "base/system/tls_identity.h"

namespace stitch {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;
using Request = http::request<http::string_body>;

asio::awaitable<HttpAnswer> Exchange(auto& stream, const Request& request) {
  co_await http::async_write(stream, request, use_awaitable);
  beast::flat_buffer buffer;
  http::response<http::string_body> response;
  co_await http::async_read(stream, buffer, response, use_awaitable);
  co_return HttpAnswer{response.result_int(), response.body(), response[http::field::date]};
}

asio::awaitable<HttpAnswer> Send(const HttpPeer& peer, const Request& request) {
  const auto executor = co_await asio::this_coro::executor;
  const auto endpoints = asio::ip::tcp::resolver(executor).resolve(
      Unbracketed(peer.address.host), std::to_string(peer.address.port));
  beast::tcp_stream stream(executor);
  stream.expires_after(std::chrono::nanoseconds(peer.timeout));
  co_await stream.async_connect(endpoints, use_awaitable);
  if (peer.authority.empty()) co_return co_await Exchange(stream, request);

  asio::ssl::context context(asio::ssl::context::tls_client);
  context.load_verify_file(peer.authority);
  if (!peer.identity.empty())
    UseIdentity(context, peer.identity / "cert.pem", peer.identity / "key.pem");
  beast::ssl_stream<beast::tcp_stream> secure(std::move(stream), context);
  SendServerName(secure.native_handle(), Unbracketed(peer.address.host));
  secure.set_verify_mode(asio::ssl::verify_peer);
  secure.set_verify_callback(asio::ssl::host_name_verification(peer.name));
  co_await secure.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  co_return co_await Exchange(secure, request);
}

}  // namespace

HttpAnswer CallHttp(const HttpPeer& peer, const HttpCall& call) {
  const std::string address = fmt::format("{}:{}", peer.address.host, peer.address.port);
  Request request(http::string_to_verb(call.method), call.target, 11, call.body);
  request.set(http::field::host, address);
  request.set(http::field::user_agent, "stitch");
  if (!call.body.empty()) request.set(http::field::content_type, call.type);
  if (!peer.token.empty()) request.set(http::field::authorization, "Bearer " + peer.token);
  request.prepare_payload();
  asio::io_context io;
  auto answer = asio::co_spawn(io, Send(peer, request), asio::use_future);
  io.run();
  try {
    return answer.get();
  } catch (const boost::system::system_error& error) {
    throw Error("{}: {}", address, error.code().message());
  }
}

}  // namespace stitch
