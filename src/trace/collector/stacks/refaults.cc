#include "trace/collector/stacks/refaults.h"

#include <fstream>
#include <string>

namespace stitch {

bool Refaults::Prevail(Nanos now) {
  constexpr Nanos kPeriod = 250 * kMillisecond;
  constexpr uint64_t kKilobytesInPage = 4;
  if (now - looked_ < kPeriod) return prevail_;
  uint64_t refaulted = 0, read = 0;
  std::ifstream counters("/proc/vmstat");
  std::string name;
  for (uint64_t count = 0; counters >> name >> count;) {
    if (name.starts_with("workingset_refault")) refaulted += count;
    if (name == "pgpgin") read = count / kKilobytesInPage;
  }
  prevail_ = looked_ != 0 && 2 * (refaulted - refaulted_) > read - read_;
  looked_ = now;
  refaulted_ = refaulted;
  read_ = read;
  return prevail_;
}

}  // namespace stitch
