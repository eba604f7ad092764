// A damaged log segment gives only true records, and all that stand unharmed in their place.
#include <cstring>
#include <map>

#include "base/core/error.h"
#include "cluster/store/record_format.h"
#include "lab/fuzz/arbitrary.h"

namespace stitch::fuzz {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  constexpr uint64_t kSalt = 5;
  std::map<uint64_t, std::string> records;  // By offset.
  std::string segment;
  for (int64_t index = input.ConsumeIntegralInRange(0, 6); index > 0; --index) {
    const std::string payload = input.ConsumeRandomLengthString(80);
    const uint64_t offset = segment.size();
    segment += records[offset] = RecordHeader({1, index}, payload, kSalt, offset) + payload;
  }
  Damage(input, segment);
  ScanRecords(segment, kSalt, [&](const Record& record) {
    const std::string header = RecordHeader(record.key, record.payload, kSalt, record.offset);
    // The fuzzer watches comparisons, and so can learn a checksum and forge a sound record.
    const bool forged = memmem(data, size, &header[header.size() - 8], 8) != nullptr;
    STITCH_CHECK(forged || records[record.offset] == header + std::string(record.payload));
    records.erase(record.offset);
  });
  for (const auto& [offset, record] : records) {
    STITCH_CHECK(offset > segment.size() || segment.substr(offset, record.size()) != record);
  }
  return 0;
}

}  // namespace stitch::fuzz
