// TLS, by the headers of its records: it tells set-up and goodbyes from the application's data.
#include "trace/collector/framing/framer.h"

namespace stitch::framing {
namespace {

constexpr size_t kHeaderBytes = 5;
enum RecordType : uint8_t { kChangeCipher = 20, kAlert, kHandshake, kEncrypted };

// In TLS 1.3 all later records have one type, and add their true type and a tag to their content.
constexpr uint32_t kSealBytes = 1 + 16;
constexpr uint32_t kPlainAlertBytes = 2;  // Its level and its reason.
constexpr uint32_t kAlertBytes = kPlainAlertBytes + kSealBytes;
constexpr uint32_t kJavasPadding = 16;

constexpr uint8_t kMostLoginTurns = 4;
constexpr uint32_t kShortestSettings = 200;
constexpr uint32_t kShortestTicket = 64;
constexpr uint32_t kBareCommandBytes = 5 + kSealBytes;
constexpr uint32_t kAskPasswordBytes = 6 + kSealBytes;
// A request to change to either of its usual methods, and the proofs that answer that.
constexpr uint32_t kSwitchBytes = 4 + 1 + sizeof("mysql_native_password") + 21 + kSealBytes;
constexpr std::array<uint32_t, 3> kProofBytes = {4 + kSealBytes, 24 + kSealBytes, 36 + kSealBytes};

bool IsHeader(std::string_view bytes) {
  constexpr uint32_t kLongest = (1 << 14) + 2048;
  return bytes.size() >= kHeaderBytes && bytes[0] >= kChangeCipher && bytes[0] <= kEncrypted &&
         bytes[1] == 3 && bytes[2] >= 1 && bytes[2] <= 3 &&
         BigEndian(bytes.substr(3, 2)) - 1 < kLongest;
}

class Tls : public Framer {
 public:
  Tls(Side client, bool from_hello, Login login = Login::kNone)
      : client_(client),
        stage_(from_hello ? Stage::kHello : Stage::kData),
        has_data_(!from_hello),
        login_(login),
        login_turns_(login == Login::kPostgres ? kMostLoginTurns
                     : login == Login::kMysql  ? 2
                                               : 0) {}

  void Take(const Transfer& transfer, Report& report) override {
    Direction& direction = directions_[transfer.side];
    bool whole_record = false;
    for (Cursor cursor(transfer); !cursor.done();) {
      if (direction.left == 0) {
        const Got got = direction.header.Fill(cursor, kHeaderBytes);
        if (got == Got::kPart) break;
        if (got == Got::kHidden || !IsHeader(direction.header.view()))
          return Lose(transfer.side, report);
        BeginRecord(transfer.side, report.control,
                    transfer.two_bytes && cursor.position() - transfer.position == kHeaderBytes);
        // Its reason is encrypted, but a client that has not finished has only just seen the proof.
        if (direction.content == Content::kGoodbye && transfer.side == client_ &&
            (stage_ == Stage::kServersProof || stage_ == Stage::kClientsProof))
          BreakOff(transfer, 0, report);
        whole_record = !cursor.done();
      }
      (direction.content == Content::kData ? report.payload : report.control) = true;
      report.goodbye |=
          direction.content == Content::kGoodbye || direction.content == Content::kAlert;
      if (direction.content == Content::kAlert) ReadAlert(cursor, direction, report);
      if (direction.content == Content::kServerHello) ReadServerHello(cursor, direction);
      direction.left -= cursor.Advance(direction.left);
      in_first_record_ &= directions_[client_].left != 0;
    }
    // A client may put its certificate and its Finished in one record, and it sends them at once.
    if (stage_ == Stage::kClientsProof && whole_record && direction.left == 0)
      stage_ = Stage::kTickets;
  }

  // In the end only short transfers are copied, so this is usual. The next may begin a record.
  void Lose(Side side, Report& report) override {
    directions_[side].left = 0;
    directions_[side].header.Clear();
    stage_ = Stage::kData;
    has_data_ = report.payload = true;
    login_turns_ = 0;
    in_first_record_ = false;
  }

  Framing framing() const override { return Framing::kUnknown; }
  bool recognised() const override { return true; }

  uint32_t Order(Side /*side*/) const override {
    return stage_ == Stage::kData && login_turns_ == 0 && !in_first_record_ ? COPY_SHORT
                                                                            : COPY_MOST;
  }

 private:
  // Of TLS 1.3, but for the first and the last. Older versions show every record's type.
  enum class Stage : uint8_t { kHello, kServersProof, kClientsProof, kTickets, kData };
  enum class Content : uint8_t { kData, kSetUp, kServerHello, kAlert, kGoodbye };

  struct Direction {
    Gathered<kHeaderBytes> header;
    uint32_t left = 0;
    Content content = Content::kData;
    uint32_t alert_bytes = kAlertBytes;  // 0 if no encrypted record is taken for an alert.
  };

  void BeginRecord(Side side, bool after_set_up, bool is_data) {
    Direction& direction = directions_[side];
    const char type = direction.header.view()[0];
    direction.left = BigEndian(direction.header.view().substr(3));
    direction.header.Clear();
    // Nothing follows a goodbye, so this application sends messages of two bytes.
    if (direction.content == Content::kGoodbye) direction.alert_bytes = 0;
    if (type == kEncrypted) {
      // A first message may have the size of an alert. The slicer sees whether it gets an answer.
      const bool first = side == client_ && !has_data_ && !after_set_up && login_turns_ == 0;
      const bool alert = !is_data && direction.left == direction.alert_bytes &&
                         !(first && direction.left == kAlertBytes);
      direction.content = alert ? Content::kGoodbye : ContentOfEncrypted(side, direction.left);
      if (direction.content != Content::kData) return;
      in_first_record_ = !std::exchange(has_data_, true) && side == client_ && !early_data_;
      if (IsOfLogin(side, direction.left)) direction.content = Content::kSetUp;
    } else if (type == kHandshake && side != client_ && hello_.size() == 0) {
      direction.content = Content::kServerHello;
    } else if (type == kAlert && direction.left == kPlainAlertBytes && !has_data_) {
      direction.content = Content::kAlert;
    } else {
      direction.content = type == kAlert ? Content::kGoodbye : Content::kSetUp;
    }
  }

  Content ContentOfEncrypted(Side side, uint32_t bytes) {
    Direction& direction = directions_[side];
    // A server cannot answer a record that it has not all of, so these are tickets or settings.
    if (in_first_record_) return Content::kSetUp;
    if (stage_ == Stage::kData) return Content::kData;
    if (side != client_) {
      if (stage_ == Stage::kClientsProof) stage_ = Stage::kTickets;
      if (stage_ != Stage::kHello && !early_data_) return Content::kSetUp;
    } else if (stage_ == Stage::kHello && hello_.size() == 0) {
      early_data_ = true;
      return Content::kData;
    } else if (stage_ == Stage::kServersProof || stage_ == Stage::kClientsProof) {
      // Its Finished has a size that the cipher sets. A certificate and a signature may come first.
      if (bytes == finished_bytes_ + kJavasPadding) direction.alert_bytes += kJavasPadding;
      const bool last = bytes == finished_bytes_ || bytes == finished_bytes_ + kJavasPadding;
      stage_ = last || ++proofs_ == 3 ? Stage::kTickets : Stage::kClientsProof;
      return Content::kSetUp;
    }
    stage_ = Stage::kData;
    return Content::kData;
  }

  // PostgreSQL's login ends with the server's settings, which are longer than any challenge.
  // MySQL's is one turn, unless the server asks for another method or for the whole password.
  bool IsOfLogin(Side side, uint32_t bytes) {
    // A command of MySQL with no argument, such as a ping or a goodbye, is no request either.
    if (login_ == Login::kMysql && side == client_ && bytes == kBareCommandBytes) login_turns_ = 2;
    if (login_turns_ == 0) return false;
    if (side == client_ && std::exchange(switching_, false) &&
        std::ranges::count(kProofBytes, bytes) != 0)
      return true;
    switching_ = login_ == Login::kMysql && side != client_ && bytes == kSwitchBytes;
    if (side == client_) return --login_turns_ != 0;
    if (login_ == Login::kPostgres && bytes >= kShortestSettings) login_turns_ = 0;
    if (login_ == Login::kMysql && bytes < kShortestTicket)
      login_turns_ = bytes == kAskPasswordBytes ? 2 : 1;
    return true;
  }

  // One that is sent before there are keys.
  void ReadAlert(Cursor& cursor, Direction& direction, Report& report) {
    constexpr char kFatal = 2;
    const size_t before = alert_.size();
    const Got got = alert_.Fill(cursor, kPlainAlertBytes);
    direction.left -= alert_.size() - before;
    if (got == Got::kPart) return;
    if (got == Got::kAll && alert_.view()[0] == kFatal)
      BreakOff(cursor.transfer(), alert_.view()[1], report);
    alert_.Clear();
    direction.content = Content::kGoodbye;
  }

  void BreakOff(const Transfer& transfer, uint8_t alert, Report& report) const {
    report.edges.push_back({.position = transfer.position,
                            .flags = kFrameControl | kFrameGoodbye | kFrameInTls,
                            .status = Status::kFailed,
                            .code = CodeOfHandshake(transfer.side == client_, alert)});
  }

  // Its cipher tells the version. That follows 38 fixed bytes and a session id.
  void ReadServerHello(Cursor& cursor, Direction& direction) {
    constexpr size_t kSessionAt = 38;
    const size_t before = hello_.size();
    const Got got = hello_.Fill(cursor, before + direction.left);
    direction.left -= hello_.size() - before;
    if (got == Got::kPart) return;
    direction.content = Content::kSetUp;
    const std::string_view hello = hello_.view();
    if (stage_ != Stage::kHello || hello.size() <= kSessionAt) return;
    const size_t cipher_at = kSessionAt + 1 + BigEndian(hello.substr(kSessionAt, 1));
    const uint32_t cipher = BigEndian(hello.substr(std::min(cipher_at, hello.size()), 2));
    if (cipher >> 8 == 0x13) {
      constexpr uint32_t kWithSha384 = 0x1302;
      finished_bytes_ = 4 + (cipher == kWithSha384 ? 48 : 32) + kSealBytes;
      stage_ = Stage::kServersProof;
    } else {
      for (Direction& each : directions_) each.alert_bytes = 0;
    }
  }

  Side client_;
  Stage stage_;
  bool has_data_;
  Login login_;
  uint8_t login_turns_;  // One more than the client's login may yet have.
  bool switching_ = false;
  bool early_data_ = false;
  bool in_first_record_ = false;  // Only a part of the client's first record of data has passed.
  uint8_t proofs_ = 0;
  uint32_t finished_bytes_ = 0;
  std::array<Direction, 2> directions_;
  Gathered<38 + 1 + 32 + 2> hello_;
  Gathered<kPlainAlertBytes> alert_;
};

}  // namespace

std::unique_ptr<Framer> UpgradeToTls(Side client, Login login) {
  return std::make_unique<Tls>(client, true, login);
}

std::unique_ptr<Framer> RecogniseTls(const Transfer& transfer, Side client) {
  const std::string_view head = transfer.head();
  if (!IsHeader(head)) return nullptr;
  if (head[0] == kHandshake) return std::make_unique<Tls>(client, true);
  const bool fits =
      transfer.size == kHeaderBytes || transfer.size >= kHeaderBytes + BigEndian(head.substr(3, 2));
  return fits ? std::make_unique<Tls>(client, false) : nullptr;
}

}  // namespace stitch::framing
