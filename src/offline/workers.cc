#include "offline/workers.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <thread>
#include <vector>

namespace stitch::offline {

void InParallel(size_t count, const std::function<void(size_t)>& work) {
  static boost::asio::thread_pool pool(std::max(std::thread::hardware_concurrency(), 1U));
  std::vector<std::future<void>> results;
  results.reserve(count);
  for (size_t i = 0; i < count; ++i) {
    results.push_back(post(pool, boost::asio::use_future([&work, i] { work(i); })));
  }
  for (const std::future<void>& result : results) result.wait();
  for (std::future<void>& result : results) result.get();
}

}  // namespace stitch::offline
