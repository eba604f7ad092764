#include "trace/collector/framing/routes.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "trace/collector/code_search.h"
#include "trace/collector/framing/route_words.h"

namespace stitch::framing {
namespace {

constexpr int kDeepest = 8;
constexpr size_t kLongestName = 200;
constexpr size_t kLongestGrpcWord = 80;
constexpr uint64_t kSteadyRequests = 16;

constexpr std::array<std::string_view, 9> kMethods = {
    "GET", "POST", "PUT", "DELETE", "HEAD", "PATCH", "OPTIONS", "CONNECT", "TRACE"};

// Digits are allowed as in "v2" and "oauth2". Words of a protobuf package may each have them.
bool IsWord(std::string_view part, bool grpc) {
  if (part.empty() || part.size() > (grpc ? kLongestGrpcWord : kLongestSoughtPart) ||
      absl::ascii_isdigit(part[0]))
    return false;
  int digits = 0;
  char previous = 0;
  for (const char letter : part) {
    if (absl::ascii_isdigit(letter)) {
      // After a mark, or a whole word, a number names one of many: "user-7", "item12".
      if (!absl::ascii_isalnum(previous) || ++digits > (grpc ? 4 : 2)) return false;
      if (!grpc && absl::ascii_isdigit(previous)) return false;
    } else if (!absl::ascii_isalpha(letter) && letter != '.' && letter != '_' && letter != '-') {
      return false;
    }
    previous = letter;
  }
  return true;
}

bool IsPlural(std::string_view word) {
  return word == "people" ||
         (word.size() > 3 && word.ends_with('s') && !word.ends_with("ss") && !word.ends_with("us"));
}

// Without the scheme, the host and the query.
std::string_view PathOf(std::string_view target) {
  target = target.substr(0, target.find('?'));
  target = target.substr(0, target.find('#'));
  if (target.starts_with('/')) return target;
  const size_t host = target.find("://");
  if (host == target.npos) return "/*";
  const size_t path = target.find('/', host + 3);
  return path == target.npos ? "/" : target.substr(path);
}

// It has the form of one, and no part that looks like data.
bool IsGrpcMethod(std::string_view path) {
  const size_t slash = path.find('/', 1);
  if (slash == path.npos) return false;
  const std::string_view service = path.substr(1, slash - 1);
  return IsWord(service, true) && IsWord(path.substr(slash + 1), true) &&
         (absl::ascii_isupper(service[0]) || service.find('.') != service.npos);
}

bool IsInCode(const Routes::InCode& in_code, std::string_view before, std::string_view word) {
  return in_code && in_code(absl::AsciiStrToLower(fmt::format("{}/{}", before, word)));
}

}  // namespace

bool NamesPackagedService(std::string_view target) {
  const std::string_view service = target.substr(0, target.find('/', 1));
  const size_t dot = service.rfind('.');
  return dot != service.npos && dot + 1 < service.size() && absl::ascii_isupper(service[dot + 1]);
}

std::string_view Routes::Name(std::string_view method, std::string_view target, bool is_grpc,
                              const InCode& in_code) {
  std::string_view path = PathOf(target);
  Part part{.grpc = is_grpc && method == "POST" && IsGrpcMethod(path)};
  name_.size = pattern_.size = outline_.size = 0;
  const auto append = [&](std::string_view text) {
    static_assert(kLongestName + kLongestGrpcWord + 4 <= sizeof(name_.letters));
    pattern_.Add(text);
    outline_.Add(text);
    name_.Add(text);
    return name_.view();
  };
  if (!part.grpc) {
    append(std::ranges::find(kMethods, method) != kMethods.end() ? method : "OTHER");
    append(" ");
  }
  if (path == "/") return append("/");
  const bool has_parameters = path.find(';') != path.npos;
  Place* place = &root_;
  for (int depth = 0; path.size() > 1; ++depth) {
    if (depth == kDeepest || pattern_.size > kLongestName) return append("/**");
    part.word = path.substr(1, path.find('/', 1) - 1);
    path.remove_prefix(1 + part.word.size());
    if (has_parameters) part.word = part.word.substr(0, part.word.find(';'));
    part.last = path.size() <= 1;
    ++place->requests;
    append("/");
    if (Place* const next =
            IsWord(part.word, part.grpc) ? Follow(*place, part, in_code) : nullptr) {
      const Leave leave = LeaveOf(*place, *next, part, in_code);
      outline_.Add(leave == Leave::kOfAllHosts ? part.word : "*");
      pattern_.Add(part.word);
      name_.Add(leave == Leave::kNone ? "*" : part.word);
      part.before = part.word;
      place = next;
    } else {
      append("*");
      if (!place->variable) place->variable = std::make_unique<Place>();
      part.before = {};
      place = place->variable.get();
    }
  }
  ++place->requests;
  return name_.view();
}

// A scanner's guesses also fill a place, but are a small part of its requests.
bool Routes::IsCrowded(const Place& place) { return place.turned_away * 10 >= place.requests; }

bool Routes::IsSteady(const Place& place, const Place& next) {
  return next.requests >= kSteadyRequests &&
         next.requests * 2 * kMostWordsInOnePlace >= place.requests;
}

// Routes are few and come again and again, while data keeps bringing new words. A large interface
// has many words, but outside collections they are mostly the list's.
bool Routes::HasFewValues(const Place& place) {
  if (place.words.size() <= kFewWords) return true;
  if (place.of_items || place.of_people || IsCrowded(place)) return false;
  return place.unlisted <= kFewWords || place.with_listed * 2 > place.requests;
}

bool Routes::BehavesAsRoute(const Place& place, const Place& next) {
  const bool few = place.words.size() <= kFewWords;
  const bool repeated = next.requests >= kRequestsToShow;
  if (place.of_people && !next.listed) return false;
  if (few && !place.of_people) return true;
  if (place.of_items || place.of_people)
    return repeated && (few || next.requests * kFewWords >= place.requests);
  if (next.listed && (HasFewValues(place) || IsSteady(place, next))) return true;
  return repeated && place.new_words * 10 < place.requests;
}

Routes::Place* Routes::Find(Place& place, const Part& part, const InCode& in_code) {
  const auto found = place.words.find(absl::string_view(part.word.data(), part.word.size()));
  if (found != place.words.end()) return found->second.get();
  ++place.new_words;
  const bool full = place.words.size() >= kMostWordsInOnePlace;
  const auto is_route = [&] {
    return part.last && !part.before.empty() && HasOnlyRouteWords(part.word) &&
           IsInCode(in_code, part.before, part.word);
  };
  if (words_ >= kMostWords || (full && !is_route())) {
    // Now and then, room is made for a word that is new and frequent.
    if (++place.turned_away % 1024 == 0)
      DropWords(place, [&](const Place& next) {
        return !next.route && (IsCrowded(place) ? !IsSteady(place, next) : next.requests < 2);
      });
    return nullptr;
  }
  ++words_;
  Place& next = *place.words.emplace(part.word, std::make_unique<Place>()).first->second;
  next.of_items = IsPlural(part.word);
  next.of_people = StandsForPeople(part.word);
  // A lone letter is no word of the list, but among a few others it tells nothing.
  const bool harmless = part.word.size() > 1 ||
                        (!place.of_items && !place.of_people && place.words.size() <= kFewWords);
  next.listed = harmless && HasOnlyRouteWords(part.word);
  place.unlisted += !next.listed;
  return &next;
}

Routes::Place* Routes::Follow(Place& place, const Part& part, const InCode& in_code) {
  Place* const next = Find(place, part, in_code);
  if (next == nullptr) return nullptr;
  place.with_listed += next->listed;
  next->established |=
      next->requests >= kRequestsToShow || (!place.of_items && place.words.size() <= kFewWords);
  const bool few = HasFewValues(place);
  // The answer comes later. Asking for every word of a crowd would keep the search going for good.
  const bool asks = !part.grpc && (next->listed ? !few || place.of_people : few) &&
                    std::has_single_bit(next->requests + 1);
  if (asks && !next->route && !part.before.empty())
    next->route = IsInCode(in_code, part.before, part.word);
  if (asks && !next->listed && !next->literal) next->literal = IsInCode(in_code, "", part.word);
  if (next->route && part.last) return next;
  if (!IsCrowded(place) || IsSteady(place, *next)) {
    if (next->counted || part.grpc) return next;
    if (BehavesAsRoute(place, *next)) {
      // The first few of a collection's items are told apart only until there are more.
      next->counted = !few || !(place.of_items || place.of_people);
      return next;
    }
  }
  ++next->requests;
  return nullptr;
}

Routes::Leave Routes::LeaveOf(const Place& place, const Place& next, const Part& part,
                              const InCode& in_code) const {
  const bool few = HasFewValues(place);
  if (part.grpc || (next.listed && few)) return Leave::kOfAllHosts;
  // All programs share the places, but only this one's code vouches for its request.
  const bool route = next.route && (part.last || few) && IsInCode(in_code, part.before, part.word);
  if (route && next.listed) return Leave::kOfAllHosts;
  const bool of_code =
      route || (next.literal && place.unlisted <= kFewWords && IsInCode(in_code, "", part.word));
  return of_code || (any_word_ && next.established) ? Leave::kOfThisHost : Leave::kNone;
}

template <typename Test>
void Routes::DropWords(Place& place, Test test) {
  absl::erase_if(place.words, [&](const auto& word) {
    if (!test(*word.second)) return false;
    for (Place* below = word.second.get(); below != nullptr; below = below->variable.get())
      DropWords<bool (*)(const Place&)>(*below, [](const Place&) { return true; });
    --words_;
    place.unlisted -= !word.second->listed;
    return true;
  });
}

void Routes::Age(Place& place) {
  place.requests /= 2;
  place.turned_away /= 2;
  place.new_words /= 2;
  place.with_listed /= 2;
  for (auto& [word, next] : place.words) Age(*next);
  if (place.variable) Age(*place.variable);
  DropWords(place, [](const Place& next) { return next.requests == 0; });
}

}  // namespace stitch::framing
