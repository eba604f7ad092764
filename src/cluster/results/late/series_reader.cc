#include "cluster/results/late/series_reader.h"

#include "base/core/error.h"
#include "cluster/control/view.h"

namespace stitch::results {
namespace {

constexpr Nanos kTimeout = 10 * kSecond;

}  // namespace

void SeriesReader::Add(std::span<const EraSpan> spans, Category category, Field field) {
  for (const EraSpan& span : spans) {
    for (uint32_t partition = 0; partition < span.partitions; ++partition)
      sources_.push_back({span.Of(partition, category), span.windows, field});
  }
}

Window SeriesReader::read_before() const {
  Window first = kEndOfTime;
  for (const Source& source : sources_) {
    if (!Empty(source.unread)) first = std::min(first, source.unread.begin);
  }
  return first;
}

void SeriesReader::ReadSome(Window until, uint64_t bytes, Finished done) {
  Addressed<wire::ReadRequest> requests;
  std::vector<Source*> asked;
  for (Source& source : sources_) {
    const WindowRange wanted = Overlap(source.unread, {0, until});
    if (Empty(wanted)) continue;
    const Inventory::Source holder = inventory_->Find(source.series, wanted, turn_);
    if (holder.node == nullptr) {
      source.unread.begin = inventory_->NextHeld(source.series, wanted);
      missing_before_ = std::max(missing_before_, source.unread.begin);
      continue;
    }
    wire::ReadRequest request;
    *request.mutable_series() = ToWire(source.series);
    *request.mutable_windows() = ToWire(WindowRange{wanted.begin, holder.reach});
    request.set_fields(Bit(source.field));
    requests.push_back({holder.node->address, {request}});
    asked.push_back(&source);
  }
  for (auto& [address, request] : requests)
    request.head.set_enough_bytes(bytes / requests.size() + 1);
  const auto take = [self = shared_from_this(), asked,
                     done](const Replies<wire::ReadReply>& replies) {
    if (!replies.error.empty()) return done(replies.error);
    try {
      for (size_t i = 0; i < asked.size(); ++i) {
        Block block = DecodeBlock(replies.each[i].parts);
        asked[i]->unread.begin = block.windows.end;
        std::ranges::move(block.entries, std::back_inserter(asked[i]->entries));
      }
    } catch (const Error& error) {
      return done(error.what());
    }
    done("");
  };
  CallAll(network_, Ranked(kRead, Rank::kBacklog), std::move(requests), kTimeout, take);
}

void SeriesReader::ReadAll(Window until, Finished done) {
  if (read_before() >= until) return done("");
  ReadSome(until, UINT32_MAX, [self = shared_from_this(), until, done](const std::string& error) {
    error.empty() ? self->ReadAll(until, done) : done(error);
  });
}

}  // namespace stitch::results
