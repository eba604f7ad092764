// Links jobs to the requests that made them, as a question is answered: docs/design/queues.md.
#pragma once

#include <map>
#include <string>

#include "query/answers/results.h"

namespace stitch {

// Adds the fields of those links to lines of requests, and looks them all up together.
class JobLinks {
 public:
  // With `for_spans`, each line lists its jobs, and a link has the trace id of where it leads.
  explicit JobLinks(bool for_spans = false) : for_spans_(for_spans) {}

  // For each request that gets a line.
  void Note(const Request& request);
  // The same, and its line also lists the jobs that it has made.
  void NoteWithJobs(const Request& request);

  void AddTo(Results& results, std::string& lines) const;

  // A message that a request has put or run.
  struct Message {
    uint64_t queue = 0;
    std::string name;
    MessageMark mark = 0;
    uint8_t bits = 0;
    Nanos time = 0;  // Of the put or the start, in cluster time.
    Nanos held = 0;
  };

 private:
  void NotePuts(const Request& request);

  bool for_spans_;
  std::map<RequestId, Message> jobs_;
  std::map<RequestId, std::vector<Message>> puts_;
};

}  // namespace stitch
