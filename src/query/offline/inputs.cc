#include "query/offline/inputs.h"

#include <map>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/program/process.h"
#include "trace/event/recording.h"

namespace stitch {

namespace {

// Nothing for a file without a whole batch, which must not cost the other hosts their answer.
std::optional<BatchHeader> FirstHeader(const std::filesystem::path& path, bool only_file) try {
  RecordingReader reader(path);
  reader.Next();
  return reader.header();
} catch (const EmptyRecording& error) {
  if (only_file) throw;
  Log("{}. Its host is left out", error.what());
  return std::nullopt;
}

}  // namespace

std::vector<std::filesystem::path> DistinctRecordings(const std::vector<std::string>& paths) {
  RaiseOpenFileLimit();
  std::vector<std::filesystem::path> distinct;
  std::map<StreamId, std::pair<std::filesystem::path, BatchHeader>> by_stream;
  const std::vector<std::filesystem::path> files = FindRecordings(paths);
  for (const std::filesystem::path& path : files) {
    const std::optional<BatchHeader> header = FirstHeader(path, files.size() == 1);
    if (!header) continue;
    const auto [known, added] = by_stream.try_emplace(header->stream, path, *header);
    const auto& [first_path, first_header] = known->second;
    if (added) {
      distinct.push_back(path);
    } else if (first_header != *header || file_size(first_path) != file_size(path)) {
      throw Error("{} and {} are different recordings of one stream; give only one of them",
                  first_path.string(), path.string());
    }
  }
  if (distinct.empty()) throw Error("no recording holds a whole batch");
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
