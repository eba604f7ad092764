#include "base/compress.h"

#include <zstd.h>

#include <memory>

#include "base/error.h"

namespace stitch {

std::string Compress(std::string_view bytes, int level) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t bound = ZSTD_compressBound(bytes.size());
  const auto room = std::make_unique_for_overwrite<char[]>(bound);
  const size_t size =
      ZSTD_compressCCtx(context.get(), room.get(), bound, bytes.data(), bytes.size(), level);
  STITCH_CHECK(!ZSTD_isError(size));
  return {room.get(), size};
}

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
