#include <gtest/gtest.h>

#include <random>

#include "base/core/compress.h"
#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

using namespace std::string_literals;

const std::string kGreeting = Packet(0, "\x0a"s + "10.11.6-MariaDB" + std::string(60, '\0'));
const std::string kNoRows = Packet(1, std::string(7, '\0'));
const std::string kSelect = Packet(0, "\3select 1"), kClose = Packet(0, "\x19\1\0\0\0"s);
const std::string kTimeOut = "\xff\xb5\4#HY000Lock wait timeout";

std::string Login(uint32_t capabilities, char number = 1) {
  return Packet(number, Little(capabilities | 1 << 9) + std::string(28, '\0') + "root");
}

Server LoggedIn(uint32_t capabilities = 0) {
  Server server;
  server.Writes(kGreeting);
  server.Reads(Login(capabilities));
  server.Writes(Packet(2, std::string(7, '\0')));
  return server;
}

TEST(Mysql, CommandsWithNoReplyAreNoRequests) {
  Server server = LoggedIn();
  EXPECT_EQ(server.Reads(kClose), "goodbye");
  EXPECT_EQ(server.Reads(kClose + kSelect), "BE");
  EXPECT_EQ(server.report.edges.at(0).position, Login(0).size() + 2 * kClose.size());
  EXPECT_EQ(server.Writes(kNoRows), "BE");
  EXPECT_EQ(server.ByteByByte(kIn, Packet(0, "\1")), "goodbye");
  EXPECT_EQ(server.Writes(Packet(0, "\xff\xbf\x0f#HY000Idle")), "goodbye");
}

TEST(Mysql, CommandsWithNoReplyAreNoRequestsAfterBytesThatWereNotCopied) {
  Server server = LoggedIn();
  server.Reads(kClose + kSelect);
  server.Take(kIn, 500, {});
  EXPECT_EQ(server.ByteByByte(kIn, Packet(0, "\1")), "goodbye");
}

TEST(Mysql, LoginsAndPingsAreIncidental) {
  Server server;
  const auto is_incidental = [&](const std::string& request, const std::string& reply) {
    EXPECT_EQ(server.Reads(request), "BE");
    const bool incidental = server.report.edges.at(0).incidental;
    EXPECT_EQ(server.Writes(reply), "BE");
    return incidental;
  };
  EXPECT_EQ(server.Writes(kGreeting), "");
  EXPECT_TRUE(is_incidental(Login(0), Packet(2, "\xfeother_plugin")));
  EXPECT_TRUE(is_incidental(Packet(3, ""), Packet(4, "\1\3") + Packet(5, std::string(7, '\0'))));
  EXPECT_TRUE(is_incidental(Packet(0, "\x0e"), kNoRows));
  EXPECT_TRUE(is_incidental(Packet(0, "\x11other"), Packet(1, "\xfeother_plugin")));
  EXPECT_TRUE(is_incidental(Packet(2, "secret"), Packet(3, std::string(7, '\0'))));
  EXPECT_FALSE(is_incidental(kSelect, kNoRows));
}

TEST(Mysql, AnOlderConnectionIsKnownByAReply) {
  Server server;
  EXPECT_EQ(server.Reads(Packet(0, "\1")), "");
  server.Writes(kNoRows);
  EXPECT_EQ(server.Reads(Packet(0, "\1")), "goodbye");
  EXPECT_EQ(server.Reads(Packet(0, "\x12" + std::string(20, '\0'))), "push");
}

TEST(Mysql, AnOlderConnectionIsKnownByAStatementWhoseHeaderWasReadApart) {
  Server server;
  server.Reads(kSelect.substr(0, 4));
  EXPECT_EQ(server.Reads(kSelect.substr(4)), "BE");
  EXPECT_EQ(server.report.edges.at(0).position, 0);
  EXPECT_EQ(server.Writes(Packet(1, "\1")), "B");
}

TEST(Mysql, GivesWayToTls) {
  Server server;
  server.Writes(kGreeting);
  EXPECT_EQ(server.Reads(Packet(1, std::string(32, '\0'))), "control lost");
  server.Reads("\x16\3\1\0\2hi"s);
  EXPECT_EQ(server.report.edges.at(0).flags, kFrameControl | kFrameInTls);
}

TEST(Mysql, ItsLoginAndPingsAreNoRequestsInsideTlsThatIsNotRead) {
  const auto record = [](char bytes) {
    return "\x17\3\3\0"s + static_cast<char>(bytes + 17) + std::string(bytes + 17, 'x');
  };
  Server server;
  server.Writes(kGreeting);
  server.Reads(Packet(1, std::string(32, '\0')));
  server.Reads("\x16\3\1\0\2hi"s);
  server.Writes("\x16\3\3\0\2hi"s);
  EXPECT_EQ(server.Reads(record(90)), "control");
  EXPECT_EQ(server.Writes(record(6)), "control") << "it asks for the password";
  EXPECT_EQ(server.Reads(record(20)), "control");
  EXPECT_EQ(server.Writes(record(11)), "control");
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(server.Reads(record(30)), "");
    EXPECT_EQ(server.Writes(record(11)), "");
    EXPECT_EQ(server.Reads(record(5)), "control");
    EXPECT_EQ(server.Writes(record(11)), "control");
  }
}

TEST(Mysql, ALoginThatChangesItsMethodIsNoRequestInsideTlsThatIsNotRead) {
  const auto record = [](char bytes) {
    return "\x17\3\3\0"s + static_cast<char>(bytes + 17) + std::string(bytes + 17, 'x');
  };
  for (const bool switches : {true, false}) {
    Server server;
    server.Writes(kGreeting);
    server.Reads(Packet(1, std::string(32, '\0')));
    server.Reads("\x16\3\1\0\2hi"s);
    server.Writes("\x16\3\3\0\2hi"s);
    server.Reads(record(90));
    EXPECT_EQ(server.Writes(record(48)), "control") << "a last word may be as long";
    if (switches) EXPECT_EQ(server.Reads(record(24)) + server.Writes(record(11)), "controlcontrol");
    EXPECT_EQ(server.Reads(record(30)) + server.Writes(record(11)), "");
  }
}

TEST(Mysql, AFileIsAPartOfItsLoad) {
  Server server = LoggedIn();
  server.Reads(Packet(0, "\3load data local infile 'a' into table b"));
  EXPECT_EQ(server.Writes(Packet(1, "\xfb"s + "a")), "B");
  EXPECT_EQ(server.ByteByByte(kIn, Packet(2, "\1") + Packet(0, "\3rows") + Packet(1, "")), "");
  EXPECT_EQ(server.Writes(Packet(2, "\xff\xff\xff\1progress")), "");
  EXPECT_EQ(server.Writes(Packet(3, kTimeOut)), "E!");
  EXPECT_EQ(server.Reads(kSelect), "BE");
}

TEST(Mysql, APacketOfTheGreatestLengthGoesOn) {
  Server server = LoggedIn();
  const auto longest = [&](Side side, const std::string& start) {
    return server.Take(side, 4 + 0xffffff, {{0, "\xff\xff\xff" + start + std::string(40, 'x')}});
  };
  EXPECT_EQ(longest(kIn, "\0\3"s), "B");
  EXPECT_EQ(server.Reads(Packet(1, "")), "E");
  EXPECT_EQ(server.Writes(Packet(2, "\1") + Packet(3, "\3def")), "B");
  EXPECT_EQ(longest(kOut, "\4\xfe"), "");
  EXPECT_EQ(server.Writes(Packet(5, kTimeOut)), "") << "it is more of the value";
  EXPECT_EQ(server.Writes(Packet(6, "\xfe\0\0\2\0\0\0"s)), "E");
}

TEST(Mysql, FindsTheEndOfRowsThatWereNotCopiedOrSaysThatItMissedIt) {
  Server server = LoggedIn();
  std::string rows = Packet(1, "\1");
  while (rows.size() < 9000) rows += Packet(2, "\3row");
  for (const std::string& end : {Packet(3, "\xfe\0\0\2\0"s), Packet(3, "\xfe\0\0\2\0\0\0"s)}) {
    EXPECT_EQ(server.Reads(kSelect), "BE");
    EXPECT_EQ(server.WritesHeadAndTail(rows + end.substr(0, 6)), "B");
    EXPECT_EQ(server.Writes(end.substr(6)), "E");
  }
  server.Reads(kSelect);
  server.WritesHeadAndTail(rows);
  EXPECT_EQ(server.Writes(Packet(3, "\xfe\0\0\x08\0"s) + Packet(4, "\0\1\0\2\0\0\0Rows matched"s)),
            "E");
  server.Reads(kSelect);
  EXPECT_EQ(server.WritesHeadAndTail(rows + Packet(3, kTimeOut)), "B");
  EXPECT_EQ(server.Reads(kSelect), "lost BE");
}

// Exchanges of every form, with a known end, cut at random places.
class Conversation {
 public:
  enum Packing : uint32_t { kPlain = 0, kZlib = 1 << 5, kZstd = 1 << 26 };

  Conversation(uint32_t seed, Packing packing)
      : random_(seed), packing_(packing), server_(LoggedIn(packing)), has_eofs_(Below(2) != 0) {}

  void CheckAnExchange() {
    bodies_.clear();
    failed_ = false;
    std::string command = "\3select a from b";
    switch (Below(6)) {
      case 0:
        command[0] = '\x16';
        AddPrepared();
        break;
      case 1:
        command = "\x17\1\0\0\0\1\1\0\0\0"s;
        bodies_ = {"\1", "\3def", End(0x40)};
        break;
      case 2:
        command = "\x1c\1\0\0\0\5\0\0\0"s;
        AddRows(0x40);
        break;
      default:
        for (uint32_t left = Below(3) + 1; left-- > 0 && !failed_;) AddResult(left != 0 ? 8 : 0);
    }
    ASSERT_EQ(Send(kIn, Packet(0, command)), "BE");
    std::string reply;
    for (char number = 1; const std::string& body : bodies_) reply += Packet(number++, body);
    ASSERT_EQ(Send(kOut, reply), failed_ ? "BE!" : "BE");
  }

  // Until a result has shown them, a last EOF that comes by itself is not awaited.
  void ShowEofs() {
    Send(kIn, Packet(0, "\4table"));
    Send(kOut, Packet(1, End(0)));
  }

 private:
  uint32_t Below(uint32_t limit) { return random_() % limit; }

  std::string End(char flags) const {
    return has_eofs_ ? "\xfe\0\0"s + flags + '\0' : "\xfe\0\0"s + flags + "\0\0\0"s;
  }

  void AddDefinitions(uint32_t count) {
    bodies_.insert(bodies_.end(), count, "\3def" + std::string(30, '\xfe'));
    if (has_eofs_) bodies_.push_back(End(8));
  }

  void AddPrepared() {
    const uint32_t columns = Below(3), parameters = Below(3);
    bodies_ = {"\0\1\0\0\0"s + Little(columns, 2) + Little(parameters, 2) + "\0\0\0"s};
    for (const uint32_t count : {parameters, columns}) {
      if (count != 0) AddDefinitions(count);
    }
  }

  void AddRows(char flags) {
    const std::array rows = {std::string(7, '\0'),
                             "\xfb"s,
                             "\0"s,
                             "\x40" + std::string(64, '\xff'),
                             "\x09" + Packet(1, "\xfe\0\0\0\0"s),
                             "\xff\xff\xff\1progress"s};
    for (uint32_t left = Below(9); left > 0; --left) bodies_.push_back(rows[Below(rows.size())]);
    failed_ = Below(4) == 0;
    bodies_.push_back(failed_ ? kTimeOut : End(flags));
  }

  void AddResult(char flags) {
    if (Below(3) == 0)
      return bodies_.push_back("\0\xfc\x08\x08\xfd\x08\x08\x08"s + flags + "\0\0\0"s);
    const bool cached = Below(3) == 0;  // MariaDB then leaves the columns out.
    bodies_.push_back(cached ? "\2\0"s : "\2");
    AddDefinitions(cached ? 0 : 2);
    AddRows(flags);
  }

  std::string Wrapped(const std::string& plain) {
    if (Below(3) == 0) return Little(plain.size()) + Little(0, 3) + plain;
    const std::string packed = packing_ == kZlib ? Deflated(plain) : Compress(plain);
    return Little(packed.size()) + Little(plain.size(), 3) + packed;
  }

  std::vector<std::string> Cut(const std::string& bytes) {
    std::vector<std::string> parts;
    for (size_t at = 0; at < bytes.size(); at += parts.back().size())
      parts.push_back(bytes.substr(at, 1 + Below(Below(2) != 0 ? 5 : 200)));
    return parts;
  }

  // The end must come with the last byte, and no sooner.
  std::string Send(Side side, std::string bytes) {
    if (packing_ != kPlain) {
      for (const std::string& part : Cut(std::exchange(bytes, ""))) bytes += Wrapped(part);
    }
    std::string words;
    for (const std::string& part : Cut(bytes)) {
      EXPECT_EQ(words.find('E'), words.npos);
      words += side == kIn ? server_.Reads(part) : server_.Writes(part);
    }
    return words;
  }

  std::mt19937 random_;
  Packing packing_;
  Server server_;
  bool has_eofs_;
  std::vector<std::string> bodies_;
  bool failed_ = false;
};

TEST(Mysql, EveryReplyEndsWithItsLastByteHoweverItIsCutOrPacked) {
  for (uint32_t seed = 0; seed < 100; ++seed) {
    for (const auto packing : {Conversation::kPlain, Conversation::kZlib, Conversation::kZstd}) {
      SCOPED_TRACE(fmt::format("seed {}, packing {}", seed, uint32_t{packing}));
      Conversation conversation(seed, packing);
      conversation.ShowEofs();
      for (int count = 0; count < 20; ++count)
        ASSERT_NO_FATAL_FAILURE(conversation.CheckAnExchange());
    }
  }
}

TEST(Mysql, ACompressedPacketIsNoCommand) {
  Server server = LoggedIn(Conversation::kZlib);
  const auto wrapped = [](const std::string& plain) {
    return Little(plain.size()) + Little(0, 3) + plain;
  };
  EXPECT_EQ(server.Reads(wrapped(kClose)), "goodbye");
  EXPECT_EQ(server.ByteByByte(kIn, wrapped(Packet(0, "\1"))), "goodbye");
  // Its plain length is the number of the command for the binary log.
  const std::string packed = Deflated(Packet(0, "\3select 123456"));
  EXPECT_EQ(server.Reads(Little(packed.size()) + Little(0x12, 3) + packed), "BE");
}

TEST(Mysql, APacketThatCannotBeUnpackedIsNoCommand) {
  Server server = LoggedIn(Conversation::kZlib);
  const auto wrapped = [](char plain_length, const std::string& body) {
    return Packet(0, body).insert(4, {plain_length, 0, 0});
  };
  EXPECT_EQ(server.Reads(wrapped(0x12, std::string(40, '\x12'))), "lost");
  server.Reads(wrapped(0, kSelect));
  EXPECT_EQ(server.Reads(wrapped(0, kClose)), "goodbye");
  EXPECT_EQ(server.ByteByByte(kIn, wrapped(0, Packet(0, "\1"))), "goodbye");
}

TEST(Mysql, AnEndThatIsMissedShiftsNoLaterReply) {
  Server server = LoggedIn();
  server.Reads(kSelect);
  EXPECT_EQ(server.Writes(Packet(1, "\1") + Packet(2, "a form that is not known")), "B");
  server.Reads(kSelect);
  EXPECT_EQ(server.Writes(kNoRows), "lost");
  EXPECT_EQ(server.Reads(kSelect), "BE");
  EXPECT_EQ(server.Writes(kNoRows), "BE");
}

TEST(Mysql, AnEofThatWasNotAwaitedBeginsNoReply) {
  Server server = LoggedIn();
  server.Reads(Packet(0, "\x16select 1") + kSelect);
  EXPECT_EQ(server.Writes(Packet(1, "\0\1\0\0\0\1\0\0\0\0\0\0"s) + Packet(2, "\3def")), "BE");
  EXPECT_EQ(server.Writes(Packet(3, "\xfe\0\0\2\0"s)), "control");
  EXPECT_EQ(server.Writes(kNoRows), "BE");
}

TEST(Mysql, InsideTlsTheLoginTellsOfCompression) {
  for (const size_t cut : {0, 4}) {
    Server server;
    const std::string login = Login(1 << 11 | Conversation::kZlib, 2);
    if (cut != 0) server.Reads(login.substr(0, cut));
    EXPECT_EQ(server.Reads(login.substr(cut)), "BE");
    EXPECT_TRUE(server.report.edges.at(0).incidental);
    server.Writes(Packet(3, std::string(7, '\0')));
    EXPECT_EQ(server.Reads(Little(kSelect.size()) + Little(0, 3) + kSelect), "BE");
    EXPECT_EQ(server.operation, "select ?");
  }
}

TEST(Mysql, AConflictWithAnotherTransactionIsAFailure) {
  Server server = LoggedIn();
  server.Reads(kSelect);
  EXPECT_EQ(server.Writes(Packet(1, "\xff\xfc\3#HY000Record has changed")), "BE!");
}

}  // namespace
}  // namespace stitch::framing
