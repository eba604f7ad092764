// The web page's files, which are built into the program.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

namespace stitch::web {

struct Asset {
  std::string_view type;  // For Content-Type.
  std::string_view body;
};

// `path` is "/" or "/NAME". The files hold no data, so they need no token.
std::optional<Asset> FindAsset(std::string_view path);

std::vector<std::string_view> AssetNames();

}  // namespace stitch::web
