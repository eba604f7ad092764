// Looks for words in a process's code, which no request has written.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <stop_token>
#include <string>

namespace stitch {

// Shorter ones are found in any large file by chance.
inline constexpr size_t kShortestSoughtWord = 4;
// Ends a word of which only the beginning is known.
inline constexpr char kGoesOn = '*';

// Whether one word can end and another begin there, as in "flush-queue", "flushQueue" and
// "DNSQueue".
bool IsEdgeOfWord(std::string_view text, size_t at);

// In lower case. One with a slash is a part of a route, such as "/refund", or "users/login" with
// the part before it.
using Words = absl::flat_hash_set<std::string>;

// The longest part of a route that can be found.
inline constexpr size_t kLongestSoughtPart = 32;

// Whether to read the script that a command line names, or only to take its file's name.
enum class Script : uint8_t { kByName, kWhole };

// The same for processes that run the same code, however they were started. 0 if it has ended.
uint64_t CodeIdOf(uint32_t pid);

// Those of `words` that are in its program, its libraries, its script or a JVM's classes. It reads
// whole files, and none that holds settings or data.
Words FindInCode(uint32_t pid, const Words& words, Script script = Script::kByName,
                 const std::stop_token& stop = {});

}  // namespace stitch
