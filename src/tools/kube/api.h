// Calls to Kubernetes' API server, with a pod's service account.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "tools/launch/http_call.h"

namespace stitch::kube {

using Json = nlohmann::json;

// The first word in a file. Tokens are read for each call, since the kubelet replaces them.
std::string WordIn(const std::filesystem::path& file);

// The body of an answer. Throws Error unless its status is 2xx.
std::string Accepted(const HttpCall& call, const HttpAnswer& answer);

struct Api {
  // These throw Error.
  HttpAnswer Call(const HttpCall& call) const;  // Of any status.
  Json Ask(const HttpCall& call) const;
  // The path of those in the account's namespace. `kind` is such as "pods".
  std::string PathOf(const std::string& kind) const;
  // The objects of one component of a release of the chart.
  Json List(const std::string& kind, const std::string& release,
            const std::string& component) const;

  std::string address;  // Empty: as the pod's environment says.
  std::filesystem::path account = "/var/run/secrets/kubernetes.io/serviceaccount";
};

// The value at a JSON pointer, such as "/spec/replicas".
template <typename Value>
Value At(const Json& object, const char* pointer, Value absent) {
  return object.value(Json::json_pointer(pointer), absent);
}

inline std::string TextAt(const Json& object, const char* pointer) {
  return At<std::string>(object, pointer, "");
}
inline std::string NameOf(const Json& object) { return TextAt(object, "/metadata/name"); }
inline bool IsEnding(const Json& object) {
  return object.at("metadata").contains("deletionTimestamp");
}

}  // namespace stitch::kube
