// Finds the records that a client of Kafka writes and fetches. Each is known by its topic,
// partition and offset, so none is read. The framer says where each request and reply is.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "trace/collector/framing/fields.h"
#include "trace/collector/framing/framer.h"

namespace stitch::queues {

class KafkaQueues {
 public:
  static constexpr uint32_t kProduce = 0, kFetch = 1;
  static constexpr size_t kMostBytes = 1 << 20;  // That it looks at, of one message.

  // `fields` follow the client's name in the header.
  void ReadRequest(uint32_t kind, uint32_t version, uint32_t id, framing::Fields fields);
  // `fields` follow that id.
  void ReadReply(uint32_t id, framing::Fields fields);
  // At the end of that reply.
  void Tell(framing::Report& report);

  size_t Footprint() const;

 private:
  using Partition = std::pair<std::string, uint32_t>;
  struct Asked {
    uint32_t kind = 0;
    uint32_t version = 0;
    std::map<Partition, uint32_t> records{};  // Of a write.
  };

  void ReadWritten(const Asked& asked, framing::Fields& fields);
  void ReadFetched(uint32_t version, framing::Fields& fields);
  // `batches` is as much as was seen of their `size` bytes.
  void TakeBatches(const Partition& partition, std::string_view batches, size_t size);

  std::map<uint32_t, Asked> asked_;
  // The next to be fetched. Within a session, a request lists only those that have changed.
  std::map<Partition, uint64_t> offsets_;
  std::vector<Talk> talks_;
};

}  // namespace stitch::queues
