#include "base/system/pipe.h"

#include "base/core/error.h"
#include "base/core/log.h"

namespace stitch {
namespace {

// Each end sends this first. Its last byte is the version.
constexpr std::string_view kGreeting = "stitch\n\1";
// As many as Asio gives to one system call.
constexpr size_t kWritePieces = 64;
// A frame that would take longer than so many reviews is not worth the memory that it holds.
constexpr size_t kReviewsForAFrame = 8;

}  // namespace

template <typename Then>
Connection::Done Pipe::Step(Then then) {
  return [self = shared_from_this(), then](ErrorCode error, size_t bytes) {
    if (error) self->Fail(error);
    self->CheckTrust();
    self->active_at_ = self->loop_.Steady();
    if (!self->closed_) then(bytes);
  };
}

Nanos Pipe::CheckTrust() {
  if (surroundings_.wall_clock() > connection_.expiry()) Close("its certificate has expired");
  if (connection_.Distrusted()) Close("it is revoked, or its authority has left ca.pem");
  if (connection_.renamed()) Close("this end has a new certificate");
  return closed_ ? INT64_MAX : connection_.expiry();
}

void Pipe::Fail(ErrorCode error) {
  if (const std::string fault = connection_.CertificateFault(); !fault.empty()) {
    return Close(SuspectTls(fmt::format("{}: {}", error.message(), fault)));
  }
  *hung_up_ |= !closed_ && error == boost::asio::error::eof;
  const std::string cause = *hung_up_ ? "it closed the connection" : error.message();
  Close(reader_ ? cause : SuspectTls(cause));
}

void Pipe::Abandon() {
  closed_ = true;
  connection_.Close();
}

void Pipe::Close(const std::string& why) {
  if (closed_) return;
  Abandon();
  queue_.clear();
  Closed(why);
}

void Pipe::OpenWithin(Nanos time) {
  loop_.After(time, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (self && !self->reader_) self->Close("cannot connect: no answer in time");
  });
}

void Pipe::Open(Connection::Side side) {
  connection_.Shake(side, Step([this](size_t) {
                      shaken_ = true;
                      leaving_.emplace_back(nullptr, kGreeting);
                      queued_bytes_ += kGreeting.size();
                      Write();
                      greeting_.resize(kGreeting.size());
                      ReadGreeting(0);
                    }));
}

void Pipe::ReadGreeting(size_t filled) {
  if (filled < greeting_.size()) {
    connection_.ReadSome(std::span(greeting_).subspan(filled),
                         Step([this, filled](size_t bytes) { ReadGreeting(filled + bytes); }));
  } else if (greeting_ == kGreeting) {
    reader_.emplace(Greeted());
    ReviewLater();
    Pump();
  } else if (greeting_.starts_with(kGreeting.substr(0, kGreeting.size() - 1))) {
    Close(fmt::format("the versions differ: it speaks version {:d}, and this program {:d}",
                      greeting_.back(), kGreeting.back()));
  } else {
    Close(SuspectTls("it does not answer as a stitcher"));
  }
}

void Pipe::ReviewLater() {
  loop_.OnNext(surroundings_.silence_limit / 4, [this, weak = weak_from_this()] {
    const auto self = weak.lock();
    if (!self || closed_) return;
    Trickles() ? Close("it sends too slowly") : Review(loop_.Steady() - active_at_);
    ReviewLater();
  });
}

bool Pipe::Trickles() {
  const FrameReader::Progress now = reader_->progress();
  const FrameReader::Progress before = std::exchange(reviewed_, now);
  return reading_ && now.frame == before.frame && before.filled > 0 &&
         now.filled - before.filled < now.size / kReviewsForAFrame;
}

void Pipe::DropExpired(Nanos now) {
  for (; !queue_.empty() && queue_.front().expiry < now; queue_.pop_front()) {
    for (const Bytes& piece : queue_.front().pieces) queued_bytes_ -= piece.size();
  }
}

void Pipe::Send(Frame frame, Nanos expiry) {
  if (closed_) return;
  queue_.push_back({EncodeFrame(std::move(frame)), expiry});
  for (const Bytes& piece : queue_.back().pieces) queued_bytes_ += piece.size();
  if (writing_ || std::exchange(pump_posted_, true)) return;
  // Not at once, so that all the frames of this turn of the loop share one system call.
  loop_.Post([self = shared_from_this()] {
    self->pump_posted_ = false;
    self->Pump();
  });
}

void Pipe::Pump() {
  if (closed_ || !shaken_) return;
  if (!writing_ && queued_bytes_ > 0) Write();
  if (reader_ && !reading_ && WantsInput()) Read();
}

void Pipe::Read() {
  reading_ = true;
  connection_.ReadSome(reader_->Room(), Step([this](size_t bytes) {
                         std::vector<Frame> frames;
                         try {
                           reader_->Filled(bytes, frames);
                         } catch (const Error& error) {
                           Log("closing a connection that sent {}", error.what());
                           return Close(fmt::format("it sent {}", error.what()));
                         }
                         for (Frame& frame : frames) {
                           if (!closed_) Receive(std::move(frame));
                         }
                         reading_ = false;
                         Pump();
                       }));
}

void Pipe::Write() {
  const Nanos now = loop_.Steady();
  const size_t most = reader_ || WritesBeforeGreeted() ? kWritePieces : 0;
  for (DropExpired(now); !queue_.empty() && leaving_.size() < most; DropExpired(now)) {
    for (Bytes& piece : queue_.front().pieces) {
      if (!piece.empty()) leaving_.push_back(std::move(piece));
    }
    queue_.pop_front();
  }
  if (leaving_.empty()) return;
  std::vector<boost::asio::const_buffer> pieces(std::min(leaving_.size(), kWritePieces));
  for (size_t i = 0; i < pieces.size(); ++i) pieces[i] = boost::asio::buffer(leaving_[i].view());
  writing_ = true;
  connection_.WriteSome(pieces, Step([this](size_t bytes) { Written(bytes); }));
}

void Pipe::Written(size_t bytes) {
  writing_ = false;
  queued_bytes_ -= bytes;
  for (; !leaving_.empty() && leaving_.front().size() <= bytes; leaving_.pop_front()) {
    bytes -= leaving_.front().size();
  }
  if (bytes > 0) leaving_.front() = leaving_.front().Share(leaving_.front().view().substr(bytes));
  Pump();
}

}  // namespace stitch
