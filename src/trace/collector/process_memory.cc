#include "trace/collector/process_memory.h"

#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cerrno>

#include "base/core/descriptor.h"

namespace stitch {
namespace {

constexpr uint64_t kLowestAddress = 4096;

}  // namespace

ProcessMemory::ProcessMemory(uint32_t pid) : pid_(pid) {
  char byte = 0;
  if (Copy(kLowestAddress, &byte, 1) == 0 && errno != EFAULT) Must(-1, "read its memory");
}

size_t ProcessMemory::Copy(uint64_t address, void* to, size_t bytes) const {
  // A search follows many a word that is no pointer.
  if (address < kLowestAddress || address >> 56 != 0) return 0;
  const iovec ours{to, bytes}, theirs{std::bit_cast<void*>(address), bytes};
  return std::max<ssize_t>(process_vm_readv(static_cast<pid_t>(pid_), &ours, 1, &theirs, 1, 0), 0);
}

std::vector<uint64_t> ProcessMemory::Words(uint64_t address, size_t count) const {
  std::vector<uint64_t> words = Array<uint64_t>(address, count);
  words.resize(count);
  return words;
}

std::string ProcessMemory::Bytes(uint64_t address, size_t count) const {
  std::string bytes(count, 0);
  bytes.resize(Copy(address, bytes.data(), count));
  return bytes;
}

std::string ProcessMemory::Text(uint64_t address, size_t most) const {
  const std::string bytes = Bytes(address, most);
  return bytes.substr(0, bytes.find('\0'));
}

}  // namespace stitch
