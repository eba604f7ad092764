#pragma once

#include <vector>

#include "trace/collector/runtimes/elf_image.h"
#include "trace/collector/runtimes/uprobes.h"

namespace stitch {

// A program that exports this has OpenSSL inside, as Node.js does.
constexpr std::string_view kOpenSslMark = "TLS_method";

bool IsLibssl(std::string_view path);

// Where the probes of bpf/openssl.h go. Throws Error if the code has an unknown form.
std::vector<Uprobes::Site> PlanOpenSslProbes(ElfImage library);

}  // namespace stitch
