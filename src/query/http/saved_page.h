#pragma once

#include <string>

#include "query/answers/question.h"

namespace stitch {

// One HTML file with the verdict for `why`, its charts and some of its requests. It has the page's
// own code and every answer that this asks for, and loads nothing.
Page SavedPage(Answerer& answerer, Question why);

}  // namespace stitch
