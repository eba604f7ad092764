#include "base/system/revoked.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/core/error.h"

namespace stitch {
namespace {

using Serials = std::set<std::string>;

std::string Canonical(std::string serial) {
  std::erase(serial, ':');
  return absl::AsciiStrToUpper(serial.erase(0, serial.find_first_not_of('0')));
}

// Where a store has its list, which goes with it.
int ListIndex() {
  static const int kIndex = X509_STORE_get_ex_new_index(
      0, nullptr, nullptr, nullptr, [](void*, void* list, CRYPTO_EX_DATA*, int, long, void*) {
        delete static_cast<Serials*>(list);
      });
  return kIndex;
}

int Verify(int good, X509_STORE_CTX* check) {
  const auto& revoked =
      *static_cast<Serials*>(X509_STORE_get_ex_data(X509_STORE_CTX_get0_store(check), ListIndex()));
  if (good == 0 || !revoked.contains(Canonical(SerialOf(X509_STORE_CTX_get_current_cert(check)))))
    return good;
  X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
  return 0;
}

}  // namespace

std::string SerialOf(const X509* certificate) {
  const ASN1_INTEGER* serial = X509_get0_serialNumber(certificate);
  std::string text;
  for (int i = 0; i < serial->length; ++i) text += fmt::format("{:02X}", serial->data[i]);
  return text;
}

void RefuseRevoked(X509_STORE* store, const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / kRevokedFile;
  if (std::error_code error; !exists(path, error) && !error) return;
  std::ifstream file(path);
  Serials revoked;
  for (std::string line; std::getline(file, line);) {
    const std::string serial(absl::StripAsciiWhitespace(line.substr(0, line.find('#'))));
    if (!std::ranges::all_of(Canonical(serial), absl::ascii_isxdigit))
      throw Error("{} has {:?}, which is no serial number in hexadecimal", path.string(), serial);
    if (!serial.empty()) revoked.insert(Canonical(serial));
  }
  if (!file.eof()) throw Error("cannot read {}", path.string());
  STITCH_CHECK(X509_STORE_set_ex_data(store, ListIndex(), new Serials(std::move(revoked))) == 1);
  X509_STORE_set_verify_cb(store, Verify);
}

}  // namespace stitch
