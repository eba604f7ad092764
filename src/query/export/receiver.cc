#include "query/export/receiver.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

#include "base/core/error.h"
#include "query/answers/words.h"

namespace stitch {
namespace {

struct Variable {
  std::string name;
  std::string value;  // Empty if it is not set.
  bool for_traces = false;
};

// The form for traces overrides the general one.
Variable Read(std::string_view suffix) {
  for (const bool for_traces : {true, false}) {
    std::string name = fmt::format("OTEL_EXPORTER_OTLP_{}{}", for_traces ? "TRACES_" : "", suffix);
    const char* const value = std::getenv(name.c_str());
    if (value != nullptr && *value != '\0') return {std::move(name), value, for_traces};
  }
  return {};
}

std::string WithoutLastSlash(std::string url) {
  if (url.ends_with('/')) url.pop_back();
  return url;
}

bool HasPath(const std::string& url) { return std::ranges::count(url, '/') > 2; }

std::string Url(const std::string& flag) {
  constexpr const char* kPath = "/v1/traces";
  if (const std::string base = WithoutLastSlash(flag); !flag.empty()) {
    return HasPath(base) ? flag : base + kPath;
  }
  const Variable endpoint = Read("ENDPOINT");
  if (endpoint.value.empty()) throw UsageError("give --endpoint or OTEL_EXPORTER_OTLP_ENDPOINT");
  if (const Variable protocol = Read("PROTOCOL"); absl::AsciiStrToLower(protocol.value) == "grpc") {
    throw UsageError("{} is grpc, but spans go by http/protobuf: give that port with --endpoint",
                     protocol.name);
  }
  return endpoint.for_traces ? endpoint.value : WithoutLastSlash(endpoint.value) + kPath;
}

std::string Trimmed(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

// No message quotes a value, which may be a secret.
std::vector<std::string> Headers() {
  const Variable list = Read("HEADERS");
  std::vector<std::string> headers;
  for (const auto part : absl::StrSplit(list.value, ',', absl::SkipWhitespace())) {
    const std::string pair(part);
    const size_t equals = pair.find('=');
    if (equals == std::string::npos) throw UsageError("{} must be NAME=VALUE,..", list.name);
    headers.push_back(Trimmed(pair.substr(0, equals)) + "=" +
                      Unescape(Trimmed(pair.substr(equals + 1))));
  }
  return headers;
}

std::filesystem::path File(std::string_view suffix) {
  const Variable file = Read(suffix);
  if (!file.value.empty() && !std::filesystem::is_regular_file(file.value)) {
    throw UsageError("{}: {} is not a file", file.name, file.value);
  }
  return file.value;
}

Nanos Timeout(Nanos usual) {
  const Variable timeout = Read("TIMEOUT");
  if (timeout.value.empty()) return usual;
  uint32_t milliseconds = 0;
  if (!absl::SimpleAtoi(timeout.value, &milliseconds)) {
    throw UsageError("{} must be a number of milliseconds", timeout.name);
  }
  return milliseconds * kMillisecond;
}

bool Gzip() {
  const Variable compression = Read("COMPRESSION");
  const std::string method = absl::AsciiStrToLower(compression.value);
  if (!method.empty() && method != "gzip" && method != "none") {
    throw UsageError("{} must be gzip or none", compression.name);
  }
  return method == "gzip";
}

}  // namespace

Receiver WithStandardVariables(Receiver flags) {
  Receiver receiver{.url = Url(flags.url),
                    .headers = Headers(),
                    .ca_file = flags.ca_file.empty() ? File("CERTIFICATE") : flags.ca_file,
                    .certificate_file = File("CLIENT_CERTIFICATE"),
                    .key_file = File("CLIENT_KEY"),
                    .timeout = Timeout(flags.timeout),
                    .gzip = Gzip(),
                    .insecure = flags.insecure};
  if (receiver.certificate_file.empty() != receiver.key_file.empty()) {
    throw UsageError("OTEL_EXPORTER_OTLP_CLIENT_CERTIFICATE and _CLIENT_KEY go together");
  }
  std::ranges::move(flags.headers, std::back_inserter(receiver.headers));
  return receiver;
}

}  // namespace stitch
