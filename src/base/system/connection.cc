#include "base/system/connection.h"

#include <netinet/tcp.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "base/core/checkups.h"
#include "base/core/error.h"
#include "base/core/number.h"
#include "base/system/expiry.h"
#include "base/system/local_user.h"
#include "base/system/revoked.h"
#include "base/system/tls_identity.h"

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
constexpr size_t kTlsChunkBytes = 64 << 10;
constexpr size_t kFirstReadBytes = 4 << 10;

}  // namespace

TlsContext MakeTlsContext(const Security& security) {
  if (security.certs.empty()) return nullptr;
  auto context = std::make_shared<ssl::context>(ssl::context::tlsv13);
  try {
    context->add_certificate_authority(asio::buffer(ReadPem(security, "ca.pem")));
    UseIdentity(*context, security.certs / "cert.pem", security.certs / "key.pem");
  } catch (const boost::system::system_error& error) {
    throw Error("cannot use the certificates in {}: {}", security.certs.string(), error.what());
  }
  context->set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  SSL_CTX_set_ciphersuites(context->native_handle(), "TLS_AES_128_GCM_SHA256");
  return context;
}

void Connection::Shake(Side side, Done done) {
  for (const auto& [level, name, value] : kSocketOptions) {
    setsockopt(socket_.native_handle(), level, name, &value, sizeof value);
  }
  context_ = credentials_->Current();
  if (!context_) return done({}, 0);
  tls_.reset(SSL_new(context_->native_handle()));
  SSL_set_bio(tls_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  ciphertext_in_.resize(kFirstReadBytes);
  if (side == Side::kCaller) {
    STITCH_CHECK(SSL_set1_host(tls_.get(), ServerName(kStitcherRole).c_str()) == 1);
    SSL_set_connect_state(tls_.get());
  } else {
    SSL_set_accept_state(tls_.get());
  }
  Handshake(std::move(done));
}

void Connection::Handshake(Done done) {
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  const ErrorCode refusal = result == 1 ? ErrorCode() : TlsError(result);
  const STACK_OF(X509)* chain = result == 1 ? SSL_get0_verified_chain(tls_.get()) : nullptr;
  for (int i = 0; i < sk_X509_num(chain); ++i) {
    expiry_ = std::min(expiry_, ExpiryOf(sk_X509_value(chain, i)));
  }
  // Also after a refusal, so that the other end learns why.
  Flush([=, this](ErrorCode error, size_t) {
    if (refusal || error || result == 1) return done(refusal ? refusal : error, 0);
    Fill([=, this](ErrorCode error, size_t) { error ? done(error, 0) : Handshake(done); });
  });
}

ErrorCode Connection::TlsError(int result) {
  if (SSL_get_error(tls_.get(), result) == SSL_ERROR_WANT_READ) return {};
  const auto code = static_cast<int>(ERR_get_error());
  return code != 0 ? ErrorCode(code, asio::error::get_ssl_category()) : asio::error::eof;
}

void Connection::Fill(Done done) {
  socket_.async_read_some(
      asio::buffer(ciphertext_in_), [this, done = std::move(done)](ErrorCode error, size_t bytes) {
        BIO_write(SSL_get_rbio(tls_.get()), ciphertext_in_.data(), static_cast<int>(bytes));
        if (bytes == ciphertext_in_.size()) ciphertext_in_.resize(kTlsChunkBytes);
        done(error, bytes);
      });
}

void Connection::Flush(Done done) {
  BIO* const out = SSL_get_wbio(tls_.get());
  ciphertext_out_.resize(BIO_ctrl_pending(out));
  BIO_read(out, ciphertext_out_.data(), static_cast<int>(ciphertext_out_.size()));
  const auto all_at_once = [](ErrorCode error, size_t) { return error ? 0 : SIZE_MAX; };
  asio::async_write(socket_, asio::buffer(ciphertext_out_), all_at_once, std::move(done));
}

std::string Connection::PeerRole(const std::vector<std::string>& local_readers) {
  if (!tls_) {
    const std::optional<uid_t> user = UserAtOtherEnd(socket_);
    if (IsOperator(user)) return kStitcherRole;
    if (user && user == UserNamed(kCollectorsUser)) return kLocalCollectorRole;
    return MayRead(user, local_readers) ? kLocalReaderRole : kLocalUserRole;
  }
  return PeerName(NID_commonName);
}

std::shared_ptr<const CallersCertificate> Connection::PeerCertificate() {
  const auto certificate = std::make_shared<CallersCertificate>();
  ErrorCode gone;
  const auto address = socket_.remote_endpoint(gone).address();
  if (!tls_) {
    certificate->who =
        address.is_loopback() ? UserText(UserAtOtherEnd(socket_)) : address.to_string();
    return certificate;
  }
  const std::string name = PeerName(NID_userId);
  certificate->who =
      fmt::format("{} {}{} at {}", PeerRole(), name.empty() ? "" : fmt::format("{:?} ", name),
                  SerialOf(SSL_get0_peer_certificate(tls_.get())), address.to_string());
  certificate->shared = PeerRole() == kCollectorRole;
  certificate->authority = RootOf(SSL_get0_verified_chain(tls_.get()));
  if (PeerRole() == kHostRole) {
    HostIdentity& own = certificate->own.emplace(name);
    ParseNumber(PeerName(NID_serialNumber), own.enrolment);
    ParseNumber(PeerName(NID_dnQualifier), own.era);
  }
  return certificate;
}

std::string Connection::PeerName(int kind) const {
  const X509_NAME* subject = X509_get_subject_name(SSL_get0_peer_certificate(tls_.get()));
  const int at = X509_NAME_get_index_by_NID(subject, kind, -1);
  if (at < 0 || X509_NAME_get_index_by_NID(subject, kind, at) >= 0) return "";
  const ASN1_STRING* name = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, at));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(name)),
          static_cast<size_t>(ASN1_STRING_length(name))};
}

bool Connection::Distrusted() {
  if (!tls_ || SSL_is_init_finished(tls_.get()) == 0) return false;
  const TlsContext& current = credentials_->Current();
  if (current == context_) return false;
  context_ = current;
  renamed_ = X509_subject_name_cmp(SSL_get_certificate(tls_.get()),
                                   SSL_CTX_get0_certificate(current->native_handle())) != 0;
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  return X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context_->native_handle()),
                             SSL_get0_peer_certificate(tls_.get()),
                             SSL_get_peer_cert_chain(tls_.get())) != 1 ||
         X509_verify_cert(check.get()) != 1;
}

std::string Connection::CertificateFault() const {
  const auto result = tls_ ? SSL_get_verify_result(tls_.get()) : X509_V_OK;
  return result == X509_V_OK ? "" : X509_verify_cert_error_string(result);
}

void Connection::ReadSome(std::span<char> into, Done done) {
  if (!tls_) {
    return socket_.async_read_some(asio::buffer(into.data(), CallAllowance().Take(into.size())),
                                   std::move(done));
  }
  ERR_clear_error();
  size_t filled = 0;
  for (size_t bytes = 0; filled < into.size(); filled += bytes) {
    if (SSL_read_ex(tls_.get(), &into[filled], into.size() - filled, &bytes) != 1) break;
  }
  const ErrorCode failure = filled == into.size() ? ErrorCode() : TlsError(0);
  if (filled > 0 || failure) {
    return asio::post(socket_.get_executor(), std::bind_front(std::move(done), failure, filled));
  }
  Fill([this, into, done = std::move(done)](ErrorCode error, size_t) {
    error ? done(error, 0) : ReadSome(into, done);
  });
}

void Connection::WriteSome(const std::vector<asio::const_buffer>& pieces, Done done) {
  if (!tls_) {
    std::vector<asio::const_buffer> some = pieces;
    for (CallAllowance allowance; asio::const_buffer & piece : some) {
      piece = asio::buffer(piece, allowance.Take(piece.size()));
    }
    return socket_.async_write_some(some, std::move(done));
  }
  // Each piece would otherwise be a record of its own.
  plaintext_.resize(std::min(asio::buffer_size(pieces), kTlsChunkBytes));
  asio::buffer_copy(asio::buffer(plaintext_), pieces);
  size_t bytes = 0;
  const bool sealed = SSL_write_ex(tls_.get(), plaintext_.data(), plaintext_.size(), &bytes) == 1;
  Flush([sealed, bytes, done = std::move(done)](ErrorCode error, size_t) {
    done(sealed ? error : asio::error::connection_aborted, bytes);
  });
}

void Connection::Close() {
  ErrorCode ignored;
  std::ignore = socket_.close(ignored);
}

}  // namespace stitch
