// Every question is a name and string parameters, and its answer is JSON. The command line, the
// cluster protocol and HTTP all carry this one form. docs/api.md lists the questions.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/core/error.h"
#include "base/core/log.h"
#include "query/answers/answer_room.h"

namespace stitch {

struct Question {
  std::string name;
  std::map<std::string, std::string> parameters;
};

struct Page {
  std::string lines;    // One JSON object a line.
  std::string next;     // If not empty, more follows: ask again with this as the parameter `after`.
  std::string note;     // What the user should know about a list, such as that a part has expired.
  std::string missing;  // What this page lacks, of the list that the first one began.
  AnswerRoom::Reservation room;  // Keep it for as long as the lines, or what is made of them.
  uint64_t cluster = 0;          // The one that answered across the network, if it knows its id.
};

// A sentence of a page's note.
inline constexpr std::string_view kLostInARestore =
    "The cluster was started from a copy of its data, which may lack some of this time.";

// What was asked for does not exist, or no longer does. Asking elsewhere will not help.
class NotFound : public Error {
 public:
  using Error::Error;
};

// Answering it crashed, or took too long. Any other stitcher would fare the same, so none is asked.
class FatalQuestion : public Error {
 public:
  using Error::Error;
};

// A list was read to its end, and a part of it went while that was done.
class Incomplete : public NotFound {
 public:
  explicit Incomplete(std::string_view missing) : NotFound("the list is not whole: {}", missing) {}
};

class Answerer {
 public:
  virtual ~Answerer() = default;

  // Blocks. Throws UsageError, NotFound, FatalQuestion, or Error if there is no answer at present.
  virtual Page Ask(const Question& question) = 0;
};

// Calls `visit` with each line of each page, and `note` with the list's note. May throw Incomplete.
void ForEachLine(Answerer& answerer, Question question,
                 const std::function<void(std::string_view line)>& visit,
                 const std::function<void(std::string_view note)>& note = LogLine);

}  // namespace stitch
