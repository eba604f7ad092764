#include "tools/kube/watcher.h"

#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include "base/core/error.h"
#include "base/core/hash.h"
#include "base/core/log.h"

namespace stitch::kube {
namespace {

constexpr Nanos kRounding = 2 * kSecond;  // The API server's times are whole seconds.

std::string Escaped(const std::string& text) {
  std::string escaped;
  for (const unsigned char letter : text) {
    escaped += std::isalnum(letter) != 0 || letter == '-' || letter == '.'
                   ? std::string(1, letter)
                   : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

// On the API server's clock alone, since the cluster's may differ.
Nanos AgeOf(const Json& node, const std::string& date) {
  absl::Time now, created;
  if (!absl::ParseTime("%a, %d %b %Y %H:%M:%S GMT", date, &now, nullptr) ||
      !absl::ParseTime(absl::RFC3339_sec, TextAt(node, "/metadata/creationTimestamp"), &created,
                       nullptr))
    throw Error("the API server does not say how old Node {} is", NameOf(node));
  return absl::ToInt64Nanoseconds(now - created);
}

}  // namespace

std::string WhyGone(const Json& host, const HttpAnswer& node) {
  const std::string name = host.at("host");
  const Json body = Json::parse(node.body, nullptr, false);
  // A proxy in between may say 404 too.
  if (node.status == 404 && body.is_object() && TextAt(body, "/details/kind") == "nodes")
    return "its Node is gone";
  Accepted({"GET", "Node " + name}, node);
  if (!body.is_object() || NameOf(body) != name) throw Error("GET Node {} gave no Node", name);
  if (host.at("succeeded")) return "its Node has another collector's disk now";
  // A kubelet that starts again makes its deleted Node anew.
  const uint64_t boot = HashBytes(TextAt(body, "/status/nodeInfo/bootID"));
  if (host.at("boot") == fmt::format("{:016x}", boot)) return "";
  return AgeOf(body, node.date) + kRounding < host.at("lag_ns") ? "a new Node has its name" : "";
}

void Watcher::Look() const {
  const HttpPeer cluster{.address = SplitAddress(stitchers),
                         .authority = authority,
                         .name = ServerName(kStitcherRole),
                         .token = WordIn(token_file)};
  const auto ask = [&](const HttpCall& call) { return Accepted(call, CallHttp(cluster, call)); };
  const std::string overdue = ask({"GET", "/api/v1/overdue?pool=" + Escaped(pool)});
  std::string trouble;  // With one host, which must not keep the others waiting.
  for (const absl::string_view line : absl::StrSplit(overdue, '\n', absl::SkipEmpty())) {
    const Json host = Json::parse(line);
    const std::string name = host.at("host"), id = host.at("id");
    const HttpAnswer node = api.Call({"GET", "/api/v1/nodes/" + Escaped(name)});
    try {
      const std::string why = WhyGone(host, node);
      if (why.empty()) continue;
      ask({"POST", "/api/v1/retire", Json{{"hosts", Json::array({host.at("stream")})}}.dump()});
      Log("retired {:?} ({}): it is silent, and {}", name, id, why);
    } catch (const Error& error) {
      trouble = error.what();
    }
  }
  if (!trouble.empty()) throw Error("{}", trouble);
}

}  // namespace stitch::kube
