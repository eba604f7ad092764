#include "cluster/store/small_file.h"

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/wire.h"

namespace stitch {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMostBytes = 64 << 20;

}  // namespace

Bytes LoadSmallFile(Disk& disk, const std::string& name) {
  try {
    const Bytes bytes = disk.Read(name, 0, kMostBytes);
    WireReader in(bytes.view());
    if (in.Fixed<uint8_t>() != kVersion) return {};
    const auto checksum = in.Fixed<uint64_t>();
    return checksum == HashBytes(in.rest()) ? Bytes(std::string(in.rest())) : Bytes();
  } catch (const Error&) {
    return {};
  }
}

void SaveSmallFile(Disk& disk, const std::string& name, std::string body) {
  WireWriter head;
  head.Fixed(kVersion);
  head.Fixed(HashBytes(body));
  const std::string draft = name + ".new";
  disk.Remove(draft);
  disk.Append(draft, {Bytes(head.Take()), Bytes(std::move(body))});
  disk.Sync(draft);
  disk.Rename(draft, name);
}

}  // namespace stitch
