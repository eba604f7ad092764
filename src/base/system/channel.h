// Frames both ways between two processes of one program, over a socket pair.
#pragma once

#include <functional>
#include <memory>

#include "base/core/descriptor.h"
#include "base/system/frame.h"
#include "base/system/system.h"

namespace stitch {

// For the loop only. Nothing is received once it is destroyed.
class Channel {
 public:
  // `closed` is called once, when the other end has gone.
  Channel(SystemLoop& loop, const Descriptor& socket, std::function<void(Frame)> receive,
          Task closed);
  Channel(const Channel&) = delete;
  ~Channel();

  void Send(Frame frame);

 private:
  class Stream;
  std::shared_ptr<Stream> stream_;
};

}  // namespace stitch
