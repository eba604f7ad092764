// What each URL answers, and who may ask. No sockets.
#pragma once

#include <atomic>
#include <functional>
#include <optional>
#include <string>

#include "query/answers/answer_room.h"
#include "query/http/askers.h"

namespace stitch {

class Counters;

struct HttpReply {
  int status = 200;
  std::string type = "application/json";
  std::string body;
  std::string note;
  // If set, gives the next part of the body, with a `more` of its own. Throws Error.
  std::function<HttpReply()> more;
  AnswerRoom::Reservation room;
  std::string allow;  // With 405.
};

HttpReply ErrorReply(int status, std::string_view message);

class Routes {
 public:
  // Throws UsageError for unsafe options.
  Routes(const HttpOptions& options, Answerer& answerer, std::function<bool()> ready);

  // Refusals, liveness and the page's files, which never wait. Else the request is for Answer.
  // For one thread.
  std::optional<HttpReply> AnswerAtOnce(const HttpRequest& request);
  // Blocks, and does not throw.
  HttpReply Answer(const HttpRequest& request) const;

  const Askers& askers() const { return askers_; }

 private:
  HttpReply Retire(const HttpRequest& request) const;
  HttpReply ListOverdue(const HttpRequest& request) const;
  bool AwaitsRepair() const;
  HttpReply AnswerApi(std::string_view path, Question question) const;
  // `missing` is what its earlier pages lacked.
  HttpReply List(Question question, std::string missing = "") const;

  Answerer& answerer_;
  std::shared_ptr<Counters> counters_;
  std::function<bool()> ready_;
  std::function<bool()> alive_;
  Nanos repair_deadline_;
  // Stays true, so that a later repair does not take every stitcher out of service at once.
  mutable std::atomic<bool> repaired_ = false;
  decltype(HttpOptions::retire) retire_;
  decltype(HttpOptions::overdue) overdue_;
  Askers askers_;
  bool check_host_;
};

}  // namespace stitch
