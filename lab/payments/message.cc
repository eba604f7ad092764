#include "lab/payments/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <cstdlib>
#include <vector>

#include "base/core/hash.h"

namespace stitch::payments {

std::string FormatRequest(const Payment& payment) {
  // Otherwise a call's size would tell which request made it.
  const std::string padding(1 + Mix(Mix(payment.request), payment.hop) % 200, 'x');
  return fmt::format("GET /{}/{}/{}/{} HTTP/1.1\r\nHost: payments\r\nPadding: {}\r\n\r\n",
                     payment.verb, payment.request, payment.hop, payment.account, padding);
}

std::optional<Payment> ParseRequest(std::string_view head) {
  const std::vector<std::string> words =
      absl::StrSplit(std::string(head), absl::ByAnyChar(" /"), absl::SkipEmpty());
  Payment payment;
  if (words.size() < 5 || !absl::SimpleAtoi(words[2], &payment.request) ||
      !absl::SimpleAtoi(words[3], &payment.hop) || !absl::SimpleAtoi(words[4], &payment.account)) {
    return std::nullopt;
  }
  payment.verb = words[1];
  return payment;
}

std::string_view FormatReply(bool ok) {
  return ok ? "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nok\n"
            : "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n";
}

bool ReplyIsOk(std::string_view head) { return head.size() > 12 && head.substr(9, 3) == "200"; }

bool ReplyCloses(std::string_view head) {
  return head.starts_with("http/1.0") || head.find("connection: close") != std::string_view::npos;
}

std::optional<std::string> TakeMessage(std::string& received) {
  constexpr std::string_view kBlankLine = "\r\n\r\n";
  constexpr std::string_view kLength = "content-length:";
  const size_t head_size = received.find(kBlankLine);
  if (head_size == std::string::npos) return std::nullopt;
  std::string head = absl::AsciiStrToLower(received.substr(0, head_size));
  const size_t field = head.find(kLength);
  const size_t body_size =
      field == std::string::npos ? 0 : std::strtoull(&head[field + kLength.size()], nullptr, 10);
  if (received.size() - head_size - kBlankLine.size() < body_size) return std::nullopt;
  received.erase(0, head_size + kBlankLine.size() + body_size);
  return head;
}

}  // namespace stitch::payments
