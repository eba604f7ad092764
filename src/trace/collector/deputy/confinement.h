// How the collector gives up its rights, once its kernel side is loaded and before it reads a byte
// of a traced program's. docs/security.md says what is left.
#pragma once

#include <filesystem>
#include <vector>

namespace stitch {

struct Needs {
  std::filesystem::path own_folder;  // The only one that it writes in. It must exist by now.
  std::filesystem::path certs;
  bool network = false;
};

// Every thread loses all capabilities for good, most system calls, and all files but those that it
// needs. Open descriptors stay. Throws Error.
void Confine(const Needs& needs);

// Without it, Confine leaves us the files of our user.
bool KernelHasLandlock();

}  // namespace stitch
