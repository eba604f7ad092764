#include "trace/collector/statements/sql_lexer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

namespace stitch::statements {
namespace {

constexpr unsigned char kFirstBeyondAscii = 0x80;
constexpr std::string_view kSigns = "(),.;=*<>+-/%:[]{}|&!~^@#";

}  // namespace

bool IsOfName(unsigned char letter) {
  return absl::ascii_isalnum(letter) || letter == '_' || letter == '$' ||
         letter >= kFirstBeyondAscii;
}

Token SqlLexer::Next() {
  const size_t before = rest_.size();
  if (const Kind kind = SkipBlanks(); kind != Kind::kEnd || rest_.empty()) return {kind};
  const std::string_view start = rest_;
  const Kind kind = Read();
  const bool shown = kind == Kind::kWord || kind == Kind::kQuotedName || kind == Kind::kSign;
  return {kind, start.substr(0, shown ? start.size() - rest_.size() : 0), start.size() != before};
}

Token::Kind SqlLexer::SkipBlanks() {
  while (true) {
    if (absl::ascii_isspace(At(0))) {
      rest_.remove_prefix(1);
    } else if ((mysql_ && At(0) == '#') || (rest_.starts_with("--") && (!mysql_ || At(2) <= ' '))) {
      rest_.remove_prefix(std::min(rest_.find_first_of(mysql_ ? "\n" : "\n\r"), rest_.size()));
    } else if (!rest_.starts_with("/*")) {
      return Kind::kEnd;
    } else if (const Kind kind = SkipComment(); kind != Kind::kEnd) {
      return kind;
    }
  }
}

// PostgreSQL's nest. MySQL may run one that begins with a mark, and a string in it may hide an end.
Token::Kind SqlLexer::SkipComment() {
  const bool may_run = mysql_ && (At(2) == '!' || At(2) == '+' || (At(2) == 'M' && At(3) == '!'));
  size_t at = 2;
  for (int depth = 1; depth > 0; ++at) {
    if (at >= rest_.size()) return Kind::kUnclosed;
    const bool opens = At(at) == '/' && At(at + 1) == '*';
    if (may_run && (opens || At(at) == '\'' || At(at) == '"')) return Kind::kUncertain;
    if ((opens && !mysql_) || (At(at) == '*' && At(at + 1) == '/')) {
      depth += opens ? 1 : -1;
      ++at;
    }
  }
  rest_.remove_prefix(at);
  return Kind::kEnd;
}

Token::Kind SqlLexer::Read() {
  const unsigned char first = At(0);
  const bool continues = std::exchange(after_escaped_, false);
  // In MySQL only a rare setting makes a name of what is between double quotes.
  if (first == '\'' || (mysql_ && first == '"')) return ReadString(continues);
  if (first == '"' || (mysql_ && first == '`')) return ReadQuotedName();
  if (first == '$') return ReadDollars();
  if (first == '?' || absl::ascii_isdigit(At(first == '.' ? 1 : 0))) {
    first == '?' ? rest_.remove_prefix(1) : SkipNumber();
    return Kind::kLiteral;
  }
  if (IsOfName(first)) return ReadWord();
  // Each was meant as a part of a comment.
  if (rest_.starts_with("*/") && At(2) != '*') return SkipOdd();
  if (rest_.starts_with("--") && !absl::ascii_isdigit(At(2))) return SkipOdd();
  if (first == '\\' && At(1) != 'N') return Kind::kMalformed;
  if (mysql_ && first == '[') return Kind::kUncertain;  // MariaDB can take it for a name's quote.
  if (kSigns.find(static_cast<char>(first)) == kSigns.npos) return SkipOdd();
  rest_.remove_prefix(1);
  return Kind::kSign;
}

Token::Kind SqlLexer::SkipOdd() {
  odd_ = true;
  rest_.remove_prefix(1);
  return Kind::kLiteral;
}

// As in E'..', x'..', U&'..' and _utf8'..', it may be the start of a string.
Token::Kind SqlLexer::ReadWord() {
  const char first = absl::ascii_tolower(At(0));
  size_t size = 1;
  while (IsOfName(At(size))) ++size;
  const bool prefix = size == 1 || first == '_';
  if (size == 1 && first == 'u' && At(1) == '&' && At(2) == '\'') ++size;
  // In GBK and Shift JIS, that quote's byte may be the second half of a character.
  if (mysql_ && At(size) == '`' && At(size - 1) >= kFirstBeyondAscii) return Kind::kUncertain;
  rest_.remove_prefix(size);
  return prefix && At(0) == '\'' ? ReadString(!mysql_ && first == 'e') : Kind::kWord;
}

Token::Kind SqlLexer::ReadString(bool always_escapes) {
  const char quote = rest_[0];
  const bool escapes = always_escapes || escapes_ == Escapes::kEverywhere ||
                       (escapes_ == Escapes::kInSingleQuotes && quote == '\'');
  after_escaped_ = always_escapes;
  for (size_t at = rest_.find(quote, 1); at != rest_.npos; at = rest_.find(quote, at + 1)) {
    const size_t before = rest_.find_last_not_of('\\', at - 1);
    const size_t backslashes = at - 1 - before;
    // In GBK and Shift JIS, a backslash's byte may be the second half of a character.
    if (backslashes != 0 && At(before) >= kFirstBeyondAscii) return Kind::kUncertain;
    if (backslashes % 2 == 1) {
      setting_matters_ |= !always_escapes;
      if (escapes) continue;
    }
    if (At(at + 1) == At(0)) {
      ++at;
      continue;
    }
    rest_.remove_prefix(at + 1);
    // As in 'O'Brien', whose quote an application has failed to escape.
    odd_ |= IsOfName(At(0));
    return Kind::kLiteral;
  }
  return Kind::kUnclosed;
}

// A parameter such as $1, or a string between two equal tags such as $$ or $body$.
Token::Kind SqlLexer::ReadDollars() {
  if (absl::ascii_isdigit(At(1))) {
    SkipNumber();
    return Kind::kLiteral;
  }
  size_t end = 1;
  while (IsOfName(At(end)) && At(end) != '$') ++end;
  if (At(end) != '$') return end == rest_.size() && !mysql_ ? Kind::kUnclosed : SkipOdd();
  if (mysql_) return Kind::kUncertain;  // Only its latest versions have such strings.
  return SkipThrough(rest_.substr(0, end + 1), end + 1);
}

// One that has more than a plain name may have is taken for a value.
Token::Kind SqlLexer::ReadQuotedName() {
  const std::string_view name = rest_.substr(1, rest_.find(rest_[0], 1) - 1);
  if (SkipThrough(rest_.substr(0, 1), 1) == Kind::kUnclosed) return Kind::kUnclosed;
  if (name.find_first_of("'\"") != name.npos) return Kind::kUncertain;
  if (IsOfName(At(0)) || At(0) == '"' || At(0) == '`') return Kind::kUncertain;
  return std::ranges::all_of(name, IsOfName) ? Kind::kQuotedName : Kind::kLiteral;
}

void SqlLexer::SkipNumber() {
  size_t size = 1;
  while (absl::ascii_isalnum(At(size)) || At(size) == '.' || At(size) == '_' ||
         ((At(size) == '-' || At(size) == '+') && absl::ascii_tolower(At(size - 1)) == 'e' &&
          absl::ascii_isdigit(At(size + 1))))
    ++size;
  rest_.remove_prefix(size);
}

Token::Kind SqlLexer::SkipThrough(std::string_view end, size_t from) {
  const size_t at = rest_.find(end, from);
  if (at == rest_.npos) return Kind::kUnclosed;
  rest_.remove_prefix(at + end.size());
  return Kind::kLiteral;
}

}  // namespace stitch::statements
