#include "analysis/slice/foresight.h"

#include <absl/container/flat_hash_set.h>

#include "base/core/error.h"

namespace stitch::slice {
namespace {

// About a whole period of definitions, at 300,000 events a second.
constexpr size_t kMostBytes = 4 << 20;

}  // namespace

bool Foresight::Hold(std::string_view batch) {
  const BatchHeader header = ReadBatchHeader(batches.emplace_back(batch));
  return header.last || header.progress + header.clock_offset >= until || bytes() >= kMostBytes;
}

size_t Foresight::bytes() const {
  size_t sum = 0;
  for (const std::string& batch : batches) sum += batch.size();
  return sum;
}

Batch Foresight::Definitions() const {
  Batch all{ReadBatchHeader(batches[0])};
  absl::flat_hash_set<Id> threads;
  absl::flat_hash_set<Id> objects;
  for (MarkedBatch batch; const std::string& bytes : batches) {
    try {
      DecodeBatch(bytes, batch);
    } catch (const Error&) {
      continue;  // It is booked as malformed when it is sliced.
    }
    for (ThreadInfo& info : batch.markers.threads) {
      if (threads.insert(info.id).second) all.threads.push_back(std::move(info));
    }
    for (ObjectInfo& info : batch.markers.objects) {
      // A trace id is defined with the one request that has it.
      if (info.kind != ObjectKind::kTrace && objects.insert(info.id).second)
        all.objects.push_back(std::move(info));
    }
  }
  return all;
}

}  // namespace stitch::slice
