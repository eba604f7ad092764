#include "offline/inputs.h"

#include <sys/resource.h>

#include <map>

#include "base/error.h"
#include "event/recording.h"

namespace stitch {

std::vector<std::filesystem::path> DistinctRecordings(const std::vector<std::string>& paths) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  std::vector<std::filesystem::path> distinct;
  std::map<StreamId, std::filesystem::path> by_stream;
  for (const std::filesystem::path& path : FindRecordings(paths)) {
    RecordingReader reader(path);
    reader.Next();
    const auto [known, added] = by_stream.emplace(reader.header().stream, path);
    if (added) {
      distinct.push_back(path);
    } else if (file_size(known->second) != file_size(path)) {
      throw Error("{} and {} are different recordings of one stream; give only one of them",
                  known->second.string(), path.string());
    }
  }
  return distinct;
}

}  // namespace stitch
