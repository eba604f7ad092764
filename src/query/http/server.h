// The API, the metrics and the page. See docs/api.md.
#pragma once

#include <cstddef>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "base/system/security.h"
#include "query/answers/question.h"

namespace stitch {

struct Retirement {
  std::vector<std::string> hosts;  // Those that are being retired.
  std::string error;               // Why any others are not.
};

// A host that has been silent for the whole wait.
struct Overdue {
  std::string host;
  uint64_t id = 0;
  uint64_t stream = 0;     // Clones of a disk have one id, and each its own stream.
  uint64_t boot = 0;       // Stands for the boot id of its kernel.
  Nanos lag = 0;           // Since its last event that was stored.
  bool succeeded = false;  // Another machine of its pool sends under its name.
};

struct HttpOptions {
  std::string address = "127.0.0.1:7500";  // Port 0 takes any free one.
  std::filesystem::path token_file;
  std::filesystem::path proxy_token_file;  // Its holder names a user in the next header.
  std::string user_header = "X-Forwarded-User";
  std::filesystem::path operator_token_file;  // Its holder may also retire hosts.
  std::filesystem::path retire_token_file;    // Its holder may only do that. It is read anew.
  std::vector<std::string> local_readers = Security().local_readers;  // Where no token is needed.
  // Unless it is empty. It blocks, and throws Error if the cluster cannot be changed just now.
  std::function<Retirement(const std::vector<std::string>& hosts)> retire;
  std::function<std::vector<Overdue>(const std::string& pool)> overdue;  // Likewise.
  std::function<bool()> alive = [] { return true; };  // For /healthz. It must not block.
  std::filesystem::path certs;  // A folder with cert.pem and key.pem. Empty: no TLS.
  bool insecure = false;        // Allows an address beyond loopback with no token, and with no TLS.
  // Large answers are refused while this much waits for its readers.
  size_t unsent_bytes = 256 << 20;
  // From the start, how long readiness waits for a repair that may never end.
  Nanos repair_patience = 30 * kSecond;
};

// Serves on threads of its own from construction. The destructor waits for answers under way.
class HttpServer {
 public:
  // `ready` and `answerer` are called from those threads. Throws UsageError for unsafe options, and
  // Error if it cannot listen.
  HttpServer(const HttpOptions& options, Answerer& answerer, std::function<bool()> ready);
  ~HttpServer();

  // With the scheme and the port filled in.
  std::string url() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace stitch
