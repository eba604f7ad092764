// This machine's code, decoded as far as choosing places for probes needs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "trace/collector/runtimes/elf_image.h"

namespace stitch {

struct Instruction {
  // By what C passes in them. kStack stands for all that tells where a call will return.
  enum Register : uint8_t {
    kResult = 1,
    kFirst = 2,
    kSecond = 4,
    kThird = 8,
    kFourth = 16,
    kFifth = 32,
    kStack = 64
  };
  enum class Flow : uint8_t { kOn, kBranch, kJump, kCall, kReturn };

  uint64_t address = 0;
  uint64_t end = 0;
  std::string text;  // Such as "mov r8, rcx".
  Flow flow = Flow::kOn;
  uint64_t target = 0;  // Of a direct branch, jump or call.
  int64_t slot = 0;     // Of one through a table: the offset from the register that points to it.
  uint8_t writes = 0;   // Of those registers.
  // The kernel steps over any other in the process itself, at up to 15 times the cost.
  bool emulated = false;
};

// Those that begin in the `bytes` from `address`, up to the first that makes no sense.
std::vector<Instruction> Decode(const ElfImage& image, uint64_t address, uint64_t bytes);

// Those that the code at `address` can reach without a call, in no order, and up to a few hundred.
std::vector<Instruction> Reachable(const ElfImage& image, uint64_t address);

// The one with which `code` begins, if that is at `address`.
std::optional<Instruction> DecodeOne(std::string_view code, uint64_t address);

}  // namespace stitch
