// Any bytes from a connection give frames or an error.
#include "base/core/error.h"
#include "base/system/frame.h"
#include "lab/fuzz/arbitrary.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  std::string bytes;
  const Bytes part(input.ConsumeRandomLengthString(20));
  for (const Bytes& piece :
       EncodeFrame({Frame::Kind::kCall, 1, "method", {"head", {part, part}}})) {
    bytes += piece.view();
  }
  bytes += bytes;
  Damage(input, bytes);
  const auto cut = input.ConsumeIntegralInRange<size_t>(0, bytes.size());
  FrameReader reader(1000);
  std::vector<Frame> frames;
  try {
    reader.Feed(bytes.substr(0, cut), frames);
    reader.Feed(bytes.substr(cut), frames);
  } catch (const Error&) {
    return 0;
  }
  for (const Frame& frame : frames) {
    for (const Bytes& got : frame.message.parts) STITCH_CHECK(bytes.find(got.view()) != bytes.npos);
  }
  return 0;
}

}  // namespace stitch::fuzz
