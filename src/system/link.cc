#include "system/link.h"

#include <netinet/tcp.h>

#include <boost/asio/write.hpp>

#include "base/error.h"

namespace stitch {
namespace {

namespace asio = boost::asio;
namespace ssl = asio::ssl;

struct SocketOption {
  int level;
  int name;
  int value;
};
constexpr SocketOption kSocketOptions[] = {
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // A silent connection is replaced, rather than left to TCP's ever longer retries.
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 6},
    {IPPROTO_TCP, TCP_KEEPINTVL, 2},
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 12'000},
};

// Four full records.
constexpr size_t kTlsWriteBytes = 64 << 10;

}  // namespace

TlsContext MakeTlsContext(const Security& security) {
  if (security.certs.empty()) return nullptr;
  auto context = std::make_shared<ssl::context>(ssl::context::tlsv13);
  try {
    context->add_certificate_authority(asio::buffer(ReadPem(security, "ca.pem")));
    context->use_certificate_chain(asio::buffer(ReadPem(security, "cert.pem")));
    context->use_private_key(asio::buffer(ReadPem(security, "key.pem")), ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    throw Error("cannot use the certificates in {}: {}", security.certs.string(), error.what());
  }
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256");
  return context;
}

void Link::Shake(Side side, Done done) {
  for (const auto& [level, name, value] : kSocketOptions) {
    setsockopt(socket_.native_handle(), level, name, &value, sizeof value);
  }
  if (!context_) return done({}, 0);
  tls_.emplace(socket_, *context_);
  if (side == Side::kCaller) {
    STITCH_CHECK(SSL_set1_host(tls_->native_handle(), ServerName(kStitcherRole).c_str()) == 1);
  }
  tls_->async_handshake(side == Side::kCaller ? ssl::stream_base::client : ssl::stream_base::server,
                        [done = std::move(done)](ErrorCode error) { done(error, 0); });
}

std::string Link::PeerRole() {
  if (!tls_) return kStitcherRole;
  const X509_NAME* subject =
      X509_get_subject_name(SSL_get0_peer_certificate(tls_->native_handle()));
  const int at = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (at < 0 || X509_NAME_get_index_by_NID(subject, NID_commonName, at) >= 0) return "";
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, at));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

void Link::ReadSome(std::span<char> into, Done done) {
  const auto buffer = asio::buffer(into.data(), into.size());
  tls_ ? tls_->async_read_some(buffer, std::move(done))
       : socket_.async_read_some(buffer, std::move(done));
}

void Link::WriteSome(const std::vector<asio::const_buffer>& pieces, Done done) {
  if (!tls_) return socket_.async_write_some(pieces, std::move(done));
  // Each piece would otherwise be a record and a packet of its own.
  plaintext_.resize(std::min(asio::buffer_size(pieces), kTlsWriteBytes));
  asio::buffer_copy(asio::buffer(plaintext_), pieces);
  asio::async_write(*tls_, asio::buffer(plaintext_), std::move(done));
}

void Link::Close() {
  ErrorCode ignored;
  socket_.close(ignored);
}

}  // namespace stitch
