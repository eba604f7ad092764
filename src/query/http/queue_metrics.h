#pragma once

#include "query/answers/question.h"
#include "query/http/exposition.h"

namespace stitch {

// Of the last minute. It writes nothing if there is no queue.
void WriteQueues(Answerer& answerer, Exposition& out);

}  // namespace stitch
