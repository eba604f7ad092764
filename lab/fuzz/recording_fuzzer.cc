// A damaged recording gives some of its true batches, and then an error or an unclean end.
#include <sys/mman.h>

#include "base/core/error.h"
#include "lab/fuzz/arbitrary.h"
#include "trace/event/recording.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  static const std::string kPath = fmt::format("/proc/self/fd/{}", memfd_create("recording", 0));
  std::vector<std::string> batches;
  RecordingWriter writer(kPath);
  for (const Batch& batch : ArbitraryStream(input, 3, 3)) {
    writer.Append(batches.emplace_back(EncodeBatch(batch)));
  }
  std::ifstream file(kPath);
  std::string bytes(std::istreambuf_iterator<char>(file), {});
  Damage(input, bytes);
  std::ofstream(kPath) << bytes;
  try {
    RecordingReader reader(kPath);
    for (const std::string& batch : batches) {
      const Bytes read = reader.Next().value();
      if (read.view() == batch) continue;
      const BatchHeader& header = reader.header();
      STITCH_CHECK(header.last && header.events == 0 &&
                   header.lost[static_cast<size_t>(Loss::kUncleanEnd)] != 0);
      break;
    }
    STITCH_CHECK(!reader.Next());
  } catch (const Error& error) {
    STITCH_CHECK(std::string_view(error.what()).starts_with(kPath));
  }
  return 0;
}

}  // namespace stitch::fuzz
