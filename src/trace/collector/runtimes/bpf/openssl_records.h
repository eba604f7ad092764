// The cookies of the probes in OpenSSL. Compiled as C and as C++.
#pragma once

enum { OPENSSL_HANDSHAKE, OPENSSL_READ, OPENSSL_HAS_READ, OPENSSL_WRITE, OPENSSL_HAS_WRITTEN };
