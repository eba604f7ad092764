// The objects of a running CPython from 3.11 to 3.14, as seen from outside. Any address may be
// given: what is not the object that it should be yields nothing, or nonsense of bounded size.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "trace/collector/process_memory.h"

namespace stitch::links {

class CPython {
 public:
  // Of its exported symbols.
  struct Addresses {
    uint64_t runtime = 0;
    uint64_t version = 0;
    uint64_t coroutine_type = 0;
    uint64_t true_object = 0;
  };
  static std::optional<Addresses> Find(uint32_t pid);

  // Throws Error if its memory cannot be read, or has a layout that is not known.
  CPython(uint32_t pid, const Addresses& addresses);

  const ProcessMemory& memory() const { return memory_; }
  const Addresses& addresses() const { return addresses_; }
  uint32_t minor() const { return minor_; }

  // The address of each thread's state, by the thread's pointer.
  absl::flat_hash_map<uint64_t, uint64_t> ThreadStates() const;
  uint64_t ThreadPointer(uint64_t state) const {
    return memory_.Read(state + (minor_ == 12 ? 136 : 152));
  }
  // A name in a module that has been imported, or 0.
  uint64_t Global(std::string_view module, std::string_view name) const;

  uint64_t TypeOf(uint64_t object) const { return memory_.Read(object + 8); }
  std::string NameOf(uint64_t type) const { return memory_.Text(memory_.Read(type + 24)); }
  uint64_t SizeOf(uint64_t type) const { return memory_.Read(type + 32); }
  // The type itself or the one of its bases that has this name, or 0.
  uint64_t Base(uint64_t type, std::string_view name) const;
  // The offset of a member or slot, or 0.
  int32_t Member(uint64_t type, std::string_view name) const;

  struct Entry {
    int32_t index = -1;
    uint64_t key = 0;
    uint64_t value = 0;
  };
  Entry Item(uint64_t dict, std::string_view key) const;
  // Among the names of attributes that the type's objects share.
  Entry SharedKey(uint64_t type, std::string_view key) const;

  std::string QualifiedName(uint64_t code) const;
  // Its place in the closure of a function with this code, or -1.
  int32_t FreeVariable(uint64_t code, std::string_view name) const;
  // The address of a variable of a function that the thread with this state is in, or 0.
  uint64_t Local(uint64_t state, std::string_view function, std::string_view name) const;
  // Where the way to its running frame begins.
  uint64_t PlaceOfFrame(uint64_t state) const { return state + (minor_ >= 13 ? 72 : 56); }

 private:
  std::string String(uint64_t object) const;
  std::vector<uint64_t> Tuple(uint64_t object) const;
  Entry FindKey(uint64_t keys, std::string_view key) const;
  uint64_t Interpreter() const;
  uint64_t PlaceOfVariables(uint64_t code) const;

  ProcessMemory memory_;
  Addresses addresses_;
  uint32_t minor_ = 0;
};

}  // namespace stitch::links
