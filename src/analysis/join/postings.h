// A piece lists what happened to each message in its window. A question finds a job's producer
// there, so no stitcher keeps a backlog in memory, and no link alters a stored result.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/graph/queue_notes.h"
#include "analysis/graph/request.h"

namespace stitch {

struct Posting {
  // The numbers are stored.
  enum Step : uint8_t {
    kPut,    // By any process, in the window in which that was seen.
    kStart,  // A job began, or the message was taken with none.
    kMade,   // The request that put it, in the window which holds that request.
    kRan,    // The job, likewise.
  };

  // In `bits` of the last two: its request has a trace id of the application's.
  static constexpr uint8_t kIsInTrace = 32;

  auto operator<=>(const Posting&) const = default;

  MessageMark mark = 0;
  Nanos time = 0;  // Of the put or the start, in cluster time.
  Step step = kPut;
  uint8_t bits = 0;  // As in QueueNote.
  // Of kMade and kRan. Of the others it has the window, and a hash of the tier's name.
  RequestId request;
};

class PostingWriter {
 public:
  void Add(const Request& request);
  void AddNotice(const Hop& notice);
  // Empty if there were none.
  std::string Finish() { return out_.Take(); }

 private:
  WireWriter out_;
};

// These take a piece's postings, and throw Error. `marks` are in order.
std::string PostingsWithMarks(std::string_view postings, std::span<const MessageMark> marks);
void DecodePostings(std::string_view postings, Window window, std::vector<Posting>& out);

}  // namespace stitch
