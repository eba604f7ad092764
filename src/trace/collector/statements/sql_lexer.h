// Divides SQL into tokens. No token has any text of a literal or a comment.
#pragma once

#include <cstdint>
#include <string_view>

namespace stitch::statements {

enum class Dialect : uint8_t { kPostgres, kMysql };

// A session's setting: in which plain strings a backslash escapes a quote.
enum class Escapes : uint8_t { kNowhere, kInSingleQuotes, kEverywhere };

struct Token {
  enum class Kind : uint8_t {
    kWord,
    kQuotedName,  // Its text has the quotes.
    kLiteral,     // Or a parameter. It has no text.
    kSign,        // One character.
    kEnd,
    kUnclosed,   // The text ends inside quotes or a comment.
    kMalformed,  // No server accepts this.
    kUncertain,  // What it is depends on the character set, or on the server's version.
  };

  Kind kind;
  std::string_view text;
  bool spaced = false;  // Blanks or a comment come before it.
};

class SqlLexer {
 public:
  SqlLexer(std::string_view text, Dialect dialect, Escapes escapes)
      : rest_(text), mysql_(dialect == Dialect::kMysql), escapes_(escapes) {}

  Token Next();

  // Whether another setting would have ended a string elsewhere, so far.
  bool setting_matters() const { return setting_matters_; }
  // Whether it has passed something that a server may accept, but that more often shows a value
  // which is badly quoted.
  bool odd() const { return odd_; }

 private:
  using Kind = Token::Kind;

  // Each gives the kind of what it has passed over. For blanks and comments that is kEnd.
  Kind SkipBlanks();
  Kind SkipComment();
  Kind Read();
  Kind ReadWord();
  Kind ReadString(bool always_escapes);
  Kind ReadDollars();
  Kind ReadQuotedName();
  Kind SkipOdd();
  void SkipNumber();
  Kind SkipThrough(std::string_view end, size_t from);

  unsigned char At(size_t index) const { return index < rest_.size() ? rest_[index] : 0; }

  std::string_view rest_;
  bool mysql_;
  Escapes escapes_;
  bool after_escaped_ = false;  // The last token was a string like E'..', which the next continues.
  bool odd_ = false;
  bool setting_matters_ = false;
};

bool IsOfName(unsigned char letter);

}  // namespace stitch::statements
