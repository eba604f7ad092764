#include "web/assets.h"

namespace stitch::web {
namespace {

struct File {
  std::string_view name;
  std::string_view body;
};

constexpr File kFiles[] = {
#include "web/files.inc"
};

std::string_view TypeOf(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

}  // namespace

std::vector<std::string_view> AssetNames() {
  std::vector<std::string_view> names;
  for (const File& file : kFiles) names.push_back(file.name);
  return names;
}

std::optional<Asset> FindAsset(std::string_view path) {
  if (!path.starts_with('/')) return std::nullopt;
  const std::string_view name = path == "/" ? "index.html" : path.substr(1);
  for (const File& file : kFiles) {
    if (file.name == name) return Asset{TypeOf(name), file.body};
  }
  return std::nullopt;
}

}  // namespace stitch::web
