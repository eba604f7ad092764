#include <map>

#include "base/core/error.h"
#include "cluster/control/gaps.h"
#include "cluster/control/life.h"
#include "cluster/ingest/checkpoint.h"
#include "cluster/ingest/raw.h"
#include "tools/audit/raw_stream.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr uint64_t kMaxBytes = uint64_t{2} << 30;

struct Found {
  std::optional<pb::Tenure> tenure;
  std::vector<WindowRange> gaps;  // As the nodes' rosters have them now.
  Bytes checkpoint;
  pb::CheckpointHead head;
  std::map<uint64_t, Bytes> batches;

  const pb::Mark& start() const { return checkpoint.empty() ? tenure->start() : head.mark(); }
  uint64_t first_sequence() const { return start().next_sequence(); }
};

// Of what the nodes say of one tenure's end, the least is the most exact.
auto EndBound(const pb::Tenure& tenure) {
  return std::tuple(tenure.ending() == pb::NOT_ENDED || AwaitsDisk(tenure),
                    tenure.end().next_sequence(), tenure.end().progress());
}

class LogReader {
 public:
  explicit LogReader(ClusterClient& client) : client_(client), nodes_(client.LiveNodes()) {}

  // Finds the latest place before `from` at which each tenure's slicer can start.
  void ReadStarts(Nanos from) {
    pb::RawRequest request;
    request.set_until(from);
    Scan(request, [&](Found& found, const Bytes& bytes) {
      const pb::CheckpointHead head = DecodeCheckpoint(bytes.view()).head;
      // The windows that a slicer's end emits are not in its last checkpoint.
      if (head.finished() && head.next_window() > WindowOf(from)) return;
      if (RankOf(head) <= RankOf(found.head)) return;
      found.head = head;
      found.checkpoint = Bytes(std::string(bytes.view()));
    });
    std::erase_if(found_, [](const auto& entry) {
      const Found& found = entry.second;
      return found.head.finished() || (!found.tenure && found.checkpoint.empty());
    });
  }

  void ReadBatches(const RawQuery& query) {
    pb::RawRequest request;
    request.set_until(query.until);
    for (const auto& [owner, found] : found_)
      (*request.mutable_from())[owner] = found.first_sequence();
    request.set_host(query.host.value_or(""));
    uint64_t size = 0;
    if (found_.empty()) return;
    Scan(request, [&](Found& found, const Bytes& bytes) {
      Bytes& kept = found.batches[ReadBatchHeader(bytes.view()).sequence];
      if (!kept.empty()) return;
      kept = Bytes(std::string(bytes.view()));
      size += kept.size();
      if (size > kMaxBytes) {
        throw UsageError("that is over {} GiB of batches: give a --host or a shorter --range",
                         kMaxBytes >> 30);
      }
    });
  }

  void ReadBehindPauses(const RawQuery& query) {
    std::map<std::string, Nanos> wanted;
    for (const auto& [owner, found] : found_) {
      if (found.tenure && !found.batches.empty() &&
          StartOf(found.tenure->held_until()) > query.until) {
        Nanos& latest = wanted[found.tenure->host()];
        latest = std::max(latest, StartOf(found.tenure->held_until()));
      }
      for (const auto& [sequence, batch] : found.batches) {
        const BatchHeader header = ReadBatchHeader(batch.view());
        const Nanos until = header.progress + header.clock_offset + query.after_pause;
        if (!SpansAPause(header) || until <= query.until) continue;
        Nanos& latest = wanted[std::string(header.host)];
        latest = std::max(latest, until);
      }
    }
    for (const auto& [host, until] : wanted) ReadBatches({query.from, until, host});
  }

  const std::map<uint64_t, Found>& found() const { return found_; }
  // All that any node has told of, also those with nothing left to slice.
  const std::vector<pb::Tenure>& tenures() const { return tenures_; }

 private:
  void Scan(pb::RawRequest request, const std::function<void(Found&, const Bytes&)>& visit) {
    for (const std::string& node : nodes_) {
      do {
        const Message message = client_.Call(node, kRawMethod, Pack(request));
        const auto reply = Unpack<pb::RawReply>(message);
        if (!reply || !reply->ok() || std::ssize(message.parts) != reply->owners_size()) {
          throw Error("{} could not read its log", node);
        }
        for (const pb::Tenure& tenure : reply->tenures()) {
          tenures_.push_back(tenure);
          // The last reply has the roster. The notes in the log may be out of date.
          for (int i = 0; reply->segment().empty() && i < tenure.gaps_size(); ++i)
            found_[RecordOwner(tenure)].gaps.push_back(
                {tenure.gaps(i).begin(), tenure.gaps(i).end()});
          std::optional<pb::Tenure>& known = found_[RecordOwner(tenure)].tenure;
          const bool tells_gaps =
              known && known->ending() == pb::NOT_ENDED && !tenure.gaps().empty();
          if (!known || tells_gaps || EndBound(tenure) < EndBound(*known)) known = tenure;
        }
        for (int i = 0; i < reply->owners_size(); ++i)
          visit(found_[reply->owners(i)], message.parts[i]);
        request.set_after(reply->segment());
      } while (!request.after().empty());
    }
  }

  ClusterClient& client_;
  std::vector<std::string> nodes_;
  std::map<uint64_t, Found> found_;  // By record owner.
  std::vector<pb::Tenure> tenures_;
};

// A stream with batches in the range must have all since the place at which its slicer starts.
void RequireStart(const Found& found, Nanos from) {
  if (found.batches.empty() || found.batches.contains(found.first_sequence())) return;
  const BatchHeader last = ReadBatchHeader(found.batches.rbegin()->second.view());
  if (last.progress + last.clock_offset <= from) return;
  throw Error("the raw batches of host {:?} for that range have expired; see --keep-events",
              last.host);
}

// The time that the batches before `end` reach, unless the stream closes there.
std::optional<Nanos> StopOf(const Found& found, uint64_t end) {
  if (end == found.first_sequence()) {
    if (found.start().last()) return std::nullopt;
    return found.checkpoint.empty() ? StartOf(found.tenure->first_window())
                                    : found.start().progress();
  }
  const BatchHeader header = ReadBatchHeader(found.batches.at(end - 1).view());
  return header.last ? std::nullopt : std::optional(header.progress + header.clock_offset);
}

// What it lost lies between its first window and that of its stream's next tenure.
bool LostCopiesWithin(const RawQuery& query, const pb::Tenure& lost,
                      const std::vector<pb::Tenure>& all) {
  const auto goes_on_earlier = [&](const pb::Tenure& next) {
    return next.stream() == lost.stream() && next.id() > lost.id() &&
           StartOf(next.first_window()) < query.from;
  };
  const bool ends_earlier = lost.destroyed_events() > 0 && lost.end().progress() < query.from;
  return lost.ending() == pb::COPIES_LOST && query.host.value_or(lost.host()) == lost.host() &&
         StartOf(lost.first_window()) < query.until && !ends_earlier &&
         std::ranges::none_of(all, goes_on_earlier);
}

RawStream StreamOf(const Found& found, Nanos from) {
  RawStream stream;
  stream.slicer = found.checkpoint.empty()
                      ? NewSlicer(*found.tenure)
                      : UnpackSlicer(DecodeCheckpoint(found.checkpoint.view()).slicer);
  const bool ended = found.tenure && found.tenure->ending() != pb::NOT_ENDED;
  uint64_t end = found.first_sequence();
  while (found.batches.contains(end) && !(ended && end == found.tenure->end().next_sequence()))
    ++end;
  stream.truncated = ended && end == found.tenure->end().next_sequence();
  stream.gaps = found.gaps;
  stream.given_up = found.tenure && IsGivenUp(*found.tenure);
  const bool over = ended && found.tenure->end().progress() <= from;
  if (!stream.truncated && !over) stream.stops_at = StopOf(found, end);
  // No window before its first, or in a gap, waited for a tenure, however old its batches are.
  if (stream.stops_at && found.tenure) {
    const Window first = std::max(WindowOf(*stream.stops_at), found.tenure->first_window());
    stream.stops_at = std::max(*stream.stops_at, StartOf(SkipGaps(*found.tenure, first, {})));
  }
  stream.next = [&found, end, at = found.first_sequence()]() mutable {
    return at == end ? std::nullopt : std::optional(found.batches.at(at++));
  };
  return stream;
}

}  // namespace

RawSource ClusterSource(ClusterClient& client) {
  return [&client](const RawQuery& query, const auto& visit) {
    LogReader reader(client);
    reader.ReadStarts(query.from);
    reader.ReadBatches(query);
    reader.ReadBehindPauses(query);
    for (const auto& [owner, found] : reader.found()) {
      RequireStart(found, query.from);
      const bool named = found.tenure && found.tenure->host() == query.host;
      if (!query.host || named || !found.batches.empty()) visit(StreamOf(found, query.from));
    }
    for (const pb::Tenure& tenure : reader.tenures()) {
      if (!LostCopiesWithin(query, tenure, reader.tenures())) continue;
      visit({.next = [] { return std::optional<Bytes>(); }, .lost_copies = true});
    }
  };
}

}  // namespace stitch
