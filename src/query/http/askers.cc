#include "query/http/askers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>
#include <strings.h>

#include <algorithm>
#include <fstream>
#include <iomanip>

#include "base/core/error.h"
#include "base/system/local_user.h"

namespace stitch {
namespace {

constexpr size_t kLeastToken = 16;
constexpr int kLongestToken = 1024;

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

std::string WhoIs(const HttpRequest& request) {
  return request.local.who.empty() ? request.peer : request.local.who;
}

}  // namespace

Askers::Askers(const HttpOptions& options)
    : token_(ReadToken(options.token_file)),
      proxy_token_(ReadToken(options.proxy_token_file)),
      user_header_(options.user_header),
      operator_token_(ReadToken(options.operator_token_file)),
      retire_token_file_(options.retire_token_file),
      local_readers_(need_token() || options.insecure ? std::nullopt
                                                      : std::optional(options.local_readers)) {
  if (!operator_token_.empty() && (operator_token_ == token_ || operator_token_ == proxy_token_))
    throw UsageError("the operator needs a token of its own, or any reader could retire hosts");
  std::ignore = RetireToken();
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

std::string Askers::RetireToken() const {
  std::string token = ReadToken(retire_token_file_);
  if (!token.empty() && (token == token_ || token == proxy_token_))
    throw UsageError(
        "--retire-token-file needs a token of its own, or any reader could retire hosts");
  return token;
}

bool Askers::BearsRetireToken(const HttpRequest& request) const try {
  return Bears(request.authorization, RetireToken());
} catch (const UsageError&) {
  return false;
}

LocalUser Askers::Identify(const std::function<std::optional<uid_t>()>& user) const {
  if (!local_readers_)
    return {.operates = !need_token() && operator_token_.empty() && retire_token_file_.empty()};
  const std::optional<uid_t> found = user();
  return {UserText(found), MayRead(found, *local_readers_), IsOperator(found)};
}

std::optional<Askers::Refusal> Askers::AdmitOperator(const HttpRequest& request) {
  const bool bears = Bears(request.authorization, operator_token_);
  const bool retires = BearsRetireToken(request);
  if (!bears && !retires && !request.local.operates) {
    return Refusal{403, local_readers_
                            ? "this needs root, the stitcher's user or the operator's token"
                            : "this needs the token of --operator-token-file"};
  }
  if (request.method != "POST") return std::nullopt;
  const std::string who = bears     ? "the operator's token at " + request.peer
                          : retires ? "the token for retiring at " + request.peer
                                    : WhoIs(request);
  log_.Note(
      fmt::format("{} posts {:?} to {:?}", who, request.body.substr(0, 4000), request.target));
  return std::nullopt;
}

std::optional<Askers::Refusal> Askers::Admit(const HttpRequest& request) {
  const auto note = [&](const std::string& who) {
    // Only a proxy's users are logged with their parameters, which the page changes each second.
    const size_t end = proxy_token_.empty() ? request.target.find('?') : std::string::npos;
    log_.Note(fmt::format("{} asks {:?}", who, request.target.substr(0, end)));
    return std::nullopt;
  };
  if (Bears(request.authorization, operator_token_))
    return note("the operator's token at " + request.peer);
  if (Bears(request.authorization, proxy_token_)) {
    // A proxy that adds its header to the caller's would let that one choose.
    if (request.users.size() != 1 || request.users[0].empty() ||
        absl::StrContains(request.users[0], ','))
      return Refusal{403, fmt::format("the proxy must name one user in {}", user_header_)};
    return note(fmt::format("user {:?}", request.users[0]));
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
  if (!request.local.reads) return Refusal{403, kNoLocalReader};
  return note(need_token() ? "the shared token at " + request.peer : WhoIs(request));
}

}  // namespace stitch
