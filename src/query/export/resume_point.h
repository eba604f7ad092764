// How far a follower has sent, in a file that outlasts it.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

#include "trace/event/window.h"

namespace stitch {

class ResumePoint {
 public:
  // Followers with the same `errand` share a place. With no `folder`, none is kept.
  ResumePoint(const std::filesystem::path& folder, std::string_view errand);

  // All before this window was sent.
  std::optional<Window> Read() const;
  // A folder that cannot be written stops no export, and is logged once.
  void Write(Window next);

 private:
  std::filesystem::path file_;
  bool failing_ = false;
};

}  // namespace stitch
