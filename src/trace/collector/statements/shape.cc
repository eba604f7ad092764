#include "trace/collector/statements/shape.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>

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
    if (sign == '(') {
      if (open_.empty() && !text_.ends_with("), ")) last_list_ = text_.size();
      open_.push_back(text_.size());
    }
    text_ += sign;
    if (sign != ')' || open_.empty()) return;
    const std::string_view before(text_.data(), open_.back());
    open_.pop_back();
    const std::string_view row = std::string_view(text_).substr(before.size());
    if (before.ends_with(", ") && before.substr(0, before.size() - 2).ends_with(row))
      text_.resize(before.size() - 2);
  }

  Statement statement_;
  std::string text_;
  absl::InlinedVector<size_t, 8> open_;  // Where the open brackets are.
  size_t last_list_ = std::string::npos;
  bool defines_ = false;
  bool stopped_ = false;
};

// Nothing if the text is malformed with the lexer's setting.
std::optional<Statement> Read(SqlLexer& lexer, size_t size, bool whole) {
  Statement all;
  for (Writer writer(size);;) {
    const Token token = lexer.Next();
    // Only the end of a text can show which setting it was written for.
    const bool cut = !whole && (token.kind == Kind::kUnclosed || lexer.setting_matters());
    if (token.kind == Kind::kUncertain) return kUnreadable;
    if (cut || token.kind == Kind::kEnd) {
      if (all.verb.empty()) return writer.Finish(whole);
      all.Add(writer.Finish(whole));
      return all;
    }
    if (token.kind == Kind::kUnclosed || token.kind == Kind::kMalformed) return std::nullopt;
    if (token.text == ";") {
      all.Add(writer.Finish(true));
      writer = Writer(0);
    } else {
      writer.Take(token);
    }
  }
}

}  // namespace

// We do not know the session's setting. Where it matters, the text must be sound with only one, or
// have the same shape with both.
Statement ShapeOf(std::string_view sql, Dialect dialect, bool whole) {
  SqlLexer escaping(sql, dialect, true), plain(sql, dialect, false);
  std::optional<Statement> one = Read(escaping, sql.size(), whole);
  if (escaping.setting_matters()) {
    std::optional<Statement> other = Read(plain, sql.size(), whole);
    if (one && other && one != other) return kUnreadable;
    if (other) return *std::move(other);
  }
  return std::move(one).value_or(kUnreadable);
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
