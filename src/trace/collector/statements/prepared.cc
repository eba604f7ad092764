#include "trace/collector/statements/prepared.h"

#include <utility>

#include "base/core/hash.h"

namespace stitch::statements {
namespace {

size_t SizeOf(const Statement& statement) { return 2 * sizeof statement + statement.shape.size(); }

}  // namespace

const Statement& Pool::ShapeOf(std::string_view sql, Dialect dialect, bool whole) {
  constexpr size_t kMostRecentBytes = 1 << 20;
  const uint64_t key = HashBytes(sql, 2 * static_cast<uint64_t>(dialect) + uint64_t{whole});
  if (const auto found = recent_.find(key); found != recent_.end()) return found->second;
  last_ = statements::ShapeOf(sql, dialect, whole);
  const uint32_t mark = key >> 32;
  if (std::exchange(seen_once_[key % seen_once_.size()], mark) != mark) return last_;
  if (recent_bytes_ > kMostRecentBytes) {
    recent_.clear();
    recent_bytes_ = 0;
  }
  recent_bytes_ += SizeOf(last_);
  return recent_[key] = last_;
}

std::shared_ptr<const Statement> Pool::Share(const Statement& statement) {
  const uint64_t key = HashBytes(statement.shape.empty() ? statement.verb : statement.shape);
  if (const auto found = shared_.find(key); found != shared_.end()) return found->second;
  if (bytes_ > kMostBytes) return nullptr;
  bytes_ += SizeOf(statement);
  return shared_[key] = std::make_shared<const Statement>(statement);
}

void Pool::Sweep() {
  absl::erase_if(shared_, [&](const auto& entry) {
    if (entry.second.use_count() > 1) return false;
    bytes_ -= SizeOf(*entry.second);
    return true;
  });
}

void Prepared::Set(uint64_t name, std::shared_ptr<const Statement> statement) {
  constexpr size_t kMost = 4096;  // Drivers keep a few hundred, unless they leak them.
  if (known_.size() >= kMost) known_.clear();
  known_[name] = std::move(statement);
}

std::shared_ptr<const Statement> Prepared::Find(uint64_t name) const {
  const auto found = known_.find(name);
  return found != known_.end() ? found->second : nullptr;
}

const Statement& Prepared::operator[](uint64_t name) const {
  const auto found = known_.find(name);
  return found != known_.end() && found->second ? *found->second : kPreparedEarlier;
}

}  // namespace stitch::statements
