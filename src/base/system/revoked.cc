#include "base/system/revoked.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <optional>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/system/certificate_files.h"

namespace stitch {
namespace {

using Serials = std::set<std::string>;

std::string Canonical(std::string serial) {
  std::erase(serial, ':');
  return absl::AsciiStrToUpper(serial.erase(0, serial.find_first_not_of('0')));
}

// Nothing unless `word` is one number, as people and OpenSSL write it.
std::optional<std::string> ParseSerial(absl::string_view word) {
  absl::ConsumePrefix(&word, "serial=");
  const bool marked = absl::ConsumePrefix(&word, "0x");
  const auto is_digit = [](char c) { return absl::ascii_isxdigit(c) || c == ':'; };
  // A reader's name, such as "ada", may consist of hexadecimal digits too.
  const bool is_name = !marked && std::ranges::all_of(word, absl::ascii_islower);
  if (word.empty() || is_name || !std::ranges::all_of(word, is_digit)) return std::nullopt;
  return Canonical(std::string(word));
}

// Adds the numbers of a list, if there is one. Returns its first fault.
std::string ReadList(const std::filesystem::path& path, Serials& serials) {
  const std::optional<std::string> bytes = ReadCertificateFile(path);
  if (!bytes && (errno == ENOENT || errno == ENOTDIR)) return "";
  if (!bytes || bytes->find('\0') != std::string::npos)
    return fmt::format("cannot read {} as text in UTF-8", path.string());
  const std::string text =
      absl::StrReplaceAll(*bytes, {{"\xEF\xBB\xBF", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
  std::string fault;
  int number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    const absl::string_view word = absl::StripAsciiWhitespace(line.substr(0, line.find('#')));
    if (const auto serial = ParseSerial(word)) {
      serials.insert(*serial);
    } else if (!word.empty() && fault.empty()) {
      fault = fmt::format(
          "{}, line {}: {:?} is no serial number in hexadecimal (a comment begins with #)",
          path.string(), number, std::string(word));
    }
  }
  return fault;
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

void RevokedList::Load(const std::filesystem::path& folder) {
  Serials listed;
  for (const char* name : kRevokedFiles) {
    const std::string fault = ReadList(folder / name, listed);
    if (fault.empty()) continue;
    if (!loaded_) throw Error("{}", fault);
    Log("{}. All that was revoked stays so", fault);
    listed.insert(serials_.begin(), serials_.end());
  }
  serials_ = std::move(listed);
  loaded_ = true;
}

void RevokedList::Enforce(X509_STORE* store) const {
  STITCH_CHECK(X509_STORE_set_ex_data(store, ListIndex(), new Serials(serials_)) == 1);
  X509_STORE_set_verify_cb(store, Verify);
}

}  // namespace stitch
