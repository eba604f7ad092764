#include "trace/collector/framing/inflate.h"

#include <zlib.h>
#include <zstd.h>

#include <memory>

#include "trace/collector/framing/transfer.h"

namespace stitch::framing {
namespace {

// Snappy's own library unpacks all or nothing. After its length, a text is a list of literals and
// of copies from what came before.
std::string InflateSnappy(std::string_view packed, size_t most) {
  const auto take = [&](size_t count) {
    const std::string_view bytes = packed.substr(0, count);
    packed.remove_prefix(bytes.size());
    return bytes;
  };
  while (LittleEndian(take(1)) >= 128) {
  }
  std::string plain;
  while (!packed.empty() && plain.size() < most) {
    const uint32_t tag = LittleEndian(take(1)), kind = tag & 3, rest = tag >> 2;
    if (kind == 0) {
      const size_t length = size_t{1} + (rest < 60 ? rest : LittleEndian(take(rest - 59)));
      plain += take(std::min(length, most - plain.size()));
      continue;
    }
    const size_t width = kind == 3 ? 4 : kind;
    if (packed.size() < width) break;
    const size_t back = LittleEndian(take(width)) + (kind == 1 ? rest >> 3 << 8 : 0);
    if (back == 0 || back > plain.size()) break;
    for (size_t left = kind == 1 ? 4 + (rest & 7) : 1 + rest; left != 0 && plain.size() < most;
         --left)
      plain += plain[plain.size() - back];
  }
  return plain;
}

std::string InflateZlib(std::string_view packed, size_t most) {
  std::string plain(most, '\0');
  uLongf size = most;
  // It tells how much it has made, whatever stopped it.
  const int result = uncompress(reinterpret_cast<Bytef*>(plain.data()), &size,
                                reinterpret_cast<const Bytef*>(packed.data()), packed.size());
  plain.resize(result == Z_MEM_ERROR ? 0 : size);
  return plain;
}

std::string InflateZstd(std::string_view packed, size_t most) {
  constexpr int kLargestWindowBits = 23;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_DCtx_setParameter(context.get(), ZSTD_d_windowLogMax, kLargestWindowBits);
  std::string plain(most, '\0');
  ZSTD_inBuffer in{packed.data(), packed.size(), 0};
  ZSTD_outBuffer out{plain.data(), most, 0};
  plain.resize(ZSTD_isError(ZSTD_decompressStream(context.get(), &out, &in)) != 0 ? 0 : out.pos);
  return plain;
}

}  // namespace

std::string InflateStart(Codec codec, std::string_view packed, size_t most) {
  switch (codec) {
    case Codec::kNone:
      return std::string(packed.substr(0, most));
    case Codec::kSnappy:
      return InflateSnappy(packed, most);
    case Codec::kZlib:
      return InflateZlib(packed, most);
    case Codec::kZstd:
      return InflateZstd(packed, most);
  }
  return "";
}

}  // namespace stitch::framing
