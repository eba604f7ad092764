#include "trace/collector/runtimes/go_places.h"

#include <algorithm>
#include <array>

#include "base/core/machine.h"
#include "trace/collector/runtimes/instructions.h"

namespace stitch {
namespace {

using Flow = Instruction::Flow;

constexpr uint64_t kNearby = 48;  // Bytes.

// The first instruction from `address` on that begins with `last`, if only `others` lead there.
std::optional<uint64_t> Reach(const ElfImage& image, uint64_t address,
                              std::initializer_list<std::string_view> others,
                              std::initializer_list<std::string_view> last) {
  for (const Instruction& one : Decode(image, address, kNearby)) {
    const auto begins = [&](std::string_view start) { return one.text.starts_with(start); };
    if (std::ranges::any_of(last, begins)) return one.address;
    if (std::ranges::none_of(others, begins)) break;
  }
  return std::nullopt;
}

}  // namespace

std::optional<uint64_t> FindStackCheck(const GoProgram& program,
                                       const GoProgram::Function& function) {
  const auto check = kArm64 ? Reach(program.image(), function.entry,
                                    {"ldr x16, [x28", "sub x17, sp", "subs x17, sp", "b.lo",
                                     "cmp sp, x16", "cmp x17, x16"},
                                    {"b.ls"})
                            : Reach(program.image(), function.entry,
                                    {"lea r12, [rsp", "mov r12, rsp", "sub r12", "jb ",
                                     "cmp rsp, qword ptr [r14", "cmp r12, qword ptr [r14"},
                                    {"jbe"});
  return check != function.entry ? check : std::nullopt;
}

std::optional<uint64_t> FindReturnFrom(const GoProgram& program, const GoProgram::Function& caller,
                                       std::string_view callee) {
  for (const Instruction& one : Decode(program.image(), caller.entry, caller.end - caller.entry)) {
    const auto called = one.flow == Flow::kCall ? program.FunctionAt(one.target) : std::nullopt;
    if (!called || called->entry != one.target || called->name != callee) continue;
    // The compiler pads code so that no jump crosses a line of the cache.
    return kArm64 ? Reach(program.image(), one.end, {"nop"}, {"cbz x4,", "cbnz x4,"})
                  : Reach(program.image(), one.end, {"nop", "test rsi, rsi"}, {"je ", "jne "});
  }
  return std::nullopt;
}

}  // namespace stitch
