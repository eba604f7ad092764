#include "base/system/resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <mutex>

#include "base/core/detached.h"

namespace stitch {

Resolved LookUpName(const std::string& name) try {
  boost::asio::io_context io;
  Resolved resolved;
  for (const auto& entry : boost::asio::ip::tcp::resolver(io).resolve(name, "")) {
    resolved.addresses.push_back(entry.endpoint().address());
  }
  return resolved;
} catch (const boost::system::system_error& error) {
  return {.error = error.code().message()};
}

// Outlives the resolver for as long as any lookup runs.
struct Resolver::WayBack {
  std::mutex mutex;
  Loop* loop = nullptr;
};

Resolver::Resolver(Loop& loop, LookUp look_up)
    : look_up_(std::move(look_up)), way_back_(std::make_shared<WayBack>()) {
  way_back_->loop = &loop;
}

Resolver::~Resolver() {
  const std::lock_guard lock(way_back_->mutex);
  way_back_->loop = nullptr;
}

void Resolver::Resolve(const std::string& name, Done done) {
  std::vector<Done>& waiting = waiting_[name];
  waiting.push_back(std::move(done));
  if (waiting.size() > 1) return;
  try {
    RunDetached([this, name, look_up = look_up_, way_back = way_back_] {
      const Resolved resolved = look_up(name);
      const std::lock_guard lock(way_back->mutex);
      if (way_back->loop) way_back->loop->Post([=, this] { Finish(name, resolved); });
    });
  } catch (const std::system_error& error) {
    Finish(name, {.error = error.what()});
  }
}

void Resolver::Finish(const std::string& name, const Resolved& resolved) {
  const auto waiting = waiting_.extract(name);
  for (const Done& done : waiting.mapped()) done(resolved);
}

}  // namespace stitch
