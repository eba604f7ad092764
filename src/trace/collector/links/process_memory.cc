#include "trace/collector/links/process_memory.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <tuple>

#include "trace/collector/proc.h"

namespace stitch {

ProcessMemory::ProcessMemory(uint32_t pid)
    : file_(open((ProcFolder(pid) / "mem").c_str(), O_RDONLY | O_CLOEXEC), "read its memory") {}

void ProcessMemory::Copy(uint64_t address, void* to, size_t size) const {
  constexpr uint64_t kLowest = 1 << 16, kHighest = uint64_t{1} << 56;
  if (address >= kLowest && address < kHighest)
    std::ignore = pread(file_.get(), to, size, static_cast<off_t>(address));
}

std::vector<uint64_t> ProcessMemory::Words(uint64_t address, size_t count) const {
  std::vector<uint64_t> words(count);
  Copy(address, words.data(), count * sizeof(uint64_t));
  return words;
}

std::string ProcessMemory::Text(uint64_t address) const {
  std::array<char, 128> text{};
  Copy(address, text.data(), text.size() - 1);
  return text.data();
}

}  // namespace stitch
