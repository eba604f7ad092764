#include "trace/collector/jar_classes.h"

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <new>

namespace stitch {
namespace {

constexpr std::string_view kSignature = "PK\3\4";

struct [[gnu::packed]] EntryHead {
  uint32_t signature;
  uint16_t version, flags, method, time, date;
  uint32_t checksum, packed_size, size;
  uint16_t name_size, extra_size;
};

}  // namespace

JarClasses::JarClasses() {
  if (inflateInit2(&stream_, -MAX_WBITS) != Z_OK) throw std::bad_alloc();
}

JarClasses::~JarClasses() { inflateEnd(&stream_); }

void JarClasses::Take(std::string_view bytes, const Taker& take) {
  waiting_ += bytes;
  std::string_view rest = waiting_;
  while (!rest.empty()) {
    if (stored_ > 0) {
      const std::string_view code = rest.substr(0, stored_);
      take(code);
      stored_ -= code.size();
      rest.remove_prefix(code.size());
    } else if (!(inflating_ ? Inflate(rest, take) : FindClass(rest))) {
      break;
    }
  }
  waiting_.erase(0, waiting_.size() - rest.size());
}

bool JarClasses::FindClass(std::string_view& rest) {
  const size_t last = rest.size() - std::min(rest.size(), kSignature.size() - 1);
  rest.remove_prefix(std::min(rest.find(kSignature), last));
  EntryHead head{};
  if (rest.size() < sizeof(head)) return false;
  std::memcpy(&head, rest.data(), sizeof(head));
  const size_t size = sizeof(head) + head.name_size + head.extra_size;
  if (rest.size() < size) return false;
  if (!rest.substr(sizeof(head), head.name_size).ends_with(".class")) {
    rest.remove_prefix(kSignature.size());
    return true;
  }
  rest.remove_prefix(size);
  inflating_ = head.method == Z_DEFLATED && inflateReset(&stream_) == Z_OK;
  stored_ = head.method == 0 ? head.size : 0;
  return true;
}

bool JarClasses::Inflate(std::string_view& rest, const Taker& take) {
  std::array<char, 1 << 14> code;
  stream_.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(rest.data()));
  stream_.avail_in = static_cast<uInt>(rest.size());
  do {
    stream_.next_out = reinterpret_cast<Bytef*>(code.data());
    stream_.avail_out = code.size();
    const int result = inflate(&stream_, Z_NO_FLUSH);
    inflating_ = take({code.data(), code.size() - stream_.avail_out}) &&
                 (result == Z_OK || result == Z_BUF_ERROR);
  } while (inflating_ && stream_.avail_out == 0);
  rest.remove_prefix(rest.size() - stream_.avail_in);
  return !inflating_;
}

}  // namespace stitch
