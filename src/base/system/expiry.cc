#include "base/system/expiry.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <ctime>
#include <mutex>

namespace stitch {
namespace {

struct Notes {
  std::mutex mutex;
  std::map<std::string, Nanos> expiries;
};

Notes& TheNotes() {
  static Notes notes;
  return notes;
}

}  // namespace

Nanos ExpiryOf(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  // The year 9999 is the usual way to say never.
  return std::clamp<int64_t>(timegm(&time), 0, INT64_MAX / kSecond) * kSecond;
}

Nanos ExpiryOf(const SSL_CTX* context) { return ExpiryOf(SSL_CTX_get0_certificate(context)); }

void NoteExpiry(const std::string& use, Nanos expiry) {
  const std::lock_guard lock(TheNotes().mutex);
  TheNotes().expiries[use] = expiry;
}

std::map<std::string, Nanos> NotedExpiries() {
  const std::lock_guard lock(TheNotes().mutex);
  return TheNotes().expiries;
}

}  // namespace stitch
