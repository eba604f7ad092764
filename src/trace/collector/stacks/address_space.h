#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"
#include "trace/collector/proc.h"

namespace stitch {

// Where one process has its code. It is never stopped or attached to.
class AddressSpace {
 public:
  struct Code : Mapping {
    std::string file;  // Its device, inode and time of change.
    uint64_t stamp = 0;
    mutable Nanos checked = 0;
  };

  // Blocks while it reads the process's files.
  explicit AddressSpace(uint32_t pid);

  const Code* CodeAt(uint64_t address) const;
  // The last file's code that starts below `address`. A file's variables lie just above that.
  const Code* FileBelow(uint64_t address) const;
  // The entry for compiled code in the symbol map that the process publishes, or nothing.
  std::string_view CompiledAt(uint64_t address) const;

  std::filesystem::path PathOf(const Code& code) const;
  // With one that holds after a deploy, but takes more rights.
  std::vector<std::filesystem::path> PathsOf(const Code& code) const;
  // Whether it is the program, or a library that is not the system's.
  bool MayBeOwn(const Code& code) const;

  const std::vector<Code>& code() const { return code_; }
  const std::string& program() const { return program_; }
  bool publishes() const { return !compiled_.empty(); }
  bool gone() const;
  // By Code::file. Null if it had none.
  const Code* CodeOf(const std::string& file) const;
  bool StillMaps(const Code& code) const;
  // Whether the process runs on and the path has another file by now. It looks only now and then.
  bool IsOutOfDate(const Code& code) const;
  // The same for its symbol map: whether that has put other code in the place of some.
  bool HasReplacedCode() const;
  // A deploy may have put another file in its place since the maps were read.
  bool PathStillLeadsTo(const Code& code) const;
  Nanos read_at() const { return read_at_; }
  size_t MemoryBytes() const { return bytes_; }

 private:
  struct Compiled {
    uint64_t start;
    uint64_t size;
    std::string entry;
  };

  void ReadMaps();
  void ReadSymbolMap();
  std::vector<Compiled> ReadNewSymbols() const;

  std::filesystem::path folder_;
  std::string program_;
  uint64_t program_inode_ = 0;
  Nanos read_at_;
  size_t bytes_ = 512;
  std::vector<Code> code_;
  std::vector<Compiled> compiled_;
  std::filesystem::path map_;
  mutable off_t map_seen_ = 0;
  mutable Nanos map_checked_ = 0;
};

}  // namespace stitch
