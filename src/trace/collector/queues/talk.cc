#include "trace/collector/queues/talk.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/core/hash.h"

namespace stitch::queues {
namespace {

constexpr size_t kMostIds = 16;
constexpr size_t kShortestId = 20;
constexpr size_t kUuidLetters = 36;

bool IsOfId(char letter) { return absl::ascii_isxdigit(letter) || letter == '-'; }

// A serialiser's next byte may happen to be a digit, and a UUID's dashes show where it ends.
std::string_view Trimmed(std::string_view word) {
  const size_t dash = word.find('-');
  const bool uuid = dash != word.npos && dash >= 8 && word.size() >= dash - 8 + kUuidLetters;
  return uuid ? word.substr(dash - 8, kUuidLetters) : word;
}

}  // namespace

Message Message::OfBytes(std::string_view place, std::string_view start, uint64_t size) {
  const size_t needed = std::min<uint64_t>(size, kDigestBytes);
  if (start.size() < needed) return {};
  return {HashBytes(start.substr(0, needed), HashBytes(place, size)) | 1};
}

Message Message::OfId(std::string_view place, std::string_view id) {
  return {HashBytes(id, HashBytes(place)) | 1, kMarkIsOfId};
}

void Message::NoteContent(std::string_view bytes) { AddIdsIn(bytes, ids); }

void AddIdsIn(std::string_view bytes, std::vector<uint64_t>& ids) {
  for (const char* at = bytes.begin(); at != bytes.end() && ids.size() < kMostIds;) {
    const char* const begin = std::find_if(at, bytes.end(), IsOfId);
    at = std::find_if_not(begin, bytes.end(), IsOfId);
    const std::string_view word(begin, at);
    // Base64 has long runs of one letter.
    if (word.size() >= kShortestId && std::ranges::any_of(word, absl::ascii_isdigit))
      ids.push_back(HashBytes(Trimmed(word)));
  }
}

}  // namespace stitch::queues
