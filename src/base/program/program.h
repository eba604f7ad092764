// The frame of a program with subcommands.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

namespace stitch {

// A constant of this type, at namespace scope in the program's folder, adds a subcommand.
class Command {
 public:
  // Returns the exit code. A thrown UsageError exits with 2, and any other exception with 1.
  using Run = std::function<int()>;
  // Declares the command's flags, and returns what to run once they are parsed.
  using Declare = Run (*)(CLI::App& command);

  // `rank` orders the commands in the help.
  Command(int rank, const char* name, const char* description, Declare declare);
};

// Throws Error if standard output could not be written.
void FlushOutput();

int RunProgram(const char* name, const char* description, int argc, char** argv);

}  // namespace stitch
