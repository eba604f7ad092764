// The other end of an IsolatedAnswerer: the main function of its process.
#pragma once

#include <functional>

#include "base/runtime/runtime.h"
#include "query/answers/question.h"

namespace stitch {

// The stitcher, as that process sees it. Any thread may call the functions.
struct Parent {
  Loop& loop;
  Network& network;            // It can only call.
  std::function<Nanos()> now;  // By the cluster's clock.
  std::function<std::string()> secret;
};

struct Answerers {
  Answerer& of_users;
  Answerer& in_background;
};

// `make` is called once. What it makes must never be destroyed. While `is_slowed` holds, which is
// asked in a signal handler, questions may pass their limit of CPU. The process ends with its
// parent.
[[noreturn]] void AnswerForParent(const std::function<Answerers(const Parent&)>& make,
                                  bool (*is_slowed)());

}  // namespace stitch
