#include "trace/collector/scribe.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

namespace stitch {

Scribe::Scribe() : thread_(std::make_unique<boost::asio::thread_pool>(1)) {}

Scribe::~Scribe() { thread_->join(); }

void Scribe::Post(std::function<void()> job) { boost::asio::post(*thread_, std::move(job)); }

}  // namespace stitch
