#include "base/core/compress.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <memory>

#include "base/core/error.h"

namespace stitch {
namespace {

std::string Pack(std::string_view bytes, int level, ZSTD_paramSwitch_e huffman) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_literalCompressionMode, huffman);
  const size_t bound = ZSTD_compressBound(bytes.size());
  const auto room = std::make_unique_for_overwrite<char[]>(bound);
  const size_t size = ZSTD_compress2(context.get(), room.get(), bound, bytes.data(), bytes.size());
  STITCH_CHECK(!ZSTD_isError(size));
  return {room.get(), size};
}

}  // namespace

std::string Compress(std::string_view bytes, int level) { return Pack(bytes, level, ZSTD_ps_auto); }

// At so low a level zstd hardly looks for matches, which leaves its Huffman coder.
std::string CompressNoise(std::string_view bytes) { return Pack(bytes, -1000, ZSTD_ps_enable); }

void Decompress(std::string_view frame, size_t limit, std::string& out) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  const auto size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > limit) throw Error("compressed data is damaged or larger than {} bytes", limit);
  out.resize(size);
  if (ZSTD_decompressDCtx(context.get(), out.data(), size, frame.data(), frame.size()) != size) {
    throw Error("compressed data is damaged");
  }
}

}  // namespace stitch
