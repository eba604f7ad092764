// Turns requests into spans and sends them, many batches at once.
#pragma once

#include <deque>
#include <future>
#include <random>

#include "query/export/otlp_exporter.h"

namespace stitch {

// Thrown when the Pause says to stop.
struct Stopped {};

class Delivery {
 public:
  Delivery(const Receiver& receiver, const ExportOptions& options, const Pause& pause,
           ExportCounts& counts);

  // Takes a line of the question "requests". It and the next wait while the receiver is behind, and
  // throw Error if that outlasts the patience.
  void Add(std::string_view line);
  // Returns once all that was added is taken or refused for good.
  void Finish();
  // Sends no more of what was added.
  void Abandon();

 private:
  struct Body {
    std::string bytes;
    size_t spans = 0;
    size_t unsampled = 0;
  };

  struct Flight {
    Body body;
    std::unique_ptr<Poster> poster;
    Nanos answered = 0;
    std::future<PostReply> reply;  // Last, since its thread uses the others.
  };

  void EncodeLot();
  void SendOldestLot();
  void SettleOldestFlight();
  PostReply Retry(Flight& flight, PostReply reply);
  void HangUp();
  void Count(const PostReply& reply, uint64_t spans);

  const Receiver& receiver_;
  const ExportOptions& options_;
  const Pause& pause_;
  ExportCounts& counts_;
  std::minstd_rand random_{std::random_device()()};

  std::vector<std::string> lot_;
  size_t lot_bytes_ = 0;
  std::deque<std::future<std::vector<Body>>> encoding_;
  std::deque<Flight> flights_;
  bool keeps_connections_ = false;
  std::vector<std::unique_ptr<Poster>> idle_;  // The last is used first, so light traffic has one.
};

}  // namespace stitch
