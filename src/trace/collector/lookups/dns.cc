#include "trace/collector/lookups/dns.h"

#include <absl/strings/ascii.h>

#include <optional>

namespace stitch::lookups {
namespace {

using framing::BigEndian;

// From RFC 1035, section 4.1, and for the OPT record RFC 6891.
constexpr size_t kHeaderBytes = 12, kLongestLabel = 63, kLongestName = 255, kOptBytes = 11;
constexpr uint32_t kReplyBit = 0x8000, kOpcodeBits = 0x7800, kCodeBits = 0xf;
constexpr uint32_t kBitsOfAQuery = 0x0130;  // Recursion desired, and two of DNSSEC.
constexpr uint32_t kInternet = 1, kOpt = 41, kFormatError = 1, kNoSuchName = 3;

Status StatusOf(uint32_t code) {
  if (code == 0) return Status::kOk;
  // A search list asks for names that do not exist all the time.
  return code == kFormatError || code == kNoSuchName ? Status::kClientError : Status::kFailed;
}

std::string Plain(std::string_view label) {
  const auto usual = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '-' || byte == '_';
  };
  return std::ranges::all_of(label, usual) ? absl::AsciiStrToLower({label.data(), label.size()})
                                           : "*";
}

// Takes a query, or the header and question of a reply, from the front of `bytes`.
std::optional<Message> Take(std::string_view& bytes, bool reply) {
  const auto word = [&](size_t at) { return BigEndian(bytes.substr(at, 2)); };
  if (bytes.size() < kHeaderBytes) return {};
  const uint32_t bits = word(2), questions = word(4), extras = word(10), code = bits & kCodeBits;
  if (reply ? (bits & (kReplyBit | kOpcodeBits)) != kReplyBit
            : (bits & ~kBitsOfAQuery) != 0 || word(6) + word(8) != 0 || extras > 1)
    return {};
  Message message = {.edge = {.stream = word(0) + 1,
                              .flags = kFrameBegins | kFrameEnds,
                              .framing = Framing::kDns,
                              .status = reply ? StatusOf(code) : Status::kUnknown,
                              .code = code != 0 ? MakeCode(CodeFamily::kDns, code) : 0}};
  // A refusal need not repeat the question.
  if (questions != 1) return questions == 0 && code != 0 ? std::optional(message) : std::nullopt;
  size_t at = kHeaderBytes;
  while (at < bytes.size() && bytes[at] != 0) {
    const size_t size = static_cast<uint8_t>(bytes[at++]);
    if (size > kLongestLabel || at + size >= kHeaderBytes + kLongestName) return {};
    if (!reply) message.labels.push_back(Plain(bytes.substr(at, size)));
    at += size;
  }
  at += 5;  // The name's end, the type and the class.
  if (at > bytes.size() || word(at - 2) != kInternet) return {};
  if (!reply && extras == 1) {
    if (at + kOptBytes > bytes.size() || word(at + 1) != kOpt) return {};
    at += kOptBytes + word(at + kOptBytes - 2);
  }
  bytes.remove_prefix(std::min(at, bytes.size()));
  return message;
}

}  // namespace

std::vector<Message> MessagesIn(const framing::Transfer& transfer) {
  std::string start;
  for (const framing::Piece& piece : transfer.pieces) {
    if (piece.offset == start.size()) start += piece.bytes;
  }
  const bool reply = transfer.side == framing::kIn;
  std::vector<Message> messages;
  for (std::string_view rest = start; std::optional<Message> message = Take(rest, reply);) {
    messages.push_back(std::move(*message));
    if (reply) break;
  }
  return messages;
}

}  // namespace stitch::lookups
