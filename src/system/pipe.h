// One end of a gRPC stream that carries frames both ways.
#pragma once

#include <grpcpp/generic/async_generic_service.h>

#include <deque>
#include <memory>

#include "system/event_loop.h"
#include "system/frame.h"

namespace stitch {

// The version is in the name, so a peer of another version is turned away before any frame.
inline constexpr const char* kExchangeMethod = "/stitch.v1.Transport/Exchange";
// The most that one gRPC message holds. Small frames share one, and a large frame spans several.
inline constexpr int kChunkBytes = 1 << 20;

// Pending operations keep a pipe alive.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  virtual ~Pipe() = default;

  // Makes pending operations fail, and so leads to Closed.
  virtual void Cancel() = 0;

 protected:
  explicit Pipe(EventLoop& loop) : loop_(loop) {}

  void Open(size_t max_message_bytes);
  // Frames wait here until Open. One that has not begun to leave by `expiry` never does.
  void Send(Frame frame, Nanos expiry);
  size_t queued_bytes() const { return queued_bytes_; }
  void* Tag(EventLoop::Completion completion);

  virtual void StartRead(grpc::ByteBuffer& into, void* tag) = 0;
  virtual void StartWrite(const grpc::ByteBuffer& chunk, void* tag) = 0;
  virtual void Receive(Frame frame) = 0;
  // Called once after Open, when no operation is pending any more.
  virtual void Closed() = 0;
  virtual bool WantsInput() const { return true; }

  EventLoop& loop_;

 private:
  struct Outgoing {
    std::vector<Bytes> pieces;
    Nanos expiry = 0;
    size_t next = 0;  // The first piece that has not left whole.
  };

  void Pump();
  void Read();
  void Deliver();
  void Write();
  std::vector<grpc::Slice> TakeChunk();

  std::optional<FrameReader> reader_;  // Set while the pipe is open.
  grpc::ByteBuffer incoming_;
  std::deque<Outgoing> queue_;
  size_t queued_bytes_ = 0;
  bool reading_ = false;
  bool writing_ = false;
  bool pump_posted_ = false;
  bool broken_ = false;
};

}  // namespace stitch
