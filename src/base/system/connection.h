// A TCP connection, with or without mutual TLS.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/ssl/error.hpp>
#include <functional>
#include <memory>
#include <span>

#include "base/core/time.h"
#include "base/runtime/runtime.h"
#include "base/system/reloading.h"
#include "base/system/security.h"

namespace stitch {

using Tcp = boost::asio::ip::tcp;
using ErrorCode = boost::system::error_code;
using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// Null without certificates. Throws Error if they cannot be used.
TlsContext MakeTlsContext(const Security& security);

// The context for new connections, and the judge of open ones.
using Credentials = std::shared_ptr<Reloading<TlsContext>>;

// The caller keeps the connection, and what it reads into or writes from, alive until `done` has
// run.
class Connection {
 public:
  enum class Side : uint8_t { kCaller, kCallee };
  using Done = std::function<void(ErrorCode, size_t bytes)>;

  Connection(boost::asio::io_context& io, Credentials credentials)
      : credentials_(std::move(credentials)), socket_(io) {}

  Tcp::socket& socket() { return socket_; }
  // Comes first, once the socket is connected.
  void Shake(Side side, Done done);
  // That of its certificate. Without TLS, root and our own user have a stitcher's rights.
  std::string PeerRole(const std::vector<std::string>& local_readers = {});
  std::shared_ptr<const CallersCertificate> PeerCertificate();
  // Why the handshake refused the other end's certificate, if it did.
  std::string CertificateFault() const;
  // When that certificate, or an authority's above it, runs out.
  Nanos expiry() const { return expiry_; }
  // Whether its authority has been dropped from ca.pem since the handshake.
  bool Distrusted();
  // Whether our own certificate has another subject than at the handshake.
  bool renamed() const { return renamed_; }

  void ReadSome(std::span<char> into, Done done);
  void WriteSome(const std::vector<boost::asio::const_buffer>& pieces, Done done);
  // Makes pending operations fail.
  void Close();

 private:
  void Handshake(Done done);
  // Empty unless the subject of the other end's certificate has exactly one such part.
  std::string PeerName(int kind) const;
  // Moves ciphertext between the socket and OpenSSL's memory.
  void Fill(Done done);
  void Flush(Done done);
  // Nothing if OpenSSL only needs more input.
  ErrorCode TlsError(int result);

  Credentials credentials_;
  TlsContext context_;  // The last one that has judged the other end.
  Tcp::socket socket_;
  // Not Asio's TLS stream, which makes a system call and a packet of every 16 KiB.
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  Nanos expiry_ = INT64_MAX;
  bool renamed_ = false;  // As Distrusted last saw.
  std::string plaintext_;
  std::string ciphertext_in_;
  std::string ciphertext_out_;
};

}  // namespace stitch
