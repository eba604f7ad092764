#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace stitch {

// Immutable bytes that are cheap to copy, cut and pass between threads.
class Bytes {
 public:
  Bytes() = default;
  explicit Bytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  // `owner` keeps `view` alive.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}

  std::string_view view() const { return view_; }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }

  // `part` must lie within these bytes.
  Bytes Share(std::string_view part) const { return {owner_, part}; }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

}  // namespace stitch
