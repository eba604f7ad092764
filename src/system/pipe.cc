#include "system/pipe.h"

#include "base/error.h"
#include "base/log.h"

namespace stitch {
namespace {

grpc::Slice Lend(Bytes bytes) {
  auto* const owner = new Bytes(std::move(bytes));
  return {const_cast<char*>(owner->view().data()), owner->size(),
          [](void* lent) { delete static_cast<Bytes*>(lent); }, owner};
}

}  // namespace

void Pipe::Open(size_t max_message_bytes) {
  reader_.emplace(max_message_bytes);
  Pump();
}

void Pipe::Send(Frame frame, Nanos expiry) {
  const Nanos now = loop_.Steady();
  // The first frame may be partly sent. A stalled peer must not pin those behind it for ever.
  while (queue_.size() > 1 && queue_[1].expiry < now) {
    for (const Bytes& piece : queue_[1].pieces) queued_bytes_ -= piece.size();
    queue_.erase(queue_.begin() + 1);
  }
  queue_.push_back({EncodeFrame(std::move(frame)), expiry});
  for (const Bytes& piece : queue_.back().pieces) queued_bytes_ += piece.size();
  if (writing_ || std::exchange(pump_posted_, true)) return;
  // Not at once, so that all the frames of this turn of the loop share one system call.
  loop_.Post([self = shared_from_this()] {
    self->pump_posted_ = false;
    self->Pump();
  });
}

void* Pipe::Tag(EventLoop::Completion completion) {
  return EventLoop::Tag(
      [self = shared_from_this(), completion = std::move(completion)](bool ok) { completion(ok); });
}

void Pipe::Pump() {
  if (!reader_) return;
  if (!broken_) {
    if (!writing_ && !queue_.empty()) Write();
    if (!reading_ && WantsInput()) Read();
  } else if (!reading_ && !writing_) {
    reader_.reset();
    Closed();
  }
}

void Pipe::Read() {
  reading_ = true;
  StartRead(incoming_, Tag([this](bool ok) {
              reading_ = false;
              broken_ |= !ok;
              if (ok) Deliver();
              Pump();
            }));
}

void Pipe::Deliver() {
  std::vector<grpc::Slice> slices;
  std::vector<Frame> frames;
  try {
    if (!incoming_.Dump(&slices).ok()) throw Error("a message that cannot be read");
    for (const grpc::Slice& slice : slices) {
      reader_->Feed({reinterpret_cast<const char*>(slice.begin()), slice.size()}, frames);
    }
  } catch (const Error& error) {
    Log("closing a connection that sent {}", error.what());
    broken_ = true;
    Cancel();
  }
  incoming_.Clear();
  for (Frame& frame : frames) Receive(std::move(frame));
}

void Pipe::Write() {
  writing_ = true;
  const std::vector<grpc::Slice> slices = TakeChunk();
  StartWrite({slices.data(), slices.size()}, Tag([this](bool ok) {
               writing_ = false;
               broken_ |= !ok;
               Pump();
             }));
}

std::vector<grpc::Slice> Pipe::TakeChunk() {
  std::vector<grpc::Slice> slices;
  for (size_t room = kChunkBytes; room > 0 && !queue_.empty();) {
    Outgoing& frame = queue_.front();
    Bytes& piece = frame.pieces[frame.next];
    const std::string_view taken = piece.view().substr(0, room);
    if (!taken.empty()) slices.push_back(Lend(piece.Share(taken)));
    room -= taken.size();
    queued_bytes_ -= taken.size();
    piece = piece.Share(piece.view().substr(taken.size()));
    if (piece.empty() && ++frame.next == frame.pieces.size()) queue_.pop_front();
  }
  return slices;
}

}  // namespace stitch
