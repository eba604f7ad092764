#include <gtest/gtest.h>

#include <map>

#include "trace/collector/framing/server_test.h"
#include "trace/collector/queues/queue_name.h"
#include "trace/collector/queues/steps.h"

namespace stitch::queues {
namespace {

using framing::Number;
using namespace std::string_literals;

// A client's end. Each step is written with its queue, and a letter for each message: the same for
// the same digest on any client, and a capital if the message came before.
class Client {
 public:
  Client() { end_.layer = framing::Layer(framing::kOut); }

  std::string Writes(std::string_view bytes) { return Take(framing::kOut, bytes); }
  std::string Reads(std::string_view bytes) { return Take(framing::kIn, bytes); }
  std::string Asks(std::string_view request, std::string_view reply) {
    const std::string first = Writes(request);
    return first + Reads(reply);
  }
  Client Another() const {
    Client other;
    other.letters_ = letters_;
    other.most = most;
    return other;
  }

  size_t most = SIZE_MAX;  // Bytes in a transfer, but for the first.

 private:
  std::string Take(framing::Side side, std::string_view bytes) {
    std::string words;
    while (!bytes.empty()) {
      const std::string_view part = bytes.substr(0, std::exchange(begun_, true) ? most : SIZE_MAX);
      bytes.remove_prefix(part.size());
      end_.Take(side, part.size(), {{0, part}});
      for (const Talk& talk : end_.report.talks) words += Words(talk);
    }
    return words;
  }

  std::string Words(const Talk& talk) {
    std::string words =
        fmt::format("{} {}", kQueueStepNames[static_cast<int>(talk.step)], talk.queue);
    for (const Message& message : talk.messages) {
      const char letter =
          letters_->try_emplace(message.digest, 'a' + letters_->size()).first->second;
      words += {' ', static_cast<char>(letter - (message.bits & kMessageCameBefore ? 32 : 0))};
    }
    return words + (talk.value != 0 ? fmt::format(" {}; ", talk.value) : "; ");
  }

  using Letters = std::map<uint64_t, char>;
  framing::Server end_;
  std::shared_ptr<Letters> letters_ = std::make_shared<Letters>();
  bool begun_ = false;
};

// Whole messages, and one byte at a time.
class QueueTalk : public testing::TestWithParam<size_t> {
 protected:
  QueueTalk() { producer.most = worker.most = GetParam(); }

  Client producer;
  Client worker = producer.Another();
};
INSTANTIATE_TEST_SUITE_P(Transfers, QueueTalk, testing::Values(SIZE_MAX, 1));

std::string Bulk(std::string_view text) { return fmt::format("${}\r\n{}\r\n", text.size(), text); }
std::string List(const std::vector<std::string>& parts) {
  return fmt::format("*{}\r\n{}", parts.size(), fmt::join(parts, ""));
}
std::string Words(std::vector<std::string> words) {
  for (std::string& word : words) word = Bulk(word);
  return List(words);
}

TEST_P(QueueTalk, ARedisListsMessagesAreKnownByTheirBytes) {
  EXPECT_EQ(producer.Asks(Words({"LPUSH", "mail", "one", "two"}), ":7\r\n"), "put mail a b 7; ");
  EXPECT_EQ(producer.Asks(Words({"rpush", "sms", "one"}), ":1\r\n"), "put sms c 1; ");
  EXPECT_EQ(producer.Asks(Words({"LPUSH", "mail", "one"}), "-OOM\r\n"), "");
  EXPECT_EQ(producer.Asks(Words({"SET", "mail", "one"}), "+OK\r\n"), "");
  EXPECT_EQ(
      worker.Asks(Words({"BRPOP", "sms", "mail", "mail\006\0263", "1"}), Words({"mail", "two"})),
      "fetch sms 1; fetch mail 1; take mail b; ");
  EXPECT_EQ(worker.Asks(Words({"LMOVE", "mail", "doing", "RIGHT", "LEFT"}), Bulk("one")),
            "fetch mail; take mail a; ");
  EXPECT_EQ(worker.Asks(Words({"RPOP", "mail"}), "$-1\r\n"), "fetch mail; take mail; ");
}

TEST_P(QueueTalk, ARedisTransactionPutsOnlyWhenItRuns) {
  producer.Asks(Words({"PING"}), "+PONG\r\n");
  const std::string begun =
      Words({"MULTI"}) + Words({"HSET", "job", "a", "b"}) + Words({"RPUSH", "mail", "one"});
  const std::string queued = "+OK\r\n+QUEUED\r\n+QUEUED\r\n";
  EXPECT_EQ(producer.Asks(begun + Words({"DISCARD"}), queued + "+OK\r\n"), "");
  EXPECT_EQ(producer.Asks(begun + Words({"EXEC"}), queued + "*-1\r\n"), "");
  EXPECT_EQ(producer.Asks(begun + Words({"EXEC"}), queued + "*2\r\n:1\r\n:3\r\n"),
            "put mail a 3; ");
}

TEST_P(QueueTalk, ARedisStreamsMessagesAreKnownByTheirIds) {
  for (const auto& [id, said] : {std::pair("5-0", "put mail a; "), {"5-1", "put mail b; "}})
    EXPECT_EQ(producer.Asks(Words({"XADD", "mail", "*", "to", "me"}), Bulk(id)), said);
  const auto entry = [](const char* id) { return List({Bulk(id), Words({"to", "me"})}); };
  EXPECT_EQ(worker.Asks(Words({"XREADGROUP", "GROUP", "streams", "w", "BLOCK", "0", "STREAMS",
                               "mail", ">"}),
                        List({List({Bulk("mail"), List({entry("5-0"), entry("5-1")})})})),
            "fetch mail 1; take mail a b; ");
  EXPECT_EQ(worker.Asks(Words({"XACK", "mail", "g", "5-1"}), ":1\r\n"), "ack mail b; ");
  EXPECT_EQ(worker.Asks(Words({"XAUTOCLAIM", "mail", "g", "w", "100", "0"}),
                        List({Bulk("0-0"), List({entry("5-0")}), List({})})),
            "fetch mail; take mail A; ");
}

std::string Frame(char type, const std::string& payload) {
  return type + Number(1, 2) + Number(payload.size(), 4) + payload + "\xce";
}
std::string Short(std::string_view text) { return Number(text.size(), 1).append(text); }
std::string Tag(uint32_t tag) { return Number(0, 4) + Number(tag, 4); }
std::string Basic(int method, const std::string& fields) {
  return Frame(1, Number(60, 2) + Number(method, 2) + fields);
}
std::string Content(const std::string& body, const std::string& headers = "") {
  return Frame(2, Number(60 << 16, 4) + Tag(body.size()) + Number(1 << 13, 2) +
                      Number(headers.size(), 4) + headers) +
         Frame(3, body.substr(0, 1)) + Frame(3, body.substr(1));
}

TEST(AmqpTalk, AcknowledgesByTag) {
  Client producer;
  Client worker = producer.Another();
  for (Client* client : {&producer, &worker}) client->Writes("AMQP\0\0\x09\x01"s);
  const std::string address = Short("") + Short("mail");
  const auto publish = [&](const char* body) {
    return Basic(40, Number(0, 2) + address + '\0') + Content(body);
  };
  const auto deliver = [&](uint32_t tag, char again, const char* body) {
    return Basic(60, Short("me") + Tag(tag) + again + address) + Content(body, "added");
  };
  EXPECT_EQ(producer.Writes(publish("one") + publish("two")), "put mail a; put mail b; ");
  EXPECT_EQ(worker.Reads(deliver(1, 0, "one")), "deliver mail a; ");
  worker.most = 1;
  EXPECT_EQ(worker.Reads(deliver(2, 0, "two") + deliver(3, 1, "one")),
            "deliver mail b; deliver mail A; ");
  EXPECT_EQ(worker.Writes(Basic(90, Tag(3) + '\1')), "reject mail a; ");
  EXPECT_EQ(worker.Writes(Basic(80, Tag(2) + '\1')), "ack mail a; ack mail b; ");
  EXPECT_EQ(worker.Writes(Basic(80, Tag(2) + '\0')), "");
}

// A content frame's first bytes pass for those of a long frame of HTTP/2.
TEST(AmqpTalk, APublisherIsFollowedFromWhicheverFrameIsSeenFirst) {
  const std::array frames = {Basic(40, Number(0, 2) + Short("") + Short("mail") + '\0'),
                             Frame(2, Number(60 << 16, 4) + Tag(3) + Number(0, 2)),
                             Frame(3, "one")};
  for (size_t first = 0; first < frames.size(); ++first) {
    Client producer;
    for (const std::string& frame : std::span(frames).subspan(first)) producer.Writes(frame);
    std::string said;
    for (const std::string& frame : frames) said += producer.Writes(frame);
    EXPECT_EQ(said, "put mail a; ") << first;
  }
}

std::string Sized(const std::string& bytes) { return Number(bytes.size(), 4) + bytes; }
std::string Request(int kind, int version, const std::string& body) {
  return Sized(Number(kind, 2) + Number(version, 2) + Number(9, 4) + Number(2, 2) + "me" + body);
}
std::string Partition(const std::string& fields) {
  return Number(1, 4) + Number(4, 2) + "mail" + Number(1, 4) + Number(3, 4) + fields;
}
std::string Records(uint32_t first, uint32_t count) {
  return Tag(first) + Sized(Number(0, 4) + '\2' + Number(0, 4) + Number(0, 2) +
                            Number(count - 1, 4) + std::string(60, 'x'));
}

TEST_P(QueueTalk, KafkasRecordsAreKnownByTheirOffsets) {
  const std::string write = Number(0xffff, 2) + Number(1, 2) + Number(0, 4);
  EXPECT_EQ(producer.Asks(
                Request(0, 3, write + Partition(Sized(Records(0, 3)))),
                Sized(Number(9, 4) + Partition(Number(0, 2) + Tag(40) + Tag(0)) + Number(0, 4))),
            "put mail a b c; ");
  const std::string limits = Number(-1, 4) + std::string(13, 0);
  const std::string cut_off = Records(43, 2).substr(0, 50);
  EXPECT_EQ(worker.Asks(Request(1, 4, limits + Partition(Tag(41) + Number(0, 4))),
                        Sized(Number(9, 4) + Number(0, 4) +
                              Partition(std::string(18, 0) + Number(-1, 4) +
                                        Sized(Records(40, 3) + cut_off)))),
            "deliver mail b c; ");
}

TEST(QueueName, DataIsMasked) {
  framing::Routes routes;
  EXPECT_EQ(QueueName("rq:queue:orders", routes).pattern, "rq:queue:orders");
  EXPECT_EQ(QueueName("orders:4711:events", routes).pattern, "orders:*:events");
  EXPECT_EQ(QueueName("orders:ann@example.com", routes).pattern, "orders:*");
  EXPECT_FALSE(QueueName("zoltan", routes).pattern == "zoltan" &&
               QueueName("zoltan", routes).may_leave);
}

std::vector<MessageMark> Marks(const std::vector<Event>& events) {
  std::vector<MessageMark> marks;
  for (const Event& event : events) {
    if (event.type == Type::kMessage) marks.push_back(MarkOf(event));
  }
  return marks;
}

TEST(QueueSteps, AMarkNeedsTheSecret) {
  const auto mark = [](const std::string& secret) {
    Steps steps;
    steps.UseSecret(secret);
    Talk talk{.messages = {Message::OfBytes("mail", "one", 3)}};
    std::vector<Event> events;
    steps.Add({}, 1, 2, talk, events);
    return Marks(events).at(0);
  };
  EXPECT_EQ(mark(""), 0);
  EXPECT_EQ(mark("ours"), mark("ours"));
  EXPECT_NE(mark("ours"), mark("theirs"));
}

TEST(QueueSteps, APipeCarriesTheMessageWhoseIdItRepeats) {
  const std::string parent = "11111111-2222-3333-4444-555555555555";
  const std::array<std::string, 2> ids = {"aaaaaaa1" + parent.substr(8),
                                          "bbbbbbb2" + parent.substr(8)};
  Steps steps;
  steps.UseSecret("ours");
  Talk talk{QueueStep::kTake};
  for (const std::string& id : ids) {
    const std::string bytes = fmt::format(R"({{"root": "{}", "id": "{}"}})", parent, id);
    talk.messages.emplace_back(Message::OfBytes("mail", bytes, bytes.size())).NoteContent(bytes);
  }
  std::vector<Event> taken, handed;
  steps.Add({}, 1, 2, talk, taken);
  steps.AddPipeWrite({}, 100, 1, "a line for the log", handed);
  steps.AddPipeWrite({}, 100, 7, ids[0], handed);
  EXPECT_TRUE(handed.empty());
  steps.AddPipeWrite({}, 100, 1, "$" + parent + "$" + ids[1], handed);
  EXPECT_EQ(Marks(handed), std::vector{Marks(taken)[1]});
  EXPECT_EQ(handed.back().flags, 0);
}

}  // namespace
}  // namespace stitch::queues
