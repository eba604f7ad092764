// Who may ask: the holders of the shared token, and the users whom a proxy names. The proxy has a
// token of its own, so nobody else can name one. See docs/security.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/core/throttle.h"
#include "query/http/server.h"

namespace stitch {

struct HttpRequest {
  std::string method;
  std::string target;
  std::string host;
  std::string authorization;
  std::vector<std::string> users;  // Each value of HttpOptions::user_header.
  std::string peer;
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
  // With a proxy, it also logs who asks what.
  std::optional<Refusal> Admit(const HttpRequest& request);

 private:
  void Note(const HttpRequest& request, const std::string& who);

  const std::string token_;
  const std::string proxy_token_;
  const std::string user_header_;
  // The page repeats its questions every second, so a line is logged once in each period.
  Throttle period_{60 * kSecond};
  std::set<std::string> logged_;
  Throttle complaints_{kSecond};
};

}  // namespace stitch
