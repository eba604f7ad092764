// When the certificates that this process relies on run out, for its metrics.
#pragma once

#include <openssl/types.h>

#include <map>
#include <string>

#include "base/core/time.h"

namespace stitch {

// In Unix time.
Nanos ExpiryOf(const X509* certificate);
// Of the certificate that `context` shows.
Nanos ExpiryOf(const SSL_CTX* context);

// Both are safe from any thread. A later note for one `use` replaces the earlier.
void NoteExpiry(const std::string& use, Nanos expiry);
std::map<std::string, Nanos> NotedExpiries();

}  // namespace stitch
