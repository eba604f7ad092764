// Writes files for the thread that reads the rings, which must never wait for a disk.
#pragma once

#include <functional>
#include <memory>

namespace boost::asio {
class thread_pool;
}

namespace stitch {

class Scribe {
 public:
  Scribe();
  // Waits for all that was posted.
  ~Scribe();

  // Jobs run in order.
  void Post(std::function<void()> job);

 private:
  const std::unique_ptr<boost::asio::thread_pool> thread_;
};

}  // namespace stitch
