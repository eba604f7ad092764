#include "trace/collector/process_memory.h"

#include "trace/collector/deputy/files.h"
#include "trace/collector/proc.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace stitch {
namespace {

constexpr uint64_t kLowestAddress = 4096;
constexpr size_t kBlockBytes = 2048;  // A part of a page, so all of it is mapped or none.
constexpr size_t kBlocks = 61;

struct Block {
  uint64_t glance = 0;
  uint64_t address = 0;
  uint32_t pid = 0;
  bool mapped = false;
  std::array<char, kBlockBytes> bytes;
};

thread_local std::vector<Block> blocks;
thread_local uint64_t glances = 0;
thread_local bool glancing = false;

}  // namespace

ProcessMemory::Glance::Glance() {
  blocks.resize(kBlocks);
  ++glances;
  glancing = true;
}

ProcessMemory::Glance::~Glance() { glancing = false; }

ProcessMemory::ProcessMemory(uint32_t pid) : pid_(pid) {
  std::optional<Descriptor> file = OpenTraced(ProcFolder(pid) / "mem");
  if (!file) Must(-1, "read its memory");
  file_ = std::make_shared<const Descriptor>(std::move(*file));
}

size_t ProcessMemory::Copy(uint64_t address, void* to, size_t bytes) const {
  // A search follows many a word that is no pointer.
  if (address < kLowestAddress || address >> 56 != 0) return 0;
  if (!glancing || bytes > kBlockBytes) return CopyNow(address, to, bytes);
  size_t done = 0;
  while (done < bytes) {
    const uint64_t offset = (address + done) % kBlockBytes, start = address + done - offset;
    Block& block = blocks[start / kBlockBytes % kBlocks];
    if (block.glance != glances || block.address != start || block.pid != pid_) {
      block.glance = glances;
      block.address = start;
      block.pid = pid_;
      block.mapped = CopyNow(start, block.bytes.data(), kBlockBytes) == kBlockBytes;
    }
    if (!block.mapped) break;
    const size_t part = std::min(bytes - done, kBlockBytes - offset);
    std::memcpy(static_cast<char*>(to) + done, &block.bytes[offset], part);
    done += part;
  }
  return done;
}

size_t ProcessMemory::CopyNow(uint64_t address, void* to, size_t bytes) const {
  return std::max<ssize_t>(pread(file_->get(), to, bytes, static_cast<off_t>(address)), 0);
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
