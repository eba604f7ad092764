// What a function's symbol says about it.
#pragma once

#include <string>
#include <string_view>

#include "trace/collector/languages/frames.h"
#include "trace/collector/runtimes/go_program.h"
#include "trace/event/reason.h"

namespace stitch {

// Demangled, and without parameters, template arguments or a compiler's suffixes.
std::string Readable(const std::string& symbol);

// Whether C, C++ or Rust keeps this readable name for its own library, which a program may have
// linked statically.
bool IsStandard(std::string_view function);

// The path of the module that a Go program was built from, or nothing.
std::string MainModuleOf(const GoProgram& program);
std::string_view MainModuleIn(std::string_view data);  // One of its segments.

// Whether a Go function is the application's. `module` is the program's main module, if it has one.
bool IsOwnGo(std::string_view function, std::string_view module);

struct CompiledName {
  std::string name;
  CodeSource source = CodeSource::kLibrary;
  std::string_view java_class{};  // Unless it is the JDK's own. `source` holds if a file has it.
  std::string file{};             // As FrameOf takes it.
};
// From an entry in the symbol map that a JVM, Node.js or Python publishes.
CompiledName NameOfCompiled(std::string_view entry);

// Whether code of this name, in a binary or a symbol map, runs the bytecode of V8 or the JVM.
bool IsInterpreter(std::string_view name);

// What a thread is doing, if a runtime's function of this name is on its stack.
Reason ReasonOfRuntime(std::string_view function);
// The same for a function of the kernel.
Reason ReasonOfKernel(std::string_view function);

// Whether every sleep or system call has this function of the kernel on its stack.
bool IsKernelPlumbing(std::string_view function);

}  // namespace stitch
