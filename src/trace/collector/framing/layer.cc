#include "trace/collector/framing/layer.h"

#include <utility>

#include "trace/collector/framing/sized_framer.h"

namespace stitch::framing {
namespace {

constexpr uint8_t kMostMisses = 16;
constexpr int kLongestPause = 128;

bool IsBefore(uint32_t position, uint32_t other) {
  return static_cast<int32_t>(position - other) < 0;
}

bool IsTlsHandshake(const Transfer& record) { return record.head().starts_with('\x16'); }

}  // namespace

void Layer::Take(Transfer transfer, std::optional<uint32_t> written, Report& report) {
  report.Clear();
  if (written) written_ = written;
  transfer.overtakes = written && next_[kOut] && IsBefore(*next_[kOut], *written);
  transfer.overtaken = transfer.side == kOut && written_ && IsBefore(transfer.position, *written_);
  if (evicted_ != Framing::kUnknown)
    report.edges.push_back({transfer.position, 0, kFrameLost, std::exchange(evicted_, {})});
  if (framer_) CatchUp(transfer, report);
  realign_ = broken_[transfer.side] = false;
  next_[transfer.side] = transfer.position + transfer.size;
  const size_t edges_before = report.edges.size();
  const uint32_t header = transfer.side == client_ ? proxy_header_.Take(transfer) : 0;
  std::vector<Piece> room;
  if (header == 0) {
    Frame(transfer, report);
  } else if (header < transfer.size) {
    Frame(transfer.After(header, room), report);
  } else {
    report.control = true;
  }
  if (report.control && !report.payload && report.edges.size() == edges_before) {
    const uint8_t flags =
        kFrameControl | (report.goodbye ? kFrameGoodbye : 0) | (tls_ ? kFrameInTls : 0);
    report.edges.push_back({transfer.position, 0, flags, framing()});
  }
  if (report.finished) Finish(transfer.position, report);
  unseen_ &= transfer.pieces.empty();
  if ((framer_ && framer_->recognised()) || (unseen_ && transfer.crowded)) {
    misses_ = pause_ = last_pause_ = 0;
  } else if (pause_ == 0 && ++misses_ >= kMostMisses) {
    misses_ = 0;
    pause_ = last_pause_ = std::clamp(2 * last_pause_, 2, kLongestPause);
  }
}

void Layer::Frame(const Transfer& transfer, Report& report) {
  if (!framer_) {
    Recognise(transfer);
  } else if (!tls_ && !framer_->recognised()) {
    // A guess may pass over a megabyte, and where only one end writes nothing refutes it sooner.
    std::unique_ptr<Framer> other = RecognisePush(transfer, client_);
    if (other && other->recognised()) framer_ = std::move(other);
  }
  if (!framer_) return;
  framer_->Take(transfer, report);
  if (!report.http2_from) return;
  report.finished = false;
  framer_ = UpgradeToHttp2(Opposite(transfer.side));
  std::vector<Piece> room;
  framer_->Take(transfer.After(*report.http2_from - transfer.position, room), report);
}

// Bytes that no event told of, such as those of io_uring, are a transfer of hidden bytes.
void Layer::CatchUp(const Transfer& transfer, Report& report) {
  const uint32_t expected = next_[transfer.side].value_or(transfer.position);
  if (realign_) framer_->Realign(report);
  if (framer_->HasMovedOn(transfer.side)) return;
  if (broken_[transfer.side] || IsBefore(transfer.position, expected)) {
    framer_->Lose(transfer.side, report);
  } else if (transfer.position != expected) {
    framer_->Take({transfer.side, expected, transfer.position - expected}, report);
  }
  if (report.finished) Finish(transfer.position, report);
  report.control = report.payload = report.goodbye = report.finished = false;
}

void Layer::Recognise(const Transfer& transfer) {
  for (Recogniser* recognise : {RecogniseTls, RecogniseHttp1, RecognisePush, RecogniseRedis,
                                RecogniseFastCgi, RecogniseMemcached, RecognisePostgres,
                                RecogniseMysql, RecogniseMongo, RecogniseKafka, RecogniseHttp2}) {
    framer_ = recognise(transfer, client_);
    tls_ = framer_ && recognise == RecogniseTls;
    if (!framer_) continue;
    if (std::exchange(awaits_hello_, false) && tls_ && transfer.side == client_ &&
        IsTlsHandshake(transfer))
      framer_ = UpgradeToTls(client_, Login::kMysql);
    return;
  }
}

// What follows is another protocol: TLS after a greeting, or whatever goes through a tunnel.
void Layer::Finish(uint32_t position, Report& report) {
  if (framing() != Framing::kUnknown) report.edges.push_back({position, 0, kFrameLost});
  tls_ = framing() == Framing::kPostgres;
  framer_ = tls_ ? UpgradeToTls(client_, Login::kPostgres) : nullptr;
  awaits_hello_ = report.asks_for_tls;
}

void Layer::NoteHole(bool bytes_too) {
  realign_ = true;
  if (bytes_too) broken_ = {true, true};
}

void Layer::Evict() {
  if (framing() != Framing::kUnknown) evicted_ = framing();
  framer_.reset();
  tls_ = false;
}

void Layer::Tick() {
  if (pause_ != 0) --pause_;
}

uint32_t Layer::Order(Side side) const {
  if (pause_ != 0) return COPY_NOTHING;
  return framer_ ? framer_->Order(side) : uint32_t{COPY_UNDECIDED};
}

}  // namespace stitch::framing
