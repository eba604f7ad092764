#include "join/share.h"

#include <algorithm>
#include <array>

#include "base/version.h"
#include "graph/fields.h"
#include "graph/host_window.h"
#include "join/keys.h"
#include "join/partition.h"

namespace stitch {
namespace join {
namespace {

constexpr uint8_t kVersion = 1;

enum Section : uint8_t { kProbes, kCalls, kOpenCalls, kOpenHops, kHops, kSections };

// Calls `put(connection, section, bytes)` for each record that goes to one partition.
template <typename Put>
void Route(const HostWindow& window, Put put) {
  for (WireReader in(window.open_calls); !in.done();) {
    const std::string_view call = in.Raw(CallRange::kPackedBytes);
    put(CallRange::Decode(call).link.connection, kOpenCalls, call);
  }
  for (WireReader in(window.open_hops); !in.done();) {
    const PackedHop hop = PackedHop::Read(in);
    put(hop.link().connection, kOpenHops, hop.bytes());
  }
  WireWriter packed;
  for (const Dialled& dialled : window.dialled) {
    packed.Clear();
    packed.Fixed(Probe{dialled.connection, ServerKey(dialled.server)});
    put(dialled.connection, kProbes, packed.view());
  }
  for (WireReader in(window.hops); !in.done();) {
    const PackedHop hop = PackedHop::Read(in);
    put(hop.link().connection, kHops, hop.bytes());
    for (uint32_t index = 0; index < hop.calls(); ++index) {
      const TaggedCall call = TaggedCall::Of(hop, index);
      if (!WroteBytes(call.range)) continue;
      packed.Clear();
      call.Encode(packed);
      put(call.range.link.connection, kCalls, packed.view());
    }
  }
}

// A share whose sections' sizes are known, so that each record is copied once, into its place.
class ShareBuffer {
 public:
  void Expect(Section section, size_t size) { sizes_[section] += size; }

  void Allocate(const Ledger& ledger, const std::vector<uint64_t>& servers) {
    size_t records = 0;
    for (const size_t size : sizes_) records += size;
    if (records == 0 && servers.empty() && ledger == Ledger()) return;
    WireWriter head;
    head.Fixed(kVersion);
    EncodeLedger(ledger, head);
    head.Varint(servers.size());
    for (const uint64_t server : servers) head.Fixed(server);
    for (const size_t size : sizes_) head.Varint(size);

    const auto room = std::make_shared_for_overwrite<char[]>(head.size() + records);
    bytes_ = Bytes(room, {room.get(), head.size() + records});
    char* at = std::ranges::copy(head.view(), room.get()).out;
    for (size_t section = 0; section < kSections; at += sizes_[section++]) next_[section] = at;
  }

  void Put(Section section, std::string_view record) {
    std::memcpy(next_[section], record.data(), record.size());
    next_[section] += record.size();
  }

  const Bytes& bytes() const { return bytes_; }

 private:
  std::array<size_t, kSections> sizes_{};
  std::array<char*, kSections> next_{};
  Bytes bytes_;
};

}  // namespace

Share Share::Decode(std::string_view bytes) {
  WireReader in(bytes);
  ExpectVersion(in, kVersion, "a share of records");
  Share share;
  share.ledger = DecodeLedger(in);
  share.servers.resize(in.Count());
  for (uint64_t& server : share.servers) server = in.Fixed<uint64_t>();
  std::array<size_t, kSections> sizes{};
  for (size_t& size : sizes) size = in.Varint();
  share.probes = in.Raw(sizes[kProbes]);
  share.calls = in.Raw(sizes[kCalls]);
  share.open_calls = in.Raw(sizes[kOpenCalls]);
  share.open_hops = in.Raw(sizes[kOpenHops]);
  share.hops = in.Raw(sizes[kHops]);
  return share;
}

}  // namespace join

std::vector<Bytes> SplitRecords(std::span<const Bytes> host_windows, size_t partitions) {
  using namespace join;
  std::vector<HostWindow> windows;
  std::vector<ShareBuffer> buffers(partitions);
  Ledger ledger;
  std::vector<uint64_t> servers;
  for (const Bytes& bytes : host_windows) {
    const HostWindow& window = windows.emplace_back(HostWindow::Decode(bytes.view()));
    ledger += window.ledger;
    for (const Endpoint& server : window.servers) servers.push_back(ServerKey(server));
    Route(window, [&](uint64_t connection, Section section, std::string_view record) {
      buffers[PartitionOf(connection, partitions)].Expect(section, record.size());
    });
  }
  std::ranges::sort(servers);
  servers.erase(std::ranges::unique(servers).begin(), servers.end());

  for (ShareBuffer& buffer : buffers) buffer.Allocate(std::exchange(ledger, {}), servers);
  for (const HostWindow& window : windows) {
    Route(window, [&](uint64_t connection, Section section, std::string_view record) {
      buffers[PartitionOf(connection, partitions)].Put(section, record);
    });
  }
  std::vector<Bytes> shares;
  shares.reserve(partitions);
  for (const ShareBuffer& buffer : buffers) shares.push_back(buffer.bytes());
  return shares;
}

}  // namespace stitch
