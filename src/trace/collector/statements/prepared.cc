#include "trace/collector/statements/prepared.h"

#include "base/core/hash.h"

namespace stitch::statements {
namespace {

size_t SizeOf(const Statement& statement) { return 2 * sizeof statement + statement.shape.size(); }

}  // namespace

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
