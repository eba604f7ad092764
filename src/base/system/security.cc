#include "base/system/security.h"

#include <arpa/inet.h>

#include "base/core/error.h"
#include "base/core/number.h"
#include "base/system/certificate_files.h"

namespace stitch {

std::string ServerName(std::string_view role) { return fmt::format("{}.stitch.internal", role); }

std::string ReadPem(const Security& security, const char* name) {
  const std::filesystem::path path = security.certs / name;
  std::string text = ReadCertificateFile(path).value_or("");
  if (text.find("-----BEGIN ") == text.npos) {
    throw Error("cannot read {} as PEM: --certs takes one role's folder from `stitch certs`",
                path.string());
  }
  if (!text.ends_with('\n')) text += '\n';
  return text;
}

std::string SuspectTls(std::string_view cause) {
  return fmt::format("cannot connect: {} (do both ends have --certs from one set, or neither?)",
                     cause);
}

bool MayCall(std::string_view role, std::string_view method) {
  return role == kStitcherRole ||
         ((role == kLocalCollectorRole || role == kCollectorRole || role == kHostRole) &&
          method.starts_with("ingest.")) ||
         (role == kEnrolRole && method.starts_with("enrol.")) ||
         ((role == kLocalReaderRole || role == kReaderRole) && method.starts_with("query."));
}

HostPort SplitAddress(const std::string& address) {
  const size_t colon = address.rfind(':');
  HostPort parts{address.substr(0, colon)};
  const bool bracketed = parts.host.starts_with('[') && parts.host.ends_with(']');
  if (colon == std::string::npos || !ParseNumber(address.substr(colon + 1), parts.port) ||
      parts.host.empty() || (!bracketed && parts.host.find_first_of(":/ ") != std::string::npos)) {
    throw UsageError("'{}' is not an address of the form HOST:PORT", address);
  }
  return parts;
}

std::string Unbracketed(const std::string& host) {
  return host.starts_with('[') ? host.substr(1, host.size() - 2) : host;
}

bool IsLoopback(const std::string& address) {
  const std::string host = SplitAddress(address).host;
  in_addr ipv4{};
  if (inet_pton(AF_INET, host.c_str(), &ipv4) == 1) return ntohl(ipv4.s_addr) >> 24 == 127;
  return host == "localhost" || host == "[::1]";
}

void CheckAddress(const std::string& address, const Security& security) {
  if (IsLoopback(address) || security.insecure || !security.certs.empty()) return;
  throw UsageError("{} is not a loopback address: give --certs (see `stitch certs`) or --insecure",
                   address);
}

}  // namespace stitch
