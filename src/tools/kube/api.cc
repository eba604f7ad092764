#include "tools/kube/api.h"

#include <fstream>

#include "base/core/error.h"

namespace stitch::kube {
namespace {

std::string AddressInPod() {
  const char* const host = std::getenv("KUBERNETES_SERVICE_HOST");
  const char* const port = std::getenv("KUBERNETES_SERVICE_PORT");
  if (host == nullptr || port == nullptr) throw UsageError("outside a pod, give --api");
  return std::strchr(host, ':') != nullptr ? fmt::format("[{}]:{}", host, port)
                                           : fmt::format("{}:{}", host, port);
}

}  // namespace

std::string WordIn(const std::filesystem::path& file) {
  std::string word;
  if (!(std::ifstream(file) >> word)) throw Error("cannot read {}", file.string());
  return word;
}

std::string Accepted(const HttpCall& call, const HttpAnswer& answer) {
  if (answer.status / 100 == 2) return answer.body;
  const Json body = Json::parse(answer.body, nullptr, false);
  throw Error("{} {} gave {}: {:.500}", call.method, call.target, answer.status,
              body.is_object() ? body.value("message", body.value("error", "")) : answer.body);
}

HttpAnswer Api::Call(const HttpCall& call) const {
  const HostPort server = SplitAddress(address.empty() ? AddressInPod() : address);
  return CallHttp({.address = server,
                   .authority = account / "ca.crt",
                   .name = Unbracketed(server.host),
                   .token = WordIn(account / "token")},
                  call);
}

Json Api::Ask(const HttpCall& call) const {
  Json answer = Json::parse(Accepted(call, Call(call)), nullptr, false);
  if (!answer.is_object()) throw Error("{} {} gave no object", call.method, call.target);
  return answer;
}

std::string Api::PathOf(const std::string& kind) const {
  return fmt::format("/{}/v1/namespaces/{}/{}", kind == "statefulsets" ? "apis/apps" : "api",
                     WordIn(account / "namespace"), kind);
}

Json Api::List(const std::string& kind, const std::string& release,
               const std::string& component) const {
  const std::string target =
      fmt::format("{0}?labelSelector={1}name=stitch,{1}instance={2},{1}component={3}", PathOf(kind),
                  "app.kubernetes.io/", release, component);
  return Ask({"GET", target}).at("items");
}

}  // namespace stitch::kube
