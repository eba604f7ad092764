#include "trace/collector/framing/client_headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <arpa/inet.h>

#include "trace/event/asker.h"

namespace stitch::framing {
namespace {

struct Header {
  absl::string_view name;
  bool is_id;
  int rank;
};

// The last proxy often sets X-Real-IP to its own peer, which is the proxy before it.
constexpr Header kHeaders[] = {{"x-request-id", true, 2},
                               {"x-correlation-id", true, 1},
                               {"x-forwarded-for", false, 3},
                               {"forwarded", false, 2},
                               {"x-real-ip", false, 1}};

// Each proxy appends its peer, so the first is the client. RFC 7239 has it as for="[::1]:80".
Asker::Address FirstAddress(const std::string& list) {
  std::string text = absl::AsciiStrToLower(list.substr(0, list.find(',')));
  if (const size_t at = text.find("for="); at != text.npos)
    text = text.substr(at + 4, text.find(';', at) - at - 4);
  std::erase_if(text, [](char letter) { return letter == '"' || absl::ascii_isspace(letter); });
  if (text.starts_with('[')) {
    text = text.substr(1, text.find(']') - 1);
  } else if (std::ranges::count(text, ':') <= 1) {
    text = "::ffff:" + text.substr(0, text.find(':'));
  }
  Asker::Address address{};
  return inet_pton(AF_INET6, text.c_str(), address.data()) == 1 ? address : Asker::Address{};
}

}  // namespace

void ClientHeaders::Note(std::string_view name, std::string_view value) {
  for (const Header& header : kHeaders) {
    Best& best = header.is_id ? id_ : address_;
    if (name.size() == header.name.size() && header.rank > best.rank && !value.empty() &&
        absl::EqualsIgnoreCase({name.data(), name.size()}, header.name)) {
      best.rank = header.rank;
      best.value = value.substr(0, 2 * Asker::kLongestId);
    }
  }
}

std::string ClientHeaders::Encode() const {
  std::string_view id = id_.rank > 0 ? std::string_view(id_.value) : "";
  id = id.substr(0, id.find(','));
  if (id.size() > Asker::kLongestId || !std::ranges::all_of(id, absl::ascii_isgraph)) id = "";
  return Asker::Encode(address_.rank > 0 ? FirstAddress(address_.value) : Asker::Address{}, id);
}

}  // namespace stitch::framing
