// Files for other tools, made from the answers to questions. See docs/exports.md.
#pragma once

#include <string>

#include "query/answers/question.h"

namespace stitch {

// One request in the Trace Event format, which Perfetto opens. Takes the parameters of "show".
// It can be far larger than that answer, so each call gives the next part, and then empty ones.
using Parts = std::function<std::string()>;
Parts PerfettoTrace(Answerer& answerer, Question question);

// Lines of "frame;frame nanoseconds", for flame graphs. Takes the parameters of "blame".
Page FoldedStacks(Answerer& answerer, Question question);

}  // namespace stitch
