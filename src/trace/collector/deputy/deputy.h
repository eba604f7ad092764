// The collector parses traced programs' messages, files and memory, so it has no rights: see
// confinement.h. Its deputies keep them. They are small processes that take the orders of letters.h
// and parse nothing. The chief starts the others: clerks, which open files, and a keeper for each
// probed file. See journal/collector/no-rights.md.
#pragma once

#include <sys/types.h>

#include "base/core/time.h"
#include "trace/collector/deputy/letters.h"

namespace stitch::deputy {

// Starts the chief. Call it once, before any thread is started. `command` is our child, or 0.
// Without it, this process is its own clerk and has no keepers.
void Appoint(pid_t command);

// Ends them all, and waits for a while, since probes take long to remove. They also end when we do.
void Dismiss();

// From now on, Ask and AskOwnClerk wait for no answer, and fail as if their deputy had ended.
void StopWaiting();

// 0 if there is none.
pid_t ChiefPid();

struct ChiefKilled : Error {
  using Error::Error;
};
// Throws that if it has been.
void CheckChief();

// Whether the deputies have it.
bool Has(int capability);

struct Question {
  Order order{};
  int64_t number = 0;
  std::string_view text;
  std::span<const int> files;
};

// All of these report a failure in the answer's `error`.
// ETIMEDOUT means that the chief is stopped or stalled. It still sends a signal when it goes on.
Letter AskChief(const Question& question);
// ETIMEDOUT means that a file server does not answer, and others' files can still be had.
Letter AskClerk(const Question& question);
// For an order that takes long or leaves something behind. The clerk ends after it.
Letter AskOwnClerk(const Question& question);
// Likewise with no limit on its time.
Letter Ask(const Descriptor& line, const Question& question);

// The line to a new clerk or keeper, which ends when that is closed. Nothing if there is no room
// for another process at present.
std::optional<Descriptor> Hire(Order order);

// Passes on an answer, or throws "cannot `action`: reason".
Letter Granted(Letter answer, std::string_view action);

// Has this process's command line run again with the rights that it began with, until that ends or
// we are told to stop. Returns its exit code. A successor only returns one that asks for the next.
int RunAgain();

}  // namespace stitch::deputy
