// Where spans go, and how.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

struct Receiver {
  std::string url;
  std::vector<std::string> headers;        // NAME=VALUE; of two with one name, the later counts.
  std::filesystem::path ca_file;           // For HTTPS; empty for the system's authorities.
  std::filesystem::path certificate_file;  // Ours, if the receiver asks for one.
  std::filesystem::path key_file;
  Nanos timeout = 10 * kSecond;  // For one request; 0 for none.
  bool gzip = false;
  bool insecure = false;  // Allows headers beyond loopback without TLS.
};

// Completes what the flags gave from OpenTelemetry's OTEL_EXPORTER_OTLP_* variables. Throws
// UsageError for a bad value, or if neither names an endpoint.
Receiver WithStandardVariables(Receiver flags);

}  // namespace stitch
