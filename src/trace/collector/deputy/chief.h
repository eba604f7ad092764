// The first deputy, which starts the others. This code runs with the collector's rights.
#pragma once

#include <sys/types.h>

#include <functional>

#include "trace/collector/deputy/deputy.h"

namespace stitch::deputy {

// Where each deputy has its line.
constexpr int kLine = 0;

// In a new process. It keeps `presence` open, and so do those that it starts.
[[noreturn]] void BeChief(int line, int presence, pid_t command);

// Answers one order from kLine. Returns false once that is closed.
bool AnswerNext(const std::function<Letter(const Question&)>& carry_out);

}  // namespace stitch::deputy
