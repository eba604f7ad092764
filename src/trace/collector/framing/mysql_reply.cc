#include "trace/collector/framing/mysql_reply.h"

#include "trace/collector/framing/transfer.h"

namespace stitch::framing::mysql {
namespace {

enum First : uint8_t { kOk = 0, kMoreOfLogin = 1, kSendFile = 0xfb, kEnd = 0xfe, kError = 0xff };
constexpr uint32_t kProgress = 0xffff;  // In the place of an error's number.
constexpr uint32_t kInTransaction = 0x01, kMoreResults = 0x08, kCursorExists = 0x40;
constexpr uint32_t kEofBytes = 5, kShortestOk = 7;

// Of the packet's body. Past the end, it is 0.
uint32_t NumberAt(std::string_view packet, size_t at, size_t bytes) {
  return LittleEndian(packet.substr(std::min(kHeaderBytes + at, packet.size()), bytes));
}

uint8_t FirstOf(std::string_view packet) { return NumberAt(packet, 0, 1); }

bool IsEof(std::string_view packet) {
  return LengthOf(packet) == kEofBytes && FirstOf(packet) == kEnd;
}

// In an OK they follow two numbers, whose first bytes tell their sizes.
uint32_t FlagsOf(std::string_view packet) {
  if (IsEof(packet)) return NumberAt(packet, 3, 2);
  size_t at = 1;
  for (int count = 0; count < 2; ++count) {
    const uint32_t first = NumberAt(packet, at, 1);
    at += first == 0xfc ? 3 : first == 0xfd ? 4 : first == 0xfe ? 9 : 1;
  }
  return NumberAt(packet, at, 2);
}

std::string_view PacketAtEnd(std::string_view tail, size_t length) {
  if (tail.size() < kHeaderBytes + length) return "";
  const std::string_view packet = tail.substr(tail.size() - kHeaderBytes - length);
  return LengthOf(packet) == length ? packet : "";
}

// The last packet, if it is an EOF or an OK of the shortest form.
std::string_view EndOfResultAt(std::string_view tail) {
  if (const std::string_view eof = PacketAtEnd(tail, kEofBytes); IsEof(eof)) return eof;
  const std::string_view ok = PacketAtEnd(tail, kShortestOk);
  return (FirstOf(ok) == kEnd || FirstOf(ok) == kOk) && NumberAt(ok, 1, 2) == 0 ? ok : "";
}

}  // namespace

uint32_t LengthOf(std::string_view packet) { return LittleEndian(packet.substr(0, 3)); }

uint32_t ErrorOf(std::string_view packet) {
  if (packet.size() < kHeaderBytes + 3 || FirstOf(packet) != kError) return 0;
  const uint32_t number = NumberAt(packet, 1, 2);
  return number != kProgress ? number : 0;
}

// These blame the server, its limits or other transactions, or are a proxy's word that it has no
// server. All others blame the statement, its data or its user's rights.
Status StatusOfError(uint32_t number) {
  constexpr auto kServers = std::to_array<uint32_t>(
      {1015, 1020, 1021, 1024, 1026, 1028, 1030, 1034, 1037, 1038, 1040, 1041, 1047,
       1053, 1114, 1129, 1135, 1158, 1159, 1160, 1161, 1180, 1181, 1194, 1195, 1203,
       1205, 1206, 1213, 1226, 1290, 1297, 1317, 1412, 1461, 1613, 1614, 1637, 1689,
       1836, 1927, 1969, 2006, 2013, 3024, 3058, 3100, 3101, 3572, 4031, 9001, 9002});
  return std::ranges::count(kServers, number) != 0 ? Status::kFailed : Status::kClientError;
}

std::string_view ErrorAtEnd(std::string_view tail) {
  for (size_t length = 9; kHeaderBytes + length <= std::min(kLongestError, tail.size()); ++length) {
    const std::string_view packet = PacketAtEnd(tail, length);
    if (ErrorOf(packet) != 0 && packet[kHeaderBytes + 3] == '#') return packet;
  }
  return "";
}

void Reply::Begin(Answer answer) {
  answer_ = answer;
  part_ = answer == Answer::kRows ? Part::kRows : Part::kFirst;
  status_ = Status::kOk;
  code_ = 0;
}

void Reply::Take(std::string_view start, std::string_view next) {
  if (FirstOf(start) == kError) {
    const uint32_t error = ErrorOf(start);
    if (error == 0) return;
    status_ = StatusOfError(error);
    code_ = MakeCode(CodeFamily::kMysql, error);
    part_ = Part::kOver;
  } else if (part_ == Part::kFirst || part_ == Part::kFile) {
    TakeFirst(start);
  } else if (part_ == Part::kDefinitions) {
    TakeDefinition(start, next);
  } else {
    TakeRow(start);
  }
}

void Reply::TakeFirst(std::string_view start) {
  const uint8_t first = FirstOf(start);
  part_ = Part::kOver;
  if (answer_ == Answer::kOnePacket) return;
  if (answer_ == Answer::kLogin) {
    // The server says that it knew the password, and its OK follows unasked.
    constexpr uint32_t kKnown = 3;
    if (first == kMoreOfLogin && LengthOf(start) == 2 && NumberAt(start, 1, 1) == kKnown)
      part_ = Part::kFirst;
  } else if (answer_ == Answer::kPrepared) {
    constexpr size_t kColumnsAt = 5, kParametersAt = 7, kSentAt = 12;
    const bool sent = LengthOf(start) <= kSentAt || NumberAt(start, kSentAt, 1) != 0;
    definitions_ = NumberAt(start, kColumnsAt, 2) + NumberAt(start, kParametersAt, 2);
    if (sent && definitions_ != 0) part_ = Part::kDefinitions;
  } else if (first == kEnd || (first == kOk && LengthOf(start) >= kShortestOk)) {
    EndResult(FlagsOf(start));
  } else {
    part_ = first == kSendFile ? Part::kFile : Part::kColumns;
  }
}

// Or a column. A row starts as an end does only if its first value fills the packet.
void Reply::TakeRow(std::string_view start) {
  if (FirstOf(start) != kEnd || LengthOf(start) == kLongestPacket) return;
  has_eofs_ = IsEof(start);
  const bool rows_follow = part_ == Part::kColumns && IsEof(start) &&
                           !(answer_ == Answer::kCursor && (FlagsOf(start) & kCursorExists) != 0);
  part_ = Part::kRows;
  if (!rows_follow) EndResult(FlagsOf(start));
}

void Reply::TakeDefinition(std::string_view start, std::string_view next) {
  if (IsEof(start)) {
    has_eofs_ = true;
    if (definitions_ == 0) part_ = Part::kOver;
    return;
  }
  const bool last = definitions_ == 1 && !has_eofs_.value_or(IsEof(next));
  if (last || definitions_ == 0) part_ = Part::kOver;
  if (definitions_ != 0) --definitions_;
}

void Reply::TakeTail(std::string_view tail) {
  if (const std::string_view error = ErrorAtEnd(tail); !error.empty()) return Take(error, "");
  if (const std::string_view end = EndOfResultAt(tail); !end.empty())
    return EndResult(FlagsOf(end));
  // An OK with a text could be a row, were it not for the end before it.
  for (size_t length = kShortestOk; kHeaderBytes + length < tail.size(); ++length) {
    const std::string_view ok = PacketAtEnd(tail, length);
    if (!ok.empty() && FirstOf(ok) == kOk &&
        !EndOfResultAt(tail.substr(0, tail.size() - ok.size())).empty())
      return EndResult(FlagsOf(ok));
  }
}

bool Reply::TakeStraggler(std::string_view start) {
  if (answer_ != Answer::kPrepared || has_eofs_ || !IsEof(start)) return false;
  has_eofs_ = true;
  return true;
}

void Reply::EndResult(uint32_t flags) {
  part_ = (flags & kMoreResults) != 0 ? Part::kFirst : Part::kOver;
  in_transaction_ = (flags & kInTransaction) != 0;
}

}  // namespace stitch::framing::mysql
