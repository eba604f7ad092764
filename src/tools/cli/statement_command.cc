#include <unistd.h>

#include <memory>

#include "base/core/error.h"
#include "base/core/number.h"
#include "base/program/program.h"
#include "trace/collector/statements/book.h"
#include "trace/ship/sender.h"

namespace stitch {
namespace {

namespace fs = std::filesystem;

struct Flags {
  std::string id;
  std::vector<fs::path> folders;
};

int Show(Flags flags) {
  const std::string digits = flags.id.substr(flags.id.rfind('#') + 1);
  uint64_t id = 0;
  if (digits.size() != 16 || !ParseNumber(digits, id, 16))
    throw UsageError("give the 16 hexadecimal digits that follow a statement's verb");
  if (flags.folders.empty()) {
    for (const char* name : {"stitch-collect", "stitch/spool", "stitch-record"})
      flags.folders.push_back(StateFolder() / name);
  }
  for (const fs::path& folder : flags.folders) {
    const auto shape = fs::is_directory(folder) ? statements::LookUp(folder, id) : std::nullopt;
    if (!shape) continue;
    fmt::print("{}\n", *shape);
    return 0;
  }
  throw Error(
      "no collector here has noted the statement {}. Ask {}on a host that sent or served it, with "
      "its collector's --spool if that has one",
      digits, geteuid() == 0 ? "" : "as root ");
}

const Command kStatement(
    35, "statement", "Look up a database statement by its id, on a traced host",
    [](CLI::App& command) -> Command::Run {
      auto flags = std::make_shared<Flags>();
      command
          .add_option("id", flags->id,
                      "The 16 hex digits that follow the statement's verb in an answer")
          ->required();
      command
          .add_option("--spool", flags->folders,
                      "The collector's spool folder, if it is not the default")
          ->type_name("DIR")
          ->allow_extra_args(false)
          ->check(CLI::ExistingDirectory.description(""));
      command.footer("Example:\n  sudo stitch statement 3f9c0a1be2d47765");
      return [flags] { return Show(*flags); };
    });

}  // namespace
}  // namespace stitch
