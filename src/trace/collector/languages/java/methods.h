#pragma once

#include <optional>

#include "trace/collector/languages/java/vm.h"

namespace stitch {

struct JavaClass {
  std::string name;
  bool from_file = false;
};
using JavaClasses = absl::flat_hash_map<uint64_t, JavaClass>;  // By their pools of constants.

struct JavaMethod {
  // Nothing for the glue of lambdas and method handles, which Java's own stack traces leave out.
  std::optional<StackFrame> frame;
  uint64_t bytecodes = 0, bytecodes_end = 0;
};

JavaMethod ReadJavaMethod(const JavaVm& vm, uint64_t address, JavaClasses& classes);

// `type` is as the JVM has it, such as "com/shop/Cart". One that is not `from_file` was made at run
// time.
std::optional<StackFrame> JavaFrame(std::string type, std::string_view method, bool from_file);

}  // namespace stitch
