// Certificates that are shut out one by one. See docs/security.md.
#pragma once

#include <openssl/x509.h>

#include <array>
#include <filesystem>
#include <set>
#include <string>

namespace stitch {

// In a folder of certificates: a serial number on each line, with comments after `#`.
inline constexpr const char* kRevokedFile = "revoked.txt";
// What that list held when a replacement of certificates was made. It has a name of its own, so
// that copying a new set over a folder takes back nothing that was revoked since.
inline constexpr const char* kRevokedEarlierFile = "revoked-earlier.txt";
inline constexpr std::array kRevokedFiles = {kRevokedFile, kRevokedEarlierFile};

// In hexadecimal, as `openssl x509 -serial` prints it.
std::string SerialOf(const X509* certificate);

// The serial numbers that a folder lists.
class RevokedList {
 public:
  // If a list or one of its lines cannot be read, the first call throws Error. A later one logs
  // that, adds the numbers that it can read, and takes none away.
  void Load(const std::filesystem::path& folder);
  const std::set<std::string>& serials() const { return serials_; }
  // Has `store` refuse those that are listed now.
  void Enforce(X509_STORE* store) const;

 private:
  std::set<std::string> serials_;
  bool loaded_ = false;
};

}  // namespace stitch
