#include "trace/collector/queues/kafka_queues.h"

#include <fmt/core.h>

namespace stitch::queues {
namespace {

using framing::Fields;

// From these versions on, lengths are varints. From 13 on, topics are ids and have no name here.
constexpr uint32_t kCompactProduce = 9, kCompactFetch = 12, kTopicIds = 13;
constexpr uint32_t kFirstProduce = 3, kFirstFetch = 4;  // With batches of records.
constexpr size_t kMostAsked = 64;
constexpr size_t kMostPartitions = 4096;
constexpr size_t kMostRecords = 1 << 14;  // Of one partition in one message.
constexpr size_t kLongestTopic = 249;

uint32_t SizeOfBatches(Fields& fields, bool compact) {
  const uint32_t size = fields.Count(compact) - (compact ? 1 : 0);
  return size == UINT32_MAX ? 0 : size;
}

struct Batch {
  // Takes the next off `bytes`. It is not `seen` if its header is cut off.
  explicit Batch(std::string_view& bytes) {
    constexpr uint32_t kMagic = 2, kControl = 32;
    Fields fields(bytes);
    first = fields.Long();
    size = 12 + size_t{fields.Number(4)};
    fields.Number(4);
    const bool of_records = fields.Number(1) == kMagic;
    fields.Number(4);
    control = (fields.Number(2) & kControl) != 0;
    last = first + fields.Number(4);
    seen = fields.whole() && of_records;
    bytes.remove_prefix(std::min(size, bytes.size()));
  }

  size_t size = 0;
  uint64_t first = 0;
  uint64_t last = 0;
  bool control = false;
  bool seen = false;
};

// Calls `read` for each partition of each topic, after its number.
void ForEachPartition(Fields& fields, bool compact, const auto& read) {
  fields.ForEach(compact, [&] {
    const std::string topic(fields.String(compact).substr(0, kLongestTopic));
    fields.ForEach(compact, [&] { read(std::pair(topic, fields.Number(4))); });
  });
}

Message RecordAt(const std::pair<std::string, uint32_t>& partition, uint64_t offset) {
  return Message::OfId(partition.first, fmt::format("{} {}", partition.second, offset));
}

}  // namespace

void KafkaQueues::ReadRequest(uint32_t kind, uint32_t version, uint32_t id, Fields fields) {
  if (kind > kFetch || version >= kTopicIds ||
      version < (kind == kFetch ? kFirstFetch : kFirstProduce))
    return;
  if (asked_.size() == kMostAsked) asked_.erase(asked_.begin());
  Asked& asked = asked_[id] = {kind, version};
  const bool compact = version >= (kind == kFetch ? kCompactFetch : kCompactProduce);
  if (compact) fields.SkipTags();
  if (kind == kProduce) {
    fields.String(compact);  // Its transaction.
    fields.Take(6);          // Its acknowledgements and time limit.
    return ForEachPartition(fields, compact, [&](const Partition& partition) {
      std::string_view batches = fields.Take(SizeOfBatches(fields, compact));
      const Batch batch(batches);
      if (batch.seen && asked.records.size() < kMostPartitions)
        asked.records[partition] = std::min<uint64_t>(batch.last - batch.first + 1, kMostRecords);
    });
  }
  // Another broker's fetch is no worker's.
  if (static_cast<int32_t>(fields.Number(4)) >= 0) return void(asked_.erase(id));
  fields.Take(version >= 7 ? 21 : 13);  // Its limits and session.
  ForEachPartition(fields, compact, [&](const Partition& partition) {
    if (version >= 9) fields.Number(4);
    const uint64_t offset = fields.Long();
    if (offsets_.size() == kMostPartitions) offsets_.clear();
    if (fields.whole()) offsets_[partition] = offset;
    fields.Take((version >= 12 ? 4 : 0) + (version >= 5 ? 8 : 0) + 4);
  });
}

void KafkaQueues::ReadReply(uint32_t id, Fields fields) {
  talks_.clear();
  const auto asked = asked_.extract(id);
  if (asked.empty()) return;
  asked.mapped().kind == kProduce ? ReadWritten(asked.mapped(), fields)
                                  : ReadFetched(asked.mapped().version, fields);
}

void KafkaQueues::ReadWritten(const Asked& asked, Fields& fields) {
  const bool compact = asked.version >= kCompactProduce;
  if (compact) fields.SkipTags();
  ForEachPartition(fields, compact, [&](const Partition& partition) {
    const uint32_t error = fields.Number(2);
    const uint64_t first = fields.Long();
    const auto records = asked.records.find(partition);
    if (error == 0 && fields.whole() && records != asked.records.end()) {
      Talk& talk = talks_.emplace_back(Talk{QueueStep::kPut, partition.first});
      for (uint32_t record = 0; record < records->second; ++record)
        talk.messages.push_back(RecordAt(partition, first + record));
    }
    fields.Take(asked.version >= 5 ? 16 : 8);
    if (asked.version < 8) return;
    fields.ForEach(compact, [&] { fields.Number(4), fields.String(compact); });
    fields.String(compact);
  });
}

void KafkaQueues::ReadFetched(uint32_t version, Fields& fields) {
  const bool compact = version >= kCompactFetch;
  if (compact) fields.SkipTags();
  fields.Take(version >= 7 ? 10 : 4);
  ForEachPartition(fields, compact, [&](const Partition& partition) {
    fields.Take(version >= 5 ? 26 : 18);                // Its error and offsets.
    fields.ForEach(compact, [&] { fields.Take(16); });  // The transactions that were aborted.
    if (version >= 11) fields.Number(4);
    const uint32_t size = SizeOfBatches(fields, compact);
    TakeBatches(partition, fields.Take(size), size);
  });
}

// A batch may begin before the offset that was asked for. A broker may cut the last one off.
void KafkaQueues::TakeBatches(const Partition& partition, std::string_view batches, size_t size) {
  const auto wanted = offsets_.find(partition);
  Talk talk{QueueStep::kDeliver, partition.first};
  while (!batches.empty()) {
    const Batch batch(batches);
    if (!batch.seen || batch.size > size) break;
    size -= batch.size;
    for (uint64_t offset = std::max(batch.first, wanted != offsets_.end() ? wanted->second : 0);
         !batch.control && offset <= batch.last && talk.messages.size() < kMostRecords; ++offset)
      talk.messages.push_back(RecordAt(partition, offset));
  }
  if (!talk.messages.empty()) talks_.push_back(std::move(talk));
}

void KafkaQueues::Tell(framing::Report& report) {
  for (Talk& talk : std::exchange(talks_, {})) {
    talk.edges = report.edges.size() - (talk.step == QueueStep::kPut ? 1 : 0);
    report.talks.push_back(std::move(talk));
  }
}

size_t KafkaQueues::Footprint() const {
  size_t entries = offsets_.size() + asked_.size();
  for (const auto& [id, asked] : asked_) entries += asked.records.size();
  for (const Talk& talk : talks_) entries += talk.messages.size() / 4;
  return entries * 160;
}

}  // namespace stitch::queues
