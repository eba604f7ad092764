#pragma once

#include <vector>

#include "trace/collector/runtimes/elf_image.h"
#include "trace/collector/runtimes/uprobes.h"

namespace stitch {

// Where the probes of bpf/openssl.h go in a libssl. Throws Error if its code has an unknown form.
std::vector<Uprobes::Site> PlanOpenSslProbes(const ElfImage& library);

}  // namespace stitch
