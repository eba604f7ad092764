// The application's protocol: as much of HTTP/1.1 as lets real proxies stand between its tiers.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace stitch::payments {

inline constexpr size_t kMessageLimit = 128 << 20;
// A hop's number is its parent's times this, plus its place among the parent's calls.
inline constexpr uint64_t kHopBase = 16;

// GET /VERB/REQUEST/HOP/ACCOUNT
struct Payment {
  std::string verb;
  uint64_t request = 0;  // 0 for a call that serves no request.
  uint64_t hop = 1;
  uint64_t account = 0;

  // What this hop sends as its call number `place`, from 1.
  Payment Call(std::string call_verb, uint64_t place, uint64_t call_account) const {
    return {std::move(call_verb), request, hop * kHopBase + place, call_account};
  }
  bool operator==(const Payment&) const = default;
};

std::string FormatRequest(const Payment& payment);
std::optional<Payment> ParseRequest(std::string_view head);

std::string_view FormatReply(bool ok);
bool ReplyIsOk(std::string_view head);
bool ReplyCloses(std::string_view head);

// Removes the first message from `received` if it is whole, and returns its head in lower case.
std::optional<std::string> TakeMessage(std::string& received);

}  // namespace stitch::payments
