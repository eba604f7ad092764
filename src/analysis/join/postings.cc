#include "analysis/join/postings.h"

#include <algorithm>

#include "analysis/graph/fields.h"
#include "base/core/error.h"
#include "base/core/hash.h"

namespace stitch {
namespace {

bool NamesRequest(Posting::Step step) { return step >= Posting::kMade; }

void Write(Posting::Step step, const QueueNote& note, const Hop& hop, uint64_t whose,
           WireWriter& out) {
  if (note.mark == 0) return;
  out.Fixed(note.mark);
  out.Fixed<uint8_t>(step | note.bits << 2);
  out.Signed(WrappingSum(note.time, hop.clock_offset) / kMicrosecond);
  NamesRequest(step) ? out.Fixed(whose) : out.Fixed<uint16_t>(whose);
}

Posting Read(WireReader& in) {
  Posting posting{in.Fixed<MessageMark>()};
  const auto head = in.Fixed<uint8_t>();
  posting.step = static_cast<Posting::Step>(head % 4);
  posting.bits = head / 4;
  posting.time = static_cast<Nanos>(static_cast<uint64_t>(in.Signed()) * kMicrosecond);
  posting.request.hash = NamesRequest(posting.step) ? in.Fixed<uint64_t>() : in.Fixed<uint16_t>();
  return posting;
}

}  // namespace

void PostingWriter::Add(const Request& request) {
  const std::span<const Node> nodes = OwnNodes(request);
  for (const Node& node : nodes) {
    if (node.hop.queue_notes.empty() || node.open) [[likely]]
      continue;
    bool proven = true;
    for (const Node* at = &node; at->parent != kNone; at = &nodes[at->parent])
      proven &= at->evidence == Evidence::kProven;
    for (QueueNote note : DecodeQueueNotes(node.hop.queue_notes)) {
      if (!proven) note.bits |= kMessageIsGuessed;
      if (std::ranges::any_of(nodes, [](const Node& one) { return one.hop.trace != TraceId{}; }))
        note.bits |= Posting::kIsInTrace;
      const auto step = note.step == QueueNote::kRun ? Posting::kRan : Posting::kMade;
      Write(step, note, node.hop, request.id.hash, out_);
    }
  }
}

void PostingWriter::AddNotice(const Hop& notice) {
  const uint64_t tier = HashBytes(notice.tier);
  for (const QueueNote& note : DecodeQueueNotes(notice.queue_notes))
    Write(note.step == QueueNote::kPut ? Posting::kPut : Posting::kStart, note, notice, tier, out_);
}

std::string PostingsWithMarks(std::string_view postings, std::span<const MessageMark> marks) {
  std::string kept;
  for (WireReader in(postings); !in.done();) {
    const std::string_view from = in.rest();
    if (std::ranges::binary_search(marks, Read(in).mark))
      kept.append(from.substr(0, from.size() - in.rest().size()));
  }
  return kept;
}

void DecodePostings(std::string_view postings, Window window, std::vector<Posting>& out) {
  for (WireReader in(postings); !in.done();) out.emplace_back(Read(in)).request.window = window;
}

}  // namespace stitch
