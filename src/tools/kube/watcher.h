// Retires the hosts whose Nodes are gone. It keeps no state and no watch: it asks the API server
// about each host that has been silent for the whole wait. See journal/product/the-watcher.md.
#pragma once

#include "tools/kube/api.h"

namespace stitch::kube {

struct Watcher {
  // Throws Error.
  void Look() const;

  Api api;
  std::string pool;
  std::string stitchers;  // Their HTTPS address.
  std::filesystem::path authority;
  std::filesystem::path token_file;
};

// Why a row of /api/v1/overdue is of a machine that is gone, given the API server's answer about
// the Node of its name. Empty if it may be back. Throws Error if that answer tells nothing.
std::string WhyGone(const Json& host, const HttpAnswer& node);

}  // namespace stitch::kube
