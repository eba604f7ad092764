#include "trace/collector/statements/shape.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

namespace stitch::statements {
namespace {

using Kind = Token::Kind;

// These have only names of the schema besides their literals.
constexpr auto kShapedVerbs = std::to_array<std::string_view>(
    {"select",  "insert",  "update", "delete",  "with",     "call",    "replace",
     "merge",   "values",  "table",  "lock",    "copy",     "explain", "declare",
     "execute", "prepare", "vacuum", "analyze", "load",     "refresh", "reindex",
     "cluster", "create",  "alter",  "drop",    "truncate", "optimize"});
// These may have a user's name, a setting or a channel as a bare word.
constexpr auto kTendingVerbs = std::to_array<std::string_view>(
    {"begin", "commit",     "rollback", "start",  "end",   "abort",  "savepoint", "release",
     "set",   "reset",      "show",     "use",    "xa",    "listen", "unlisten",  "notify",
     "close", "deallocate", "discard",  "unlock", "fetch", "move",   "do",        "grant",
     "kill",  "revoke",     "comment",  "rename", "flush", "desc",   "describe",  "checkpoint"});
// So may what follows one of these in a definition.
constexpr auto kAccountWords = std::to_array<std::string_view>(
    {"user", "role", "group", "owner", "owned", "definer", "authorization", "policy", "database",
     "schema", "system", "privileges"});

constexpr auto kWordsAfterValues = std::to_array<std::string_view>(
    {"and",    "or",   "xor",   "not",    "in",     "is",        "like",  "ilike",  "between",
     "as",     "from", "where", "group",  "having", "order",     "limit", "offset", "fetch",
     "for",    "on",   "union", "except", "when",   "then",      "else",  "end",    "collate",
     "escape", "join", "left",  "right",  "inner",  "returning", "set",   "into",   "using",
     "asc",    "desc", "lock",  "with",   "cross",  "intersect", "at",    "regexp", "comment"});

std::string_view Find(std::span<const std::string_view> words, std::string_view word) {
  const auto found = std::ranges::find(words, word);
  return found != words.end() ? *found : "";
}

// Writes the shape of one statement.
class Writer {
 public:
  explicit Writer(size_t room) { text_.reserve(room); }

  void Take(const Token& token) {
    if (stopped_) return;
    const char sign = token.kind == Kind::kSign ? token.text[0] : '\0';
    const bool tight = text_.empty() || text_.back() == '(' || sign == ')' || sign == ',';
    if (!tight && (token.spaced || text_.back() == ',')) text_ += ' ';
    if (sign != 0) return TakeSign(sign);
    if (token.kind == Kind::kLiteral) return TakeLiteral();
    if (token.kind == Kind::kWord) return TakeWord(token.text);
    text_ += token.text[0];
    AppendName(token.text.substr(1, token.text.size() - 2), text_);
    text_ += token.text[0];
  }

  Statement Finish(bool whole) {
    if (text_.empty() && whole) return {};
    if (statement_.verb.empty()) return kUnreadable;
    if (statement_.tends) return statement_;
    if (!whole && !stopped_) {
      text_.resize(std::min(last_list_, text_.size()));
      absl::StripTrailingAsciiWhitespace(&text_);
      if (text_.ends_with(',')) text_.pop_back();
    }
    if (!whole || stopped_) text_ += " ...";
    statement_.shape = std::move(text_);
    return std::move(statement_);
  }

 private:
  struct Bracket {
    size_t at = 0;
    size_t item = 0;  // Where its latest item begins, if it holds a set of values. Else 0.
  };

  void TakeWord(std::string_view name) {
    const size_t start = text_.size();
    AppendName(name, text_);
    for (char& letter : std::span(text_).subspan(start)) letter = absl::ascii_tolower(letter);
    const std::string_view before(text_.data(), start), word(&text_[start], text_.size() - start);
    std::string_view& verb = statement_.verb;
    if (verb.empty()) {
      verb = Find(kShapedVerbs, word);
      stopped_ = statement_.tends = verb.empty();
      if (stopped_) verb = Find(kTendingVerbs, word);
      defines_ = verb == "create" || verb == "alter" || verb == "drop";
    } else if ((word == "null" || word == "true" || word == "false") && !before.ends_with(" is ") &&
               !before.ends_with(" not ")) {
      text_.resize(start);
      TakeLiteral();
    } else {
      stopped_ = defines_ && open_.empty() && !Find(kAccountWords, word).empty();
    }
  }

  void TakeLiteral() {
    // A minus that follows no operand is the number's own.
    if (text_.size() > 1 && text_.back() == '-' &&
        std::string_view(" (=<>[+-*/").find(text_[text_.size() - 2]) != text_.npos)
      text_.pop_back();
    for (const std::string_view list : {"?, ", "? "}) {
      if (text_.ends_with(list)) return text_.resize(text_.size() - list.size() + 1);
    }
    text_ += '?';
  }

  void TakeSign(char sign) {
    const bool closes = (sign == ')' || sign == ']') && !open_.empty();
    if (closes || (sign == ',' && !open_.empty())) EndItem(open_.back());
    if (sign == '(' && open_.empty() && !text_.ends_with("), ")) last_list_ = text_.size();
    if (sign == '(' || sign == '[') {
      const bool set = sign == '[' || text_.ends_with(" in ") || text_.ends_with(" in");
      open_.push_back({text_.size(), set ? text_.size() + 1 : 0});
    }
    text_ += sign;
    if (!closes) return;
    const std::string_view before(text_.data(), open_.back().at);
    open_.pop_back();
    if (sign != ')' || !before.ends_with(", ")) return;
    // Rows differ where some have a null or a default.
    const std::string_view row = std::string_view(text_).substr(before.size());
    const std::string_view rows = before.substr(0, before.size() - 2);
    const bool among_rows = open_.empty() && rows.ends_with(')') && last_list_ < rows.size();
    if (rows.ends_with(row) || (among_rows && Lists(before.substr(last_list_), row)))
      text_.resize(rows.size());
  }

  // Drops an item of a set, such as "?::uuid" or "unhex(?)", if an earlier one is the same.
  void EndItem(Bracket& bracket) {
    if (bracket.item == 0) return;
    const std::string_view text = text_;
    const size_t first = bracket.at + 1;
    // A bare literal or a row may have been dropped already, with its comma.
    if (bracket.item > first && bracket.item < text.size() &&
        text.substr(0, bracket.item).ends_with(", ") &&
        Lists(text.substr(first, bracket.item - first), text.substr(bracket.item)))
      text_.resize(bracket.item - 2);
    bracket.item = text_.size() + 2;
  }

  // Each of `items` is followed by a comma and a blank.
  static bool Lists(std::string_view items, std::string_view item) {
    for (size_t at = 0; (at = items.find(item, at)) != items.npos; ++at) {
      if ((at == 0 || items.substr(0, at).ends_with(", ")) &&
          items.substr(at + item.size()).starts_with(", "))
        return true;
    }
    return false;
  }

  Statement statement_;
  std::string text_;
  absl::InlinedVector<Bracket, 8> open_;
  size_t last_list_ = std::string::npos;
  bool defines_ = false;
  bool stopped_ = false;
};

// Finds the end of MariaDB's "set statement a = 1 for", which only sets limits for what follows.
class Preamble {
 public:
  bool EndsWith(const Token& token) {
    constexpr std::array kWords = {"set", "statement", "for"};
    if (words_ >= kWords.size()) return false;
    if (absl::EqualsIgnoreCase({token.text.data(), token.text.size()}, kWords[words_]))
      return ++words_ == kWords.size();
    if (words_ + 1 < kWords.size()) words_ = kWords.size();
    return false;
  }

 private:
  size_t words_ = 0;  // That have come.
};

// What a text is with one setting.
struct Reading {
  enum class State : uint8_t { kSound, kOdd, kMalformed, kUncertain };

  // Whether each name that this shows is one in `other` too, and so no part of a value there.
  bool ShowsNoMoreThan(const Reading& other) const {
    return std::ranges::includes(other.names, names);
  }

  State state = State::kSound;
  bool setting_matters = false;
  // The first string that depends on the setting is followed by a word as a value's rest would be.
  bool runs_on = false;
  Statement statement;
  std::vector<const char*> names;  // Where they are, from that string on.
};

Reading Read(std::string_view sql, Dialect dialect, Escapes escapes, bool whole) {
  using State = Reading::State;
  SqlLexer lexer(sql, dialect, escapes);
  Reading reading;
  Statement& all = reading.statement;
  Writer writer(sql.size());
  Preamble preamble;
  for (size_t since_dispute = 0;; since_dispute += reading.setting_matters) {
    const Token token = lexer.Next();
    reading.setting_matters = lexer.setting_matters();
    // Only the end of a text can show which setting it was written for.
    const bool cut = !whole && (token.kind == Kind::kUnclosed || reading.setting_matters);
    if (token.kind == Kind::kUncertain) {
      reading.state = State::kUncertain;
      return reading;
    }
    if (cut || token.kind == Kind::kEnd) {
      all.verb.empty() ? void(all = writer.Finish(whole)) : all.Add(writer.Finish(whole));
      reading.setting_matters &= whole;
      return reading;
    }
    if (token.kind == Kind::kUnclosed || token.kind == Kind::kMalformed) {
      reading.state = State::kMalformed;
      return reading;
    }
    if (lexer.odd()) reading.state = State::kOdd;
    if (since_dispute != 0 && (token.kind == Kind::kWord || token.kind == Kind::kQuotedName)) {
      reading.names.push_back(token.text.data());
      reading.runs_on |=
          since_dispute == 1 &&
          Find(kWordsAfterValues, absl::AsciiStrToLower({token.text.data(), token.text.size()}))
              .empty();
    }
    if (token.text == ";") all.Add(writer.Finish(true));
    if (token.text == ";" || preamble.EndsWith(token)) {
      writer = Writer(0);
      preamble = {};
    } else {
      writer.Take(token);
    }
  }
}

}  // namespace

// We do not know the session's setting. Where it matters, a shape must show nothing that is in a
// value with another. We pass over only an unusual setting with which no server accepts the text.
Statement ShapeOf(std::string_view sql, Dialect dialect, bool whole) {
  using State = Reading::State;
  const bool mysql = dialect == Dialect::kMysql;
  Reading usual = Read(sql, dialect, mysql ? Escapes::kEverywhere : Escapes::kNowhere, whole);
  if (!usual.setting_matters && usual.state == State::kSound) return std::move(usual.statement);
  if (!usual.setting_matters) return kUnreadable;
  const std::array readings = {std::move(usual),
                               Read(sql, dialect, Escapes::kInSingleQuotes, whole),
                               Read(sql, dialect, Escapes::kNowhere, whole)};
  const auto* const taken = std::ranges::find(readings, State::kSound, &Reading::state);
  if (taken == readings.end()) return kUnreadable;
  const auto agrees = [&](const Reading& other) {
    if (other.state == State::kSound) return other.statement == taken->statement;
    if (other.state == State::kUncertain) return false;
    return taken->ShowsNoMoreThan(other) ||
           (other.state == State::kMalformed && taken == readings.begin() && !taken->runs_on);
  };
  return std::ranges::all_of(readings, agrees) ? taken->statement : kUnreadable;
}

void AppendName(std::string_view name, std::string& shape) {
  constexpr int kMostDigits = 3;  // As in "sha256".
  const auto is_digit = [](char letter) { return letter >= '0' && letter <= '9'; };
  if (std::ranges::count_if(name, is_digit) <= kMostDigits) {
    shape += name;
    return;
  }
  while (!name.empty()) {
    const std::string_view part = name.substr(0, std::max<size_t>(name.find('_'), 1));
    shape += std::ranges::any_of(part, is_digit) ? "?" : part;
    name.remove_prefix(part.size());
  }
}

}  // namespace stitch::statements
