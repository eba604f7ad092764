#include "tools/launch/etcd_peer.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/use_future.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <nlohmann/json.hpp>

#include "base/system/tls_identity.h"

namespace stitch {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::use_awaitable;

asio::awaitable<std::string> GetMembers(auto& stream, const std::string& host) {
  http::request<http::empty_body> request(http::verb::get, "/members", 11);
  request.set(http::field::host, host);
  co_await http::async_write(stream, request, use_awaitable);
  beast::flat_buffer buffer;
  http::response<http::string_body> response;
  co_await http::async_read(stream, buffer, response, use_awaitable);
  co_return response.body();
}

asio::awaitable<std::string> Ask(HostPort member, const Security& security) {
  const auto executor = co_await asio::this_coro::executor;
  const auto endpoints = asio::ip::tcp::resolver(executor).resolve(Unbracketed(member.host),
                                                                   std::to_string(member.port + 1));
  beast::tcp_stream stream(executor);
  stream.expires_after(std::chrono::seconds(1));
  co_await stream.async_connect(endpoints, use_awaitable);
  if (security.certs.empty()) co_return co_await GetMembers(stream, member.host);

  asio::ssl::context context(asio::ssl::context::tls_client);
  context.load_verify_file(security.certs / "ca.pem");
  UseIdentity(context, security.certs / "cert.pem", security.certs / "key.pem");
  beast::ssl_stream<beast::tcp_stream> secure(std::move(stream), context);
  secure.set_verify_mode(asio::ssl::verify_peer);
  secure.set_verify_callback(asio::ssl::host_name_verification(ServerName(kEtcdRole)));
  co_await secure.async_handshake(asio::ssl::stream_base::client, use_awaitable);
  co_return co_await GetMembers(secure, member.host);
}

}  // namespace

std::vector<EtcdPeer> AskForEtcdPeers(const std::string& address, const Security& security) try {
  asio::io_context io;
  auto reply = asio::co_spawn(io, Ask(SplitAddress(address), security), asio::use_future);
  io.run();
  std::vector<EtcdPeer> peers;
  for (const nlohmann::json& member : nlohmann::json::parse(reply.get()))
    peers.push_back({member.at("peerURLs").at(0), member.contains("clientURLs")});
  return peers;
} catch (const boost::system::system_error&) {
  return {};
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace stitch
