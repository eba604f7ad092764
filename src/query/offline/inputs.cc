#include "query/offline/inputs.h"

#include <map>

#include "base/core/error.h"
#include "base/program/process.h"
#include "trace/event/recording.h"

namespace stitch {

std::vector<std::filesystem::path> DistinctRecordings(const std::vector<std::string>& paths) {
  RaiseOpenFileLimit();
  std::vector<std::filesystem::path> distinct;
  std::map<StreamId, std::pair<std::filesystem::path, BatchHeader>> by_stream;
  for (const std::filesystem::path& path : FindRecordings(paths)) {
    RecordingReader reader(path);
    reader.Next();
    const auto [known, added] =
        by_stream.try_emplace(reader.header().stream, path, reader.header());
    const auto& [first_path, first_header] = known->second;
    if (added) {
      distinct.push_back(path);
    } else if (first_header != reader.header() || file_size(first_path) != file_size(path)) {
      throw Error("{} and {} are different recordings of one stream; give only one of them",
                  first_path.string(), path.string());
    }
  }
  return distinct;
}

std::optional<Bytes> NextBatch(RecordingReader& reader, Nanos move) {
  std::optional<Bytes> batch = reader.Next();
  if (!batch || move == 0) return batch;
  BatchHeader moved = reader.header();
  moved.clock_offset += move;
  return Bytes(ReplaceBatchHeader(batch->view(), moved));
}

}  // namespace stitch
