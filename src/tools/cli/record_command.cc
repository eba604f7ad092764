#include <sys/stat.h>
#include <unistd.h>

#include <memory>

#include "base/core/log.h"
#include "base/core/number.h"
#include "base/program/program.h"
#include "tools/cli/collector_flags.h"
#include "trace/collector/deputy/confinement.h"
#include "trace/collector/secret.h"
#include "trace/event/recording.h"
#include "trace/ship/sender.h"

namespace stitch {
namespace {

struct Options {
  CollectorOptions collector;
  std::string output;
};

// After `sudo stitch record`, its user reads the file without sudo.
void GiveToSudoUser(const std::string& path) {
  const char* const user = std::getenv("SUDO_UID");
  const char* const group = std::getenv("SUDO_GID");
  uid_t uid = 0;
  gid_t gid = 0;
  struct stat file{};
  if (user == nullptr || group == nullptr || !ParseNumber(user, uid) || !ParseNumber(group, gid) ||
      geteuid() != 0 || lstat(path.c_str(), &file) != 0 || !S_ISREG(file.st_mode) ||
      file.st_uid != 0)
    return;
  if (lchown(path.c_str(), uid, gid) != 0)
    Log("only root can read {}: {}", path, std::strerror(errno));
}

int Record(const Options& options) {
  const std::filesystem::path state = StateFolder() / "stitch-record";
  Collector collector(options.collector);
  collector.UseSecret([secret = OwnSecret(state / "secret")] { return secret; });
  collector.KeepStatementsIn(state);
  RecordingWriter recording(options.output);
  GiveToSudoUser(options.output);
  Confine({state});
  return collector.Run([&](const std::string& batch) {
    recording.Append(batch);
    return true;
  });
}

const Command kRecord(
    31, "record", "Trace this host, and write its events to a file",
    [](CLI::App& command) -> Command::Run {
      auto options = std::make_shared<Options>();
      command.add_option("--output", options->output, "The recording to write")->required();
      AddCollectorFlags(command, options->collector);
      command.footer(
          "Example:\n  stitch record --output web-1.stitch --tier web -- nginx -g 'daemon off;'");
      return [options] { return Record(*options); };
    });

}  // namespace
}  // namespace stitch
