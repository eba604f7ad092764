// The secret that keys endpoints' ids. Whoever reads results lacks it, and so cannot tell whether
// an id belongs to a path that they have guessed.
#pragma once

#include <filesystem>
#include <string>

#include "base/core/keyed_hash.h"

namespace stitch {

// Empty if the file is missing or damaged.
std::string ReadSecret(const std::filesystem::path& file);

// Only its owner can read the file. A failure is logged, since the secret still serves this run.
void SaveSecret(const std::filesystem::path& file, const std::string& secret);

// The one in `file`, which is made if need be. Programs that start together get the same.
std::string OwnSecret(const std::filesystem::path& file);

}  // namespace stitch
