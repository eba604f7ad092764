// FastCGI, with one request at a time on a connection, as all web servers send them.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "base/core/number.h"
#include "trace/collector/framing/ordered_framer.h"

namespace stitch::framing {
namespace {

using namespace std::string_view_literals;

enum Type : uint8_t { kBegin = 1, kEnd = 3, kParameters = 4, kInput = 5, kOutput = 6, kLast = 11 };
constexpr size_t kHeaderBytes = 8, kEndBytes = 16;
constexpr uint32_t kOverloaded = 2;

// The records that begin and end a request both have eight bytes of content.
bool StartsWithRecord(std::string_view bytes, Type type) {
  return bytes.size() >= kHeaderBytes && bytes[0] == 1 && bytes[1] == type &&
         BigEndian(bytes.substr(2, 2)) != 0 && bytes.substr(4, 3) == "\0\x08\0"sv;
}

// One byte, or four if the top bit is set.
size_t TakeLength(std::string_view& bytes) {
  const std::string_view length = bytes.substr(0, !bytes.empty() && bytes[0] & 0x80 ? 4 : 1);
  bytes.remove_prefix(length.size());
  return BigEndian(length) & INT32_MAX;
}

// Also gives the body's length.
RequestHead ReadParameters(std::string_view bytes, uint64_t& body) {
  RequestHead head;
  body = 0;
  while (!bytes.empty()) {
    const size_t name_bytes = TakeLength(bytes), value_bytes = TakeLength(bytes);
    if (name_bytes + value_bytes > bytes.size()) break;
    const std::string_view name = bytes.substr(0, name_bytes);
    const std::string_view value = bytes.substr(name_bytes, value_bytes);
    bytes.remove_prefix(name_bytes + value_bytes);
    if (name == "REQUEST_METHOD") head.method = value;
    if (name == "REQUEST_URI" || (name == "SCRIPT_NAME" && head.target.empty()))
      head.target = value;
    if (name == "CONTENT_LENGTH") ParseNumber(value, body);
    if (name == "HTTP_TRACEPARENT") head.traceparent = value;
    if (!name.starts_with("HTTP_")) continue;
    std::string header(name.substr(5));
    for (char& letter : header) letter = letter == '_' ? '-' : absl::ascii_tolower(letter);
    head.marks.NoteHeader(header, value);
  }
  return head;
}

class FastCgi : public OrderedFramer {
 public:
  explicit FastCgi(Side client) : OrderedFramer(Framing::kFastCgi, client) {}

  // Any amount of the server's log may come before a reply's head. Only downloads are spared.
  uint32_t Order(Side side) const override {
    return side == client() || needs_all() || reply_.passed <= MOST_BYTES ? COPY_MOST : COPY_HEAD;
  }
  bool in_exchange() const override { return reply_owed() || reply_.begun; }
  size_t Footprint() const override {
    return OrderedFramer::Footprint() + request_.head.Footprint() + reply_.head.Footprint();
  }

 private:
  struct Record {
    // With kAll, the cursor is in the record's content or after it.
    Got Enter(Cursor& cursor) {
      if (header.size() == kHeaderBytes && content + padding == 0) header.Clear();
      if (header.size() == kHeaderBytes) return Got::kAll;
      if (header.size() == 0) position = cursor.position();
      if (const Got got = header.Fill(cursor, kHeaderBytes); got != Got::kAll) return got;
      content = length();
      padding = BigEndian(header.view().substr(6, 1));
      return Got::kAll;
    }
    // Returns how much of the content it has passed.
    uint32_t Pass(Cursor& cursor, BodyStart* kept = nullptr) {
      const uint32_t passed = kept ? kept->Advance(cursor, content) : cursor.Advance(content);
      content -= passed;
      if (content == 0) padding -= cursor.Advance(padding);
      return passed;
    }
    uint32_t type() const { return BigEndian(header.view().substr(1, 1)); }
    uint32_t length() const { return BigEndian(header.view().substr(4, 2)); }
    bool is_sound() const { return header.view()[0] == 1 && type() >= kBegin && type() <= kLast; }

    Gathered<kHeaderBytes> header;
    uint32_t position = 0;
    uint32_t content = 0;  // Both are what is left.
    uint32_t padding = 0;
  };

  struct Message {
    Record record;
    BodyStart head;
    uint32_t position = 0;
    bool begun = false;
    uint64_t passed = 0;  // Of a reply, since it began.
  };

  bool BeginsRequest(const Transfer& transfer) const override {
    return StartsWithRecord(transfer.head(), kBegin);
  }
  // A server may read the empty record that closes a request only when it looks for the next.
  bool MayFollowRequest(const Transfer& /*transfer*/) const override { return true; }

  void Restart() override {
    request_ = reply_ = {};
    body_ = 0;
  }

  // A request ends with its parameters or its body, since that is all that a server need read.
  bool StepRequest(Cursor& cursor, Report& report) override {
    Record& record = request_.record;
    if (const Got got = record.Enter(cursor); got != Got::kAll) return got == Got::kPart;
    if (!record.is_sound()) return false;
    if (record.type() == kBegin) {
      if (in_exchange() && !cursor.transfer().overtaken) return report.finished = true;
      request_.position = record.position;
      request_.begun = true;
    }
    const bool of_head = request_.begun && record.type() == kParameters;
    const uint32_t passed = record.Pass(cursor, of_head ? &request_.head : nullptr);
    if (!request_.begun && body_ == 0) return report.control = report.goodbye = true;
    report.payload = true;
    if (of_head && record.length() == 0) {
      OweReply();
      Mark(request_.position, kFrameBegins, Status::kUnknown, report);
      report.AddHead(ReadParameters(request_.head.view(), body_));
      request_.head.Clear();
      request_.begun = false;
    } else if (!request_.begun && record.type() == kInput) {
      body_ -= record.length() == 0 ? body_ : std::min<uint64_t>(passed, body_);
    }
    if (!request_.begun && body_ == 0)
      Mark(cursor.position() - 1, kFrameEnds, Status::kUnknown, report);
    return true;
  }

  // As in HTTP, a reply begins once its head is whole. Its last record then shows at the end of a
  // transfer, so no other need be copied.
  bool StepReply(Cursor& cursor, Report& report) override {
    if (!reply_.begun) {
      Record& record = reply_.record;
      const Got got = record.Enter(cursor);
      if (got == Got::kAll && !record.is_sound()) return false;
      if (reply_.head.view().empty()) reply_.position = record.position;
      if (got == Got::kAll) record.Pass(cursor, record.type() == kOutput ? &reply_.head : nullptr);
      const bool hidden = got == Got::kHidden || !reply_.head.whole();
      if (!ReadHead() && !hidden && (got != Got::kAll || record.type() != kEnd)) {
        if (cursor.done()) KeepTail(cursor.transfer());
        return report.control = true;
      }
      if (!TakeRequest(cursor.transfer())) return false;
      if (code_ == 0 && hidden) NeedAll();
      reply_.begun = true;
      Mark(reply_.position, kFrameBegins, Status::kUnknown, report);
      SetHttpStatus(report.edges.back(), code_);
      report.edges.back().chunked = true;
    }
    report.payload = true;
    reply_.passed += cursor.Advance(UINT32_MAX);
    if (!cursor.transfer().has_tail()) return false;
    KeepTail(cursor.transfer());
    if (tail_.size() < kEndBytes || !StartsWithRecord(tail_, kEnd)) return true;
    if (const uint32_t refusal = BigEndian(tail_.substr(12, 1)); refusal != 0)
      code_ = refusal == kOverloaded ? 503 : 500;
    Mark(cursor.position() - 1, kFrameEnds, Status::kUnknown, report);
    SetHttpStatus(report.edges.back(), code_);
    reply_ = {};
    tail_.clear();
    return true;
  }

  // Returns whether it is whole. With no status, it stands for 200.
  bool ReadHead() {
    code_ = 0;
    std::string_view text = reply_.head.view();
    for (std::string_view line; LineReader::TakeWhole(text, line);) {
      if (line.empty() && code_ == 0) code_ = 200;
      if (line.empty()) return true;
      if (!absl::StartsWithIgnoreCase({line.data(), line.size()}, "status:")) continue;
      ParseNumber(line.substr(std::min(line.find_first_not_of(' ', 7), line.size()), 3), code_);
    }
    return false;
  }

  void KeepTail(const Transfer& transfer) {
    for (const Piece& piece : transfer.pieces) {
      tail_ += piece.bytes.substr(std::max(piece.bytes.size(), kEndBytes) - kEndBytes);
      tail_.erase(0, std::max(tail_.size(), kEndBytes) - kEndBytes);
    }
  }

  Message request_;  // It has `begun` until its parameters are whole.
  Message reply_;
  uint64_t body_ = 0;  // What is left of the request's.
  uint16_t code_ = 0;
  std::string tail_;
};

}  // namespace

std::unique_ptr<Framer> RecogniseFastCgi(const Transfer& transfer, Side client) {
  const bool begins = transfer.side == client && StartsWithRecord(transfer.head(), kBegin);
  return begins ? std::make_unique<FastCgi>(client) : nullptr;
}

}  // namespace stitch::framing
