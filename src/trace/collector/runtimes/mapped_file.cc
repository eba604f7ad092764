#include "trace/collector/runtimes/mapped_file.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <mutex>

namespace stitch {
namespace {

const uintptr_t kPage = getpagesize();

// The signal's handler reads these, and may take no lock.
struct Range {
  std::atomic<const char*> begin;
  std::atomic<size_t> size;
};
std::array<Range, 2048> ranges;

void OnBusError(int signal, siginfo_t* info, void* /*context*/) {
  char* const at = static_cast<char*>(info->si_addr);
  for (const Range& range : ranges) {
    const char* const begin = range.begin;
    const size_t size = range.size;
    const size_t offset = reinterpret_cast<uintptr_t>(at) - reinterpret_cast<uintptr_t>(begin);
    if (info->si_code != BUS_ADRERR || offset >= size || range.begin != begin) continue;
    // Zeros replace all the rest, and the read is made again.
    if (mmap(at - offset % kPage, size - offset + offset % kPage, PROT_READ,
             MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != MAP_FAILED)
      return;
  }
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

MappedFile::MappedFile(const Descriptor& file) {
  static std::once_flag handled;
  std::call_once(handled, [] {
    struct sigaction action{};
    action.sa_sigaction = OnBusError;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, nullptr);
  });
  struct stat status{};
  Must(fstat(file.get(), &status), "read a file's size");
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) return;
  // It is never written, but the kernel puts no breakpoint into a mapping that could be.
  void* const begin =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_NORESERVE, file.get(), 0);
  if (begin == MAP_FAILED) throw Error("cannot map a file: {}", std::strerror(errno));
  bytes_ = {static_cast<const char*>(begin), size};
  for (Range& range : ranges) {
    if (const char* free = nullptr;
        range.begin.compare_exchange_strong(free, static_cast<const char*>(begin))) {
      range.size = size;
      return;
    }
  }
  munmap(begin, size);
  throw Error("more than {} programs are open", ranges.size());
}

MappedFile::~MappedFile() {
  if (bytes_.empty()) return;
  Range& range = *std::ranges::find_if(
      ranges, [&](const Range& one) { return one.begin.load() == bytes_.data(); });
  range.size = 0;
  range.begin = nullptr;
  munmap(const_cast<char*>(bytes_.data()), bytes_.size());
}

}  // namespace stitch
