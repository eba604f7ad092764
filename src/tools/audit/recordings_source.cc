#include "query/offline/inputs.h"
#include "tools/audit/raw_stream.h"
#include "trace/event/recording.h"

namespace stitch {

RawSource RecordingsSource(std::vector<std::string> paths) {
  return [paths = std::move(paths)](const RawQuery& query, const auto& visit) {
    const std::vector<std::filesystem::path> files = DistinctRecordings(paths);
    const std::vector<Nanos> moves = AlignRecordings(files);
    for (size_t i = 0; i < files.size(); ++i) {
      RecordingReader first(files[i]);
      first.Next();
      const BatchHeader& header = first.header();
      if (query.host.value_or(header.host) != header.host) continue;
      RecordingReader reader(files[i]);
      visit(RawStream{
          std::make_unique<Slicer>(WindowOf(header.begin + header.clock_offset + moves[i])),
          [&] { return NextBatch(reader, moves[i]); }});
    }
  };
}

}  // namespace stitch
