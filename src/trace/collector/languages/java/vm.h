#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "trace/collector/languages/reader.h"

namespace stitch {

// A running HotSpot, by the tables that it exports for debuggers. Fields are named as in those,
// such as "Klass._name". Where releases differ, a name has alternatives after spaces. Asking for
// one that is missing throws Error.
class JavaVm {
 public:
  JavaVm(const Running& process, int release);

  const ProcessMemory& memory() const { return memory_; }
  int release() const { return release_; }

  bool Has(std::string_view field) const { return offsets_.contains(std::string(field)); }
  // Of a static field, its address.
  uint64_t Offset(std::string_view field) const;
  uint64_t SizeOf(std::string_view type) const { return Offset(type); }

  template <typename Plain = uint64_t>
  Plain Get(uint64_t object, std::string_view field) const {
    return memory_.Read<Plain>(object + Offset(field));
  }
  template <typename Plain = uint64_t>
  Plain Static(std::string_view field) const {
    return Get<Plain>(0, field);
  }

  std::string Symbol(uint64_t address) const;
  std::string SymbolInPool(uint64_t pool, uint32_t index) const;
  std::string ClassName(uint64_t type) const { return Symbol(Get(type, "Klass._name")); }

  // Takes one number off a compressed stream.
  uint32_t TakeNumber(std::string_view& stream) const;

 private:
  ProcessMemory memory_;
  int release_;
  absl::flat_hash_map<std::string, uint64_t> offsets_;  // And the sizes of types.
};

}  // namespace stitch
