// Where a reply of MySQL or MariaDB ends, and how.
#pragma once

#include <optional>
#include <string_view>

#include "trace/event/code.h"
#include "trace/event/frame.h"

namespace stitch::framing::mysql {

// A length of three bytes, and a number that counts the packets of one exchange from 0.
inline constexpr size_t kHeaderBytes = 4;
// A packet of this length goes on in the next.
inline constexpr uint32_t kLongestPacket = 0xffffff;

uint32_t LengthOf(std::string_view packet);
// 0 if the packet is no error.
uint32_t ErrorOf(std::string_view packet);
Status StatusOfError(uint32_t number);

// What a command is answered with.
enum class Answer : uint8_t {
  kResults,  // Each is an OK, or columns and rows.
  kCursor,   // The same, but a result may stop after its columns.
  kRows,
  kPrepared,
  kLogin,
  kOnePacket
};

// It needs nothing from the login, which an older connection has not shown: of the two kinds of
// packet that end rows, only the old one has five bytes.
class Reply {
 public:
  // So much of each packet is enough.
  static constexpr size_t kBytesRead = kHeaderBytes + 21;

  void Begin(Answer answer);

  // `start` is of a packet that has passed, and `next` is what follows in the same transfer.
  void Take(std::string_view start, std::string_view next);
  // Some packets were not seen. `tail` is the last bytes so far, which may be the end of a result.
  void TakeTail(std::string_view tail);
  // Whether the packet is one more than the reply before was known to have.
  bool TakeStraggler(std::string_view start);

  bool open() const { return part_ != Part::kOver; }
  bool awaits_file() const { return part_ == Part::kFile; }
  Status status() const { return status_; }
  Code code() const { return code_; }
  bool in_transaction() const { return in_transaction_; }

 private:
  enum class Part : uint8_t { kOver, kFirst, kFile, kColumns, kRows, kDefinitions };

  void TakeFirst(std::string_view start);
  void TakeRow(std::string_view start);
  void TakeDefinition(std::string_view start, std::string_view next);
  void EndResult(uint32_t flags);

  Part part_ = Part::kOver;
  Answer answer_ = Answer::kResults;
  uint32_t definitions_ = 0;  // To come, of a prepared statement's parameters and columns.
  Status status_ = Status::kOk;
  Code code_ = 0;
  bool in_transaction_ = false;   // An error leaves it as it was.
  std::optional<bool> has_eofs_;  // After each list of definitions. It outlasts the reply.
};

// The error that the bytes end with, if any.
std::string_view ErrorAtEnd(std::string_view tail);
inline constexpr size_t kLongestError = kHeaderBytes + 9 + 512;

}  // namespace stitch::framing::mysql
