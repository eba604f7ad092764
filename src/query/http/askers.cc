#include "query/http/askers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>
#include <strings.h>

#include <algorithm>
#include <fstream>
#include <iomanip>

#include "base/core/error.h"
#include "base/core/log.h"

namespace stitch {
namespace {

constexpr size_t kLeastToken = 16;
constexpr int kLongestToken = 1024;
constexpr size_t kMostRemembered = 256;

bool IsTokenCharacter(unsigned char character) {
  return std::isgraph(character) != 0 && character != '"' && character != '\'';
}

std::string ReadToken(const std::filesystem::path& file) {
  if (file.empty()) return "";
  std::ifstream in(file);
  if (!in) throw UsageError("cannot read the token file {}", file.string());
  std::string token;
  std::string more;
  in >> std::setw(kLongestToken) >> token >> std::setw(1) >> more;
  // A comment, a quote or a byte-order mark would otherwise become the token.
  if (!more.empty() || !std::ranges::all_of(token, IsTokenCharacter)) {
    throw UsageError("{} must hold only a token: one word of up to {} ASCII characters, unquoted",
                     file.string(), kLongestToken);
  }
  if (token.size() < kLeastToken) {
    throw UsageError(
        "{} must hold a token of at least {} characters, such as one from `openssl rand -hex 16`",
        file.string(), kLeastToken);
  }
  return token;
}

bool Bears(std::string_view authorization, std::string_view token) {
  constexpr std::string_view kScheme = "bearer ";
  if (strncasecmp(std::string(authorization).c_str(), kScheme.data(), kScheme.size()) != 0)
    return false;
  const std::string_view given = authorization.substr(
      std::min(authorization.find_first_not_of(' ', kScheme.size()), authorization.size()));
  return !token.empty() && given.size() == token.size() &&
         CRYPTO_memcmp(given.data(), token.data(), token.size()) == 0;
}

}  // namespace

Askers::Askers(const HttpOptions& options)
    : token_(ReadToken(options.token_file)),
      proxy_token_(ReadToken(options.proxy_token_file)),
      user_header_(options.user_header) {
  if (!token_.empty() && token_ == proxy_token_) {
    throw UsageError("the proxy needs a token of its own, or any holder could name any user");
  }
  const std::string header = absl::AsciiStrToLower(user_header_);
  if (header == "authorization" || header == "host" || !std::ranges::all_of(header, [](char c) {
        return absl::ascii_isalnum(c) || c == '-' || c == '_';
      })) {
    throw UsageError(
        "--user-header takes the name of a header of its own, such as X-Forwarded-User");
  }
}

std::optional<Askers::Refusal> Askers::Admit(const HttpRequest& request) {
  if (Bears(request.authorization, proxy_token_)) {
    // A proxy that adds its header to the caller's would let that one choose.
    if (request.users.size() != 1 || request.users[0].empty() ||
        absl::StrContains(request.users[0], ','))
      return Refusal{403, fmt::format("the proxy must name one user in {}", user_header_)};
    Note(request, fmt::format("user {:?}", request.users[0]));
    return std::nullopt;
  }
  if (!proxy_token_.empty() && !request.users.empty()) {
    if (complaints_.Due(SteadyClock()))
      Log("refused {}, which names a user without the proxy's token", request.peer);
    return Refusal{403, fmt::format("only the proxy may name a user in {}", user_header_)};
  }
  if (need_token() && !Bears(request.authorization, token_)) {
    return token_.empty() ? Refusal{403, "ask through the proxy"}
                          : Refusal{401, "this needs the header Authorization: Bearer TOKEN"};
  }
  if (!proxy_token_.empty()) Note(request, "the shared token at " + request.peer);
  return std::nullopt;
}

void Askers::Note(const HttpRequest& request, const std::string& who) {
  if (period_.Due(SteadyClock()) || logged_.size() == kMostRemembered) logged_.clear();
  const auto [line, is_new] = logged_.insert(fmt::format("{} asks {:?}", who, request.target));
  if (is_new) LogLine(*line);
}

}  // namespace stitch
