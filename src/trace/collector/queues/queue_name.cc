#include "trace/collector/queues/queue_name.h"

#include <array>

namespace stitch::queues {
namespace {

// Libraries choose these, and so they say nothing of the application.
constexpr std::array<std::string_view, 3> kPrefixes = {"celery", "rq:queue:", "resque:queue:"};
constexpr std::string_view kSeparators = ":/";

}  // namespace

QueueName::QueueName(std::string_view queue, framing::Routes& routes,
                     const framing::Routes::InCode& in_code) {
  for (const std::string_view prefix : kPrefixes) {
    if (prefix.ends_with(':') ? queue.starts_with(prefix) : queue == prefix) pattern = prefix;
  }
  queue.remove_prefix(pattern.size());
  if (queue.empty() && !pattern.empty()) return;
  std::string path = "/", separators;
  for (const char letter : queue) {
    const bool separates = kSeparators.find(letter) != kSeparators.npos;
    if (separates) separators += letter;
    // These would end a path.
    path += separates ? '/' : letter == '?' || letter == '#' || letter == ';' ? '*' : letter;
  }
  const std::string_view name = routes.Name("GET", path, false, in_code);
  const std::string_view masked = routes.pattern();
  may_leave = name == masked;
  common = routes.is_common();
  for (size_t next = 0; const char letter : masked.substr(masked.find('/') + 1))
    pattern += letter == '/' && next < separators.size() ? separators[next++] : letter;
  if (pattern.empty()) pattern = "*";
}

}  // namespace stitch::queues
