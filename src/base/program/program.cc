#include "base/program/program.h"

#include <map>

#include "base/core/error.h"
#include "base/program/settings.h"

namespace stitch {
namespace {

struct Registration {
  const char* name;
  const char* description;
  Command::Declare declare;
};

std::multimap<int, Registration>& Registry() {
  static std::multimap<int, Registration> registry;
  return registry;
}

}  // namespace

Command::Command(int rank, const char* name, const char* description, Declare declare) {
  Registry().emplace(rank, Registration{name, description, declare});
}

void FlushOutput() {
  if (std::fflush(stdout) != 0) throw Error("cannot write the answer to standard output");
}

int RunProgram(const char* name, const char* description, int argc, char** argv) {
  CLI::App app(description, name);
  app.set_version_flag("--version", fmt::format("{} {}", name, STITCH_VERSION));
  app.require_subcommand(1);
  std::map<const CLI::App*, Command::Run> runs;
  for (const auto& [rank, entry] : Registry()) {
    CLI::App* command = app.add_subcommand(entry.name, entry.description);
    AddSettings(*command);
    runs[command] = entry.declare(*command);
  }
  try {
    app.parse(argc, argv);
    const int code = runs.at(app.get_subcommands().front())();
    FlushOutput();
    return code;
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0 && app.get_subcommands().empty()) {
      fmt::print(stderr, "{}",
                 argc > 1
                     ? fmt::format("{0}: '{1}' is not a command. See {0} --help\n", name, argv[1])
                     : app.help());
      return 2;
    }
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", name, error.what());
    return dynamic_cast<const UsageError*>(&error) != nullptr ? 2 : 1;
  }
}

}  // namespace stitch
