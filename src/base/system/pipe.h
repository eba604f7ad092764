// One end of a connection that carries frames both ways.
#pragma once

#include <deque>
#include <memory>

#include "base/system/connection.h"
#include "base/system/event_loop.h"
#include "base/system/frame.h"
#include "base/system/surroundings.h"

namespace stitch {

// Pending operations keep a pipe alive.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  virtual ~Pipe() = default;

  // Closes it with no call to Closed, which suits a loop that has stopped.
  void Abandon();
  // Closes it if the other end's certificate is no longer good. Else returns when that runs out.
  Nanos CheckTrust();

 protected:
  Pipe(EventLoop& loop, Credentials tls, const Surroundings& surroundings)
      : loop_(loop), surroundings_(surroundings), connection_(loop.io(), std::move(tls)) {}

  // Closes the pipe unless the other end has greeted it by then.
  void OpenWithin(Nanos time);
  // For when the socket is connected.
  void Open(Connection::Side side);
  void Close(const std::string& why);
  // Frames wait here until Open. One that no write has taken up by `expiry` never leaves.
  void Send(Frame frame, Nanos expiry);
  // From the front of the queue.
  void DropExpired(Nanos now);
  size_t queued_bytes() const { return queued_bytes_; }
  bool closed() const { return closed_; }

  // Called when the other end is known. Returns the largest message that it may send.
  virtual size_t Greeted() = 0;
  virtual void Receive(Frame frame) = 0;
  // Called once.
  virtual void Closed(const std::string& why) = 0;
  virtual bool WantsInput() const { return true; }
  virtual bool WritesBeforeGreeted() const { return true; }
  // Called now and then once it is greeted, with the time for which no byte has moved either way.
  virtual void Review(Nanos idle) = 0;

  EventLoop& loop_;
  const Surroundings& surroundings_;
  Connection connection_;
  const std::shared_ptr<bool> hung_up_ = std::make_shared<bool>();  // As in Message.

 private:
  struct Outgoing {
    std::vector<Bytes> pieces;
    Nanos expiry = 0;
  };

  // `then` runs only if the operation succeeded and the pipe is still open.
  template <typename Then>
  Connection::Done Step(Then then);
  void Fail(ErrorCode error);
  void ReadGreeting(size_t filled);
  void ReviewLater();
  bool Trickles();
  void Pump();
  void Read();
  void Write();
  void Written(size_t bytes);

  std::string greeting_;
  std::optional<FrameReader> reader_;  // Set once the other end has greeted.
  std::deque<Outgoing> queue_;
  std::deque<Bytes> leaving_;  // What is left of the frames that have begun to leave.
  size_t queued_bytes_ = 0;    // In both.
  Nanos active_at_ = 0;
  FrameReader::Progress reviewed_;
  bool shaken_ = false;
  bool reading_ = false;
  bool writing_ = false;
  bool pump_posted_ = false;
  bool closed_ = false;
};

}  // namespace stitch
