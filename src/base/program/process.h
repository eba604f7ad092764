// This process, as a long-running command needs it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/core/time.h"

namespace stitch {

// From here on SIGINT and SIGTERM only end WaitForStop. The same signal again ends the process.
void CatchStopSignals();

// Ends WaitForStop as a signal would. Safe from any thread.
void RequestStop();

// Returns true if a stop has been requested, now or earlier, and false after `timeout`.
bool WaitForStop(Nanos timeout);

// The usual limit of 1,024 is too few for a connection or a file per host.
void RaiseOpenFileLimit();

std::filesystem::path OwnProgram();
std::vector<std::string> OwnArguments();

// Leaves nothing to the next program in this process that would harm it. A signal handler may call
// it.
bool PrepareToExecute();

// Differs between any two builds of the program, and is never 0.
uint64_t BuildId();

// Runs this program anew in this process, with the same arguments and any further `flag`.
// Returns only if that fails.
void StartAgain(const std::string& flag = "");

}  // namespace stitch
