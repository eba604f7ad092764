// From a request's method and target to the name of its endpoint.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

namespace stitch::framing {

// As "/shop.Orders/Get" does. On a connection older than the collector, this may be the only sign
// of gRPC.
bool NamesPackagedService(std::string_view target);

// Decides which requests are one endpoint, and which parts of its path may leave the host.
// docs/privacy.md states the rule. Only the second depends on the flag, so all hosts count alike.
class Routes {
 public:
  static constexpr size_t kMostWords = 8192;
  static constexpr size_t kMostWordsInOnePlace = 100;
  static constexpr size_t kFewWords = 10;
  static constexpr uint64_t kRequestsToShow = 8;

  // Whether the code of the request's program has a text, as FindInCode takes it.
  using InCode = std::function<bool(std::string text)>;

  // With `any_word`, the operator lets out all words that behave as a route's do.
  explicit Routes(bool any_word = false) : any_word_(any_word) {}

  // What may leave the host, such as "GET /users/*/orders", or a gRPC method such as
  // "/shop.Orders/Get". It has only letters, digits, a space and "/*._-", and lasts until the next
  // call, as the answers of the next three do.
  std::string_view Name(std::string_view method, std::string_view target, bool is_grpc,
                        const InCode& in_code = {});
  // The same with the words that tell endpoints apart, but stay on the host.
  std::string_view pattern() const { return pattern_.view(); }
  // The same with only those that the shipped list lets out, which all hosts do alike.
  std::string_view outline() const { return outline_.view(); }
  // Whether the shipped list lets out all of the pattern, whatever the program and the flag.
  bool is_common() const { return outline() == pattern(); }

  // Halves all counts, and forgets the words that then have none.
  void Age() { Age(root_); }

  size_t words() const { return words_; }

 private:
  struct Place {
    absl::flat_hash_map<std::string, std::unique_ptr<Place>> words;
    std::unique_ptr<Place> variable;
    uint64_t requests = 0;
    uint64_t turned_away = 0;  // Those of them whose word found no room.
    uint64_t new_words = 0;    // Those whose word was not known.
    uint64_t with_listed = 0;  // Those whose word is on the list.
    size_t unlisted = 0;       // Of `words`.
    bool of_items = false;     // It follows a plural, such as "orders".
    bool of_people = false;
    // The rest are of its own word.
    bool listed = false;
    bool counted = false;      // It stays in patterns.
    bool established = false;  // It has come often, or among few outside a collection.
    bool literal = false;      // Some program's code has it after a slash.
    bool route = false;        // Some program's has it after the word before it here.
  };

  struct Text {
    void Add(std::string_view text) { size += text.copy(&letters[size], text.size()); }
    std::string_view view() const { return {letters.data(), size}; }

    std::array<char, 320> letters{};
    size_t size = 0;
  };

  struct Part {
    std::string_view before;  // Empty unless that is a word.
    std::string_view word;
    bool last = false;
    bool grpc = false;
  };

  // Why a word of a pattern may leave the host.
  enum class Leave : uint8_t { kNone, kOfThisHost, kOfAllHosts };

  static bool HasFewValues(const Place& place);
  static bool IsCrowded(const Place& place);
  static bool IsSteady(const Place& place, const Place& next);
  static bool BehavesAsRoute(const Place& place, const Place& next);

  // Null if the word finds no room.
  Place* Find(Place& place, const Part& part, const InCode& in_code);
  // Null if the word counts as variable.
  Place* Follow(Place& place, const Part& part, const InCode& in_code);
  Leave LeaveOf(const Place& place, const Place& next, const Part& part,
                const InCode& in_code) const;
  void Age(Place& place);
  template <typename Test>
  void DropWords(Place& place, Test test);

  bool any_word_;
  Place root_;
  size_t words_ = 0;
  Text name_;
  Text pattern_;
  Text outline_;
};

}  // namespace stitch::framing
