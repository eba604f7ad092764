// Where in a Go function a probe can go. The kernel emulates a jump, at a tenth of the cost of
// stepping over another instruction, and without running any code of its own in the process.
#pragma once

#include <optional>

#include "trace/collector/runtimes/go_program.h"

namespace stitch {

// The jump that ends the function's check of its stack.
std::optional<uint64_t> FindStackCheck(const GoProgram& program,
                                       const GoProgram::Function& function);

// The jump that tests the error of the call to `callee`. Nothing before it changes the results.
std::optional<uint64_t> FindReturnFrom(const GoProgram& program, const GoProgram::Function& caller,
                                       std::string_view callee);

}  // namespace stitch
