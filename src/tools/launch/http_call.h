// One HTTP or HTTPS request, on a connection of its own.
#pragma once

#include <filesystem>
#include <string>

#include "base/core/time.h"
#include "base/system/security.h"

namespace stitch {

struct HttpPeer {
  HostPort address;
  std::filesystem::path authority;  // A file. Empty: no TLS.
  std::string name;                 // That its certificate must have.
  std::filesystem::path identity;   // A folder with our cert.pem and key.pem, if we show any.
  std::string token;
  Nanos timeout = 10 * kSecond;
};

struct HttpCall {
  std::string method;
  std::string target;
  std::string body;
  std::string type = "application/json";
};

struct HttpAnswer {
  unsigned status = 0;
  std::string body;
  std::string date;
};

// Blocks. Throws Error if no answer comes.
HttpAnswer CallHttp(const HttpPeer& peer, const HttpCall& call);

}  // namespace stitch
