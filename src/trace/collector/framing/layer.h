#pragma once

#include <memory>
#include <optional>

#include "trace/collector/framing/framer.h"
#include "trace/collector/framing/proxy_header.h"

namespace stitch::framing {

// The bytes of a socket, or the plaintext inside them. It finds out their protocol, and gives each
// transfer to the framer for that.
class Layer {
 public:
  // `client` is the side of the end that connected.
  explicit Layer(Side client) : client_(client) {}

  // Replaces the contents of `report`. `written` is for a read from TCP: see struct excerpt.
  void Take(Transfer transfer, std::optional<uint32_t> written, Report& report);

  // Before the next transfer, events were lost. With `bytes_too`, transfers may be among them that
  // positions do not show.
  void NoteHole(bool bytes_too);

  // Frees the framer's memory. The next transfer reports that the place was lost.
  void Evict();

  // Call it once a second. A layer that found no protocol looks again, ever more rarely.
  void Tick();

  uint32_t Order(Side side) const;
  Framing framing() const { return framer_ ? framer_->framing() : Framing::kUnknown; }
  bool reply_owed() const { return framer_ && framer_->reply_owed(); }
  bool in_exchange() const { return framer_ && framer_->in_exchange(); }
  bool reply_ends_by_close() const { return framer_ && framer_->reply_ends_by_close(); }
  // Whether the transfer, just taken, is a server's first and of no known protocol, TLS included.
  bool IsFirstPlainReply(const Transfer& transfer) const {
    constexpr size_t kRecordHeader = 5;
    return transfer.position == 0 && !framer_ && transfer.side != client_ &&
           transfer.head().size() >= kRecordHeader && next_position(client_) != 0;
  }
  // Whether it is the start of an HTTP reply, though no request was seen.
  bool IsStrayReply(const Transfer& transfer) const {
    return !framer_ && transfer.side != client_ &&
           (transfer.whole_reply != 0 || transfer.head().starts_with("HTTP/1."));
  }
  // No byte of it has been copied yet, so it may have any protocol.
  bool unseen() const { return unseen_; }
  bool is_tls() const { return tls_; }
  uint32_t next_position(Side side) const { return next_[side].value_or(0); }
  size_t Footprint() const { return framer_ ? framer_->Footprint() : 0; }

 private:
  void CatchUp(const Transfer& transfer, Report& report);
  void Frame(const Transfer& transfer, Report& report);
  void Recognise(const Transfer& transfer);
  void Finish(uint32_t position, Report& report);

  std::unique_ptr<Framer> framer_;
  std::array<std::optional<uint32_t>, 2> next_;  // The position of each side's next transfer.
  std::optional<uint32_t> written_;              // As of the last read.
  ProxyHeader proxy_header_;
  Side client_;
  bool tls_ = false;
  bool awaits_hello_ = false;  // A client of MySQL has asked for TLS.
  bool unseen_ = true;
  bool realign_ = false;
  std::array<bool, 2> broken_{};
  Framing evicted_ = Framing::kUnknown;
  uint8_t misses_ = 0;
  uint8_t pause_ = 0;  // In ticks.
  uint8_t last_pause_ = 0;
};

}  // namespace stitch::framing
