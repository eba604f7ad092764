// The cookies of the probes in OpenSSL. Compiled as C and as C++.
#pragma once

enum {
  OPENSSL_OUTSIDE,  // No probe's: the thread is in none of the calls below.
  OPENSSL_HANDSHAKE,
  OPENSSL_READ,
  OPENSSL_WRITE,
  OPENSSL_HAS_READ,
  OPENSSL_HAS_WRITTEN,
  OPENSSL_FREE,
  OPENSSL_COUNT_IS_FIFTH = 8,  // Added where the fourth argument has already become the fifth.
};
