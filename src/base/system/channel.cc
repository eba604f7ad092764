#include "base/system/channel.h"

#include <fcntl.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <deque>

#include "base/system/event_loop.h"

namespace stitch {

using Local = boost::asio::local::stream_protocol;
using ErrorCode = boost::system::error_code;

// Pending operations keep it alive.
class Channel::Stream : public std::enable_shared_from_this<Stream> {
 public:
  Stream(EventLoop& loop, int socket, std::function<void(Frame)> receive, Task closed)
      : socket_(loop.io(), Local(), socket),
        receive_(std::move(receive)),
        closed_(std::move(closed)) {}

  void Read() {
    const std::span<char> room = reader_.Room();
    socket_.async_read_some(boost::asio::buffer(room.data(), room.size()),
                            [self = shared_from_this()](ErrorCode error, size_t bytes) {
                              self->Received(error, bytes);
                            });
  }

  void Send(Frame frame) {
    const bool writing = !unsent_.empty();
    std::ranges::move(EncodeFrame(std::move(frame)), std::back_inserter(unsent_));
    if (!writing) Write();
  }

  void Close() {
    ErrorCode ignored;
    std::ignore = socket_.close(ignored);
  }

 private:
  static constexpr size_t kPiecesAtOnce = 64;

  void Received(ErrorCode error, size_t bytes) {
    if (!socket_.is_open()) return;
    if (error) return closed_();
    std::vector<Frame> frames;
    try {
      reader_.Filled(bytes, frames);
    } catch (const Error&) {
      return closed_();  // Its memory must be damaged.
    }
    for (Frame& frame : frames) {
      if (socket_.is_open()) receive_(std::move(frame));
    }
    Read();
  }

  // A failure shows in the reading too.
  void Write() {
    std::vector<boost::asio::const_buffer> pieces;
    for (size_t i = 0; i < std::min(unsent_.size(), kPiecesAtOnce); ++i)
      pieces.emplace_back(unsent_[i].view().data(), unsent_[i].size());
    socket_.async_write_some(pieces, [self = shared_from_this()](ErrorCode error, size_t bytes) {
      if (!error) self->Written(bytes);
    });
  }

  void Written(size_t bytes) {
    for (; !unsent_.empty() && bytes >= unsent_.front().size(); unsent_.pop_front())
      bytes -= unsent_.front().size();
    if (unsent_.empty()) return;
    unsent_.front() = unsent_.front().Share(unsent_.front().view().substr(bytes));
    Write();
  }

  Local::socket socket_;
  const std::function<void(Frame)> receive_;
  const Task closed_;
  FrameReader reader_{kMaxMessageBytes};
  std::deque<Bytes> unsent_;
};

Channel::Channel(SystemLoop& loop, const Descriptor& socket, std::function<void(Frame)> receive,
                 Task closed)
    : stream_(
          std::make_shared<Stream>(dynamic_cast<EventLoop&>(loop),
                                   Must(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), "open a channel"),
                                   std::move(receive), std::move(closed))) {
  stream_->Read();
}

Channel::~Channel() { stream_->Close(); }

void Channel::Send(Frame frame) { stream_->Send(std::move(frame)); }

}  // namespace stitch
