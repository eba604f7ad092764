// Who may ask: the holders of a token and the users whom a proxy names, or where there is no token,
// some of this machine's users. The proxy has a token of its own, so nobody else can name a user.
// See docs/security.md.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/core/access_log.h"
#include "query/http/server.h"

namespace stitch {

// Who is at the other end of a connection.
struct LocalUser {
  std::string who;  // Empty where tokens decide, or nothing does.
  bool reads = true;
  bool operates = true;
};

struct HttpRequest {
  std::string method;
  std::string target;
  std::string host;
  std::string authorization;
  std::vector<std::string> users;  // Each value of HttpOptions::user_header.
  std::string peer;
  LocalUser local;
  std::string type;  // Of its body.
  std::string body;
};

// For one thread.
class Askers {
 public:
  struct Refusal {
    int status = 0;
    std::string reason;
  };

  // Throws UsageError.
  explicit Askers(const HttpOptions& options);

  bool need_token() const { return !token_.empty() || !proxy_token_.empty(); }
  // Once for each connection. `user` is called only if that matters.
  LocalUser Identify(const std::function<std::optional<uid_t>()>& user) const;
  // These also log who asks what.
  std::optional<Refusal> Admit(const HttpRequest& request);
  std::optional<Refusal> AdmitOperator(const HttpRequest& request);

 private:
  // Empty if there is none. Throws UsageError.
  std::string RetireToken() const;
  bool BearsRetireToken(const HttpRequest& request) const;

  const std::string token_;
  const std::string proxy_token_;
  const std::string user_header_;
  const std::string operator_token_;
  const std::filesystem::path retire_token_file_;
  const std::optional<std::vector<std::string>> local_readers_;  // Nothing if anyone may ask.
  AccessLog log_;
  Throttle complaints_{kSecond};
};

}  // namespace stitch
