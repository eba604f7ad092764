// Knows the stitchers, and asks them who owns which stream.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/runtime/runtime.h"
#include "trace/protocol/ingest.pb.h"

namespace stitch {

// Between half of `delay` and all of it, so that collectors do not act in step.
Nanos Jitter(Loop& loop, Nanos delay);

class Directory {
 public:
  struct Question {
    // Called just before each attempt, so that it is never stale. False withdraws the question.
    std::function<bool(pb::OpenRequest::Stream&)> describe;
    std::function<void(const pb::OpenReply::Stream&)> answered;
    bool refuse_sealed = false;
  };
  struct Listener {
    std::function<void(const std::string& address)> silent;
    std::function<void(const pb::OpenReply&)> refused;
    std::function<void(pb::OpenRequest&)> introduce;  // Adds what it knows of the collector.
  };

  Directory(Loop& loop, Network& network, std::vector<std::string> seeds, Listener listener);

  // Puts a stream on the roster if need be, and tries until it knows the owner. Questions from one
  // turn of the loop go in one call. A stream's new question replaces its old one.
  void Ask(uint64_t stream, Question question);
  // Questions wait until each Hold has had its Release, and then go in one call.
  void Hold() { ++holds_; }
  void Release();

  // Stitchers at random, those that were shunned lately last.
  std::vector<std::string> Pick(size_t count) { return Shuffled(count, loop_.Random()); }
  // The same ones each time, while they answer. Routine calls then need no new connections.
  std::vector<std::string> Usual(size_t count) { return Shuffled(count, usual_); }
  // Adds a stitcher, until the next list of them comes.
  void Remember(const std::string& address);
  // The first call goes to a stitcher that has just answered, and so meets no timeout.
  void BeginWith(const std::string& address) { first_choice_ = address; }
  void Shun(const std::string& address);
  // Shuns a stitcher that failed to answer a call, and tells the listener.
  void NoteSilence(const std::string& address);

  bool ever_answered() const { return ever_answered_; }

 private:
  std::vector<std::string> Shuffled(size_t count, uint64_t shuffle);
  void Schedule(Nanos delay);
  void Call();
  void Send(const pb::OpenRequest& request);
  void RefreshAfter(Nanos delay);
  void Learn(const pb::OpenReply& reply);
  bool Take(const pb::OpenRequest& request, const pb::OpenReply& reply);

  Loop& loop_;
  Network& network_;
  const std::vector<std::string> seeds_;
  const Listener listener_;
  const uint64_t usual_ = loop_.Random();
  std::vector<std::string> nodes_;  // The seeds, and those that they told of.
  std::map<std::string, Nanos> shunned_until_;
  std::string first_choice_;
  std::map<uint64_t, Question> questions_;
  int holds_ = 0;
  bool singly_ = false;  // A call was refused as a whole, perhaps for only one of its streams.
  uint64_t turn_ = 0;
  uint64_t calls_ = 0;
  uint64_t awaited_ = 0;   // The latest call, until the next is due.
  uint64_t outdated_ = 0;  // Replies to the calls up to this one are ignored.
  bool busy_ = false;
  bool ever_answered_ = false;
  Nanos backoff_;
};

}  // namespace stitch
