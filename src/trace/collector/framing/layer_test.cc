#include "trace/collector/framing/layer.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "trace/collector/framing/holes.h"
#include "trace/collector/framing/server_test.h"

namespace stitch::framing {
namespace {

using namespace std::string_literals;

std::string Repeated(const std::string& text, int times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

const std::string kGet = "GET /a HTTP/1.1\r\nHost: a\r\n\r\n";
const std::string kOk = "HTTP/1.1 200 OK\r\ncontent-LENGTH: 2\r\n\r\nok";
const std::string kChunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";

TEST(Http1, CountsPipelinedRequestsAndKnowsWhichRepliesHaveNoBody) {
  Server server;
  EXPECT_EQ(server.Reads(kGet + "HEAD / HTTP/1.1\r\n\r\n" + kGet + kGet), "BE BE BE BE");
  EXPECT_EQ(server.report.edges[1].position, kGet.size());
  EXPECT_EQ(server.Writes(kOk + "HTTP/1.1 404 No\r\nContent-Length: 9\r\n\r\n" +
                          "HTTP/1.1 304 Same\r\n\r\nHTTP/1.1 503 No\r\nContent-Length: 1\r\n\r\n"),
            "BE BE? BE B");
  EXPECT_EQ(server.Writes("x"), "E!");
}

TEST(Http1, KnowsAReplyThatOnlyTheCloseWillEnd) {
  Server server;
  server.Reads("GET / HTTP/1.1\r\n\r\n");
  server.Writes("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nok");
  EXPECT_FALSE(server.layer.reply_ends_by_close());
  server.Writes("ok");
  server.Reads("GET / HTTP/1.1\r\n\r\n");
  server.Writes("HTTP/1.1 200 OK\r\n\r\nok");
  EXPECT_TRUE(server.layer.reply_ends_by_close());
}

TEST(Http1, FollowsBodiesHoweverTheyAreCut) {
  Server server;
  EXPECT_EQ(server.Reads("POST /a HTTP/1.1\r\nContent-Length: 28\r\nExpect: 100-continue\r\n\r\n"),
            "B");
  EXPECT_EQ(server.Writes("HTTP/1.1 100 Continue\r\n\r\n"), "control");
  EXPECT_EQ(server.ByteByByte(kIn, kGet), "E");
  EXPECT_EQ(server.ByteByByte(kOut, kChunked + "5;x\r\n0\r\n\r\n\r\n0\r\nA: b\r\n\r\n"), "BE");
  EXPECT_EQ(server.ByteByByte(kIn, kGet), "BE");
}

TEST(Http1, FindsTheEndOfChunksThatWereNotCopied) {
  Server server;
  server.Reads(kGet);
  const std::string chunks = Repeated("3\r\nabc\r\n", 1000);
  EXPECT_EQ(server.WritesHeadAndTail(kChunked + chunks), "B");
  EXPECT_EQ(server.WritesHeadAndTail(chunks + "0\r\n\r\n"), "E");
  EXPECT_EQ(server.layer.Order(kOut), COPY_HEAD);
}

TEST(Http1, FindsTheEndOfUncopiedChunksThatIsReadByteByByte) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.WritesHeadAndTail(kChunked + Repeated("3\r\nabc\r\n", 1000)), "B");
  EXPECT_EQ(server.ByteByByte(kOut, "3\r\nabc\r\n0\r\n\r\n"), "E");
  server.Reads(kGet);
  EXPECT_EQ(server.Writes(kOk), "BE");
}

TEST(Http1, TakesNoLaterRepliesEndForThatOfUncopiedChunks) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.WritesHeadAndTail(kChunked + Repeated("3\r\nabc\r\n", 1000)), "B");
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("0\r\n\r\n" + kChunked + "3\r\nabc\r\n0\r\n\r\n"), "lost");
}

TEST(Http1, LeavesRepliesToTheKernelWhileTheyComeWhole) {
  Server server;
  server.Reads(kGet);
  server.Writes(kOk);
  EXPECT_EQ(server.layer.Order(kOut), COPY_STATUS);
  EXPECT_EQ(server.layer.Order(kIn), COPY_REQUEST);
  server.Reads(kGet);
  EXPECT_EQ(server.WritesWholeReply(503, 100), "BE!");
  // A body that holds a reply is only a body.
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n"), "B");
  EXPECT_EQ(server.layer.Order(kOut), COPY_HEAD);
  EXPECT_EQ(server.WritesWholeReply(503, 100), "E");
  EXPECT_EQ(server.WritesWholeReply(200, 100), "lost");
}

TEST(Http1, AsksForMoreOnceHeadersWereTooLong) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(
      server.WritesHeadAndTail("HTTP/1.1 204 OK\r\nA: " + std::string(3000, 'a') + "\r\n\r\n"),
      "B lost");
  EXPECT_EQ(server.layer.Order(kOut), COPY_MOST);
  EXPECT_EQ(server.Reads(kGet), "BE");
}

TEST(Http1, ARequestWhoseHeadWasNotAllCopiedStillGetsItsStatus) {
  const std::string filler(3000, 'a');
  for (const std::string& start :
       {"GET /pay HTTP/1.1\r\nCookie: " + filler, "GET /pay?" + filler + " HTTP/1.1"}) {
    Server server;
    server.Reads(kGet);
    server.Writes(kOk);
    EXPECT_EQ(server.ReadsHead(start + "\r\nContent-Length: 4\r\n\r\n"), "BE");
    EXPECT_TRUE(server.report.heads.at(0).target.starts_with("/pay"));
    EXPECT_EQ(server.Reads("body"), "");
    EXPECT_EQ(server.Writes("HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n"), "BE!");
    EXPECT_EQ(server.Reads(kGet), "BE");
  }
}

TEST(Http1, NotesEveryKindOfTraceId) {
  for (const std::string header :
       {"Traceparent: 00-12345678-1", "b3: 12345678", "X-B3-TraceId: 12345678",
        "Uber-Trace-Id: 12345678:1", "x-amzn-trace-id: Root=12345678",
        "x-cloud-trace-context: 12345678/1", "x-datadog-trace-id: 12345678"}) {
    Server server;
    server.Reads("GET / HTTP/1.1\r\n" + header + "\r\n\r\n");
    EXPECT_NE(server.report.heads.at(0).marks[links::kTrace], 0) << header;
  }
}

TEST(Http1, SaysWhetherAReplyHasALength) {
  Server server;
  server.Reads(kGet + kGet);
  server.Writes(kOk.substr(0, kOk.size() - 1));
  EXPECT_TRUE(server.report.edges.at(0).bounded);
  server.Writes("k" + kChunked);
  EXPECT_FALSE(server.report.edges.at(1).bounded);
}

TEST(Http1, AWebSocketAnswersNothing) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("HTTP/1.1 101 S\r\nUpgrade: websocket\r\n\r\n\x81\1a"), "BE push");
  EXPECT_EQ(server.Reads(kGet), "");
  EXPECT_EQ(server.layer.Order(kIn), COPY_NOTHING);
  Server late;
  EXPECT_EQ(late.Writes("\x81\1a") + late.Writes("\x81\1a") + late.Writes("\x81\1a"), "push");
}

TEST(Http1, ServerSentEventsAreFurtherMessages) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: a\n\n"),
            "BM");
  EXPECT_EQ(server.Writes("data: b\n\n"), "M");
}

TEST(Http1, APartOfAHeadIsNoReplyYet) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("HTTP/1.1 "), "control");
  EXPECT_EQ(server.Writes("200 OK\r\nContent-Length: 2\r\n"), "control");
  EXPECT_EQ(server.Writes("\r\no"), "B");
  EXPECT_TRUE(server.layer.in_exchange());
  EXPECT_EQ(server.Writes("k"), "E");
  EXPECT_FALSE(server.layer.in_exchange());
}

TEST(Http1, ARequestMayFollowOneWhoseBodyWasRefused) {
  for (const std::string body : {"Content-Length: 5", "Transfer-Encoding: chunked"}) {
    Server server;
    EXPECT_EQ(server.Reads("POST / HTTP/1.1\r\n" + body + "\r\n\r\n"), "B");
    EXPECT_EQ(server.Writes(kOk), "BE");
    EXPECT_EQ(server.Reads(kGet), "BE");
  }
}

TEST(Http1, AReplyToNoRequestStartsTheCountAgain) {
  Server late;
  EXPECT_EQ(late.Reads(kGet), "BE");
  EXPECT_EQ(late.Writes(kOk + kOk), "BE lost");
  EXPECT_EQ(late.Reads(kGet), "BE");
  EXPECT_EQ(late.Writes(kOk), "BE");
}

TEST(Http1, AReplyMayOvertakeTheWriteOfItsRequest) {
  Server client;
  EXPECT_EQ(client.Writes(kGet), "BE");
  EXPECT_EQ(client.Take(kIn, kOk.size(), {{0, kOk}}, kGet.size()), "BE");
  EXPECT_EQ(client.Take(kIn, kOk.size(), {{0, kOk}}, 2 * kGet.size()), "BE");
  EXPECT_EQ(client.Writes(kGet), "BE");
  // So none is open.
  EXPECT_EQ(client.Take(kIn, kOk.size(), {{0, kOk}}, 2 * kGet.size()), "lost");
}

std::string Frame(uint8_t type, uint8_t flags, uint32_t stream, const std::string& payload) {
  return Number(payload.size(), 3) + Number(type, 1) + Number(flags, 1) + Number(stream, 4) +
         payload;
}

std::string Field(const std::string& name, const std::string& value) {
  return "\x40" + Number(name.size(), 1) + name + Number(value.size(), 1) + value;
}

const std::string kPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + Frame(4, 0, 0, "");
const std::string kMessage = "\0\0\0\0\2ab"s;

std::string Call(uint32_t stream) {
  return Frame(1, 4, stream, "\x83" + Field(":path", "/a.B/C")) + Frame(0, 1, stream, kMessage);
}

TEST(Http2, TellsStreamsApartHoweverFramesAreCut) {
  Server server;
  EXPECT_EQ(server.Reads(kPreface), "control");
  EXPECT_EQ(server.ByteByByte(kIn, Call(1) + Call(3)), "B1E1B3E3");
  EXPECT_EQ(server.Writes(Frame(4, 0, 0, "") + Frame(4, 1, 0, "")), "control");
  EXPECT_EQ(
      server.ByteByByte(kOut, Frame(1, 4, 3, "\x88") + Frame(0, 0, 3, kMessage.substr(0, 6)) +
                                  Frame(0, 0, 3, "b") + Frame(0, 8, 3, "\1" + kMessage + "p") +
                                  Frame(1, 5, 1, "\x88" + Field("grpc-status", "5")) +
                                  Frame(1, 5, 3, Field("grpc-status", "14"))),
      "B3M3BE1?E3!");
}

TEST(Http2, ReadsAHeadThatIsPaddedAndContinued) {
  Server server;
  const std::string block = "\x82" + Field(":path", "/a?b");
  EXPECT_EQ(server.Reads(kPreface + Frame(1, 0x29, 1, "\2prior" + block.substr(0, 4) + "pp") +
                         Frame(9, 4, 1, block.substr(4))),
            "BE1");
  EXPECT_EQ(server.report.heads[0].method + server.report.heads[0].target, "GET/a?b");
}

TEST(Http2, KnowsGrpcByItsContentType) {
  const auto is_grpc = [](const std::string& start, const std::string& fields) {
    Server server;
    server.Reads(start + Frame(1, 4, 1, "\x83" + Field(":path", "/Users/alice") + fields));
    return server.report.heads.at(0).is_grpc;
  };
  EXPECT_EQ(is_grpc(kPreface, Field("content-type", "application/grpc+proto")), true);
  EXPECT_EQ(is_grpc(kPreface, Field("content-type", "application/json")), false);
  EXPECT_EQ(is_grpc(kPreface, ""), false);
}

TEST(Http2, TellsWhichRepliesOweAnEndAndHowTheyGoOn) {
  const auto words = [](const std::string& fields) {
    Server server;
    server.Reads(kPreface + Call(1));
    server.Writes(Frame(4, 0, 0, "") + Frame(1, 4, 1, "\x88" + fields));
    const Edge head = server.report.edges.at(0);
    std::string found = head.bounded ? "bounded" : head.chunked ? "chunked" : "open";
    for (int part = 0; part < 6; ++part) {
      server.time += 100 * kMillisecond;
      found += server.Writes(Frame(0, 0, 1, "data"));
    }
    return found;
  };
  EXPECT_EQ(words(Field("content-length", "900")), "bounded11");
  EXPECT_EQ(words(Field("content-length", "900000")), "chunked11");
  EXPECT_EQ(words(Field("content-type", "text/html")), "chunked11");
  EXPECT_EQ(words(Field("content-type", "text/event-stream")), "open");
  EXPECT_EQ(words(Field("content-type", "application/grpc")), "open");

  Server late;
  late.Reads(Call(91) + Call(93));
  late.Writes(Frame(6, 0, 0, "pingping") + Frame(1, 4, 93, "\x88\xc5"));
  EXPECT_FALSE(late.report.edges.at(0).chunked);
}

TEST(Http2, CancelsOnlyWhatIsOpen) {
  Server server;
  server.Reads(kPreface + Call(1) + Call(3) + Call(5) + Frame(1, 4, 7, "\x83"));
  EXPECT_EQ(server.Reads(Frame(3, 0, 1, Number(8, 4))), "R1");
  EXPECT_EQ(server.Writes(Frame(6, 1, 0, "pingping") + Frame(1, 5, 1, "\x88")), "");
  EXPECT_EQ(server.Writes(Frame(1, 5, 7, "\x88") + Frame(3, 0, 7, Number(0, 4))), "BE7");
  EXPECT_EQ(server.Writes(Frame(7, 0, 0, Number(3, 4) + Number(0, 4))), "R5");
  EXPECT_EQ(server.report.edges.at(0).flags, kFrameReset | kFrameGoodbye);
  EXPECT_EQ(server.Reads(Call(9)), "");
  EXPECT_EQ(server.Writes(Frame(1, 5, 3, "\x88")), "BE3");
  EXPECT_EQ(server.Reads(Frame(7, 0, 0, Number(0, 4) + Number(0, 4))), "goodbye");
}

TEST(Http2, TellsACancelAtTheDeadlineFromAnEarlierOne) {
  const auto code = [](const std::string& fields, Nanos after) {
    Server server;
    server.Reads(kPreface + Frame(1, 4, 1, "\x83" + fields));
    server.time += after;
    EXPECT_EQ(server.Reads(Frame(3, 0, 1, Number(8, 4))), "R1");
    return server.report.edges.at(0).code;
  };
  EXPECT_EQ(code(Field("grpc-timeout", "300m"), 299 * kMillisecond), kDeadlineExceeded);
  EXPECT_EQ(code(Field("grpc-timeout", "299950u"), 300 * kMillisecond), kDeadlineExceeded);
  EXPECT_EQ(code(Field("grpc-timeout", "1S"), 300 * kMillisecond), 0);
  EXPECT_EQ(code(Field("grpc-timeout", "99999999H"), kSecond), 0);
  EXPECT_EQ(code("", 60 * kSecond), 0);
}

TEST(Http2, AnIdleConnectionIsKnownByOnePing) {
  EXPECT_EQ(Server().Reads(Frame(6, 0, 0, "pingping")), "control");
}

TEST(Http2, ALateStartLearnsWhatIsSentInFull) {
  Server late;
  EXPECT_EQ(late.Reads(Frame(1, 4, 91, "\x83\xc5") + Frame(0, 1, 91, kMessage)), "B91 E91");
  EXPECT_EQ(late.report.heads_used, 0);
  late.Reads(Call(93));
  EXPECT_EQ(late.Reads(Frame(1, 5, 95, "\x83\xbe\xc6")), "BE95");
  EXPECT_EQ(late.report.heads[0].target, "/a.B/C");
}

TEST(Http2, ANumberUnderAnUnknownNameDoesNotOverruleHttpsStatus) {
  Server late;
  late.Reads(Call(91) + Call(93) + Call(95));
  // Such as a proxy's count of milliseconds, after a 204 and after a 500.
  EXPECT_EQ(late.Writes(Frame(1, 5, 93, "\x89\x7f\x05\00214") + Frame(6, 0, 0, "pingping")),
            "BE93");
  EXPECT_EQ(late.Writes(Frame(1, 5, 95, "\x8e\x7f\x06\0010")), "BE95!");
}

TEST(Http2, ANumberUnderAnUnknownNameIsAStatusOnlyWhereOneWouldStand) {
  const auto end_of = [](const std::string& before, const std::string& trailers) {
    Server late;
    late.Reads(Call(91) + Call(93));
    late.Writes(Frame(6, 0, 0, "pingping") + before);
    return late.Writes(Frame(1, 5, 93, trailers));
  };
  const std::string answer = Frame(1, 4, 93, "\x88\xc5") + Frame(0, 0, 93, kMessage);
  const std::string old = "\xc6", fourteen = "\x7f\x05\00214", text = "\x7f\x07\4down";
  EXPECT_EQ(end_of(answer, old + old + fourteen), "E93");
  EXPECT_EQ(end_of(answer, fourteen + old), "E93");
  EXPECT_EQ(end_of("", "\x88" + old + old + old + fourteen), "BE93");
  EXPECT_EQ(end_of(answer, fourteen), "E93!");
  EXPECT_EQ(end_of(answer, fourteen + text), "E93!");
  EXPECT_EQ(end_of("", "\x88" + old + fourteen + old), "BE93!");
}

TEST(Http2, AnswersTheRequestThatAskedForIt) {
  Server server;
  server.Reads(kGet);
  EXPECT_EQ(server.Writes("HTTP/1.1 101 S\r\nUpgrade: h2c\r\n\r\n" + Frame(4, 0, 0, "")),
            "control");
  EXPECT_EQ(server.report.edges.at(0).framing, Framing::kHttp2);
  EXPECT_EQ(server.Reads(kPreface), "control");
  EXPECT_EQ(server.Writes(Frame(1, 5, 1, "\x8e")), "BE1!");
  EXPECT_EQ(server.Reads(Call(3)), "B3 E3");
}

TEST(Http2, FollowsA101ThatNamesNoProtocolIfTheRequestDid) {
  for (const auto& [asked, answered, framing] :
       {std::tuple{"h2c", "", Framing::kHttp2},
        {"websocket", "", Framing::kPush},
        {"h2c, websocket", "Upgrade: websocket\r\n", Framing::kPush}}) {
    Server server;
    server.Reads(fmt::format("HEAD / HTTP/1.1\r\nUpgrade: {}\r\n\r\n", asked));
    server.Writes(fmt::format("HTTP/1.1 101 S\r\n{}\r\n", answered));
    EXPECT_EQ(server.layer.framing(), framing) << asked;
  }
}

TEST(Http2, AHeadTellsItsStatusUnlessThatIsGrpcs200) {
  for (const auto& [head, outcome] : {std::pair{Field(":status", "503"), "failed: 503"},
                                      {"\x88", "ok"},
                                      {"\x88" + Field("content-type", "application/grpc"), ""}}) {
    Server server;
    server.Reads(kPreface + Call(1));
    server.Writes(Frame(4, 0, 0, "") + Frame(4, 1, 0, ""));
    EXPECT_EQ(server.Writes(Frame(1, 4, 1, head)), "B1");
    EXPECT_EQ(server.Reads(Frame(3, 0, 1, Number(8, 4))), "R1");
    EXPECT_EQ(server.outcome, outcome);
  }
}

TEST(Http2, AReplyThatEndsShortOfItsLengthIsBrokenOff) {
  for (const auto& [body, last] : {std::pair{"abc", "R1"}, {"abcd", "E1"}, {"", "E1"}}) {
    Server server;
    server.Reads(kPreface + Call(1));
    server.Writes(Frame(4, 0, 0, "") + Frame(1, 4, 1, "\x88" + Field("content-length", "4")));
    EXPECT_EQ(server.Writes(Frame(0, 1, 1, body)), last);
  }
}

TEST(Http2, APrefaceIsToldThoughAPartOfAHeadComesWithIt) {
  Server server;
  EXPECT_EQ(server.Reads(kPreface + Call(1).substr(0, 12)), "control");
  EXPECT_EQ(server.Reads(Call(1).substr(12)), "B1 E1");
}

TEST(Http2, PayloadThatLooksLikeAHeaderIsNotReported) {
  Server late;
  EXPECT_EQ(late.Reads(Frame(1, 5, 0x34313131, "\x82") + "4111 1111 1111"), "");
  EXPECT_EQ(late.layer.framing(), Framing::kUnknown);
}

TEST(Http2, FindsItsPlaceAgain) {
  Server server;
  server.Reads(kPreface + Call(1));
  EXPECT_EQ(server.Take(kIn, 100, {}), "lost");
  EXPECT_EQ(server.Reads(Call(5)), "B5 E5");
}

TEST(Http2, StreamsThatNeverEndTakeBoundedMemory) {
  Server server;
  server.Reads(kPreface);
  for (uint32_t stream = 1; stream < 400'000; stream += 2)
    server.Reads(Frame(1, 4, stream, "\x82"));
  EXPECT_LT(server.layer.Footprint(), 2 << 20);
}

std::string Record(uint8_t type, const std::string& body) {
  return Number(type, 1) + "\3\3" + Number(body.size(), 2) + body;
}

std::string Sealed(size_t bytes) { return Record(23, std::string(bytes, 'x')); }

void Greet(Server& server) {
  EXPECT_EQ(server.Reads(Record(22, "hello")), "control");
  EXPECT_EQ(server.Writes(Record(22, std::string(38, 'x') + "\0\x13\1"s) + Sealed(900)), "control");
}

TEST(Tls, ARequestThatComesWithTheEndOfTheHandshakeIsData) {
  Server server;
  Greet(server);
  EXPECT_EQ(server.Reads(Record(20, "\1") + Sealed(53) + Sealed(53)), "");
  EXPECT_EQ(server.layer.Order(kIn), COPY_SHORT);
}

TEST(Tls, WhatAServerWritesBeforeItHasAWholeRecordOfDataIsNoReply) {
  Server server;
  Greet(server);
  const std::string request = Sealed(16'000);
  EXPECT_EQ(server.Reads(Sealed(53) + request.substr(0, 500)), "");
  EXPECT_EQ(server.layer.Order(kOut), COPY_MOST);
  EXPECT_EQ(server.Writes(Sealed(250) + Sealed(250)), "control");
  EXPECT_EQ(server.Reads(request.substr(500)) + server.Writes(Sealed(250)), "");
  EXPECT_EQ(server.layer.Order(kOut), COPY_SHORT);
}

TEST(Tls, AFirstMessageMayHaveTheSizeOfAnAlert) {
  Server server;
  Greet(server);
  server.Reads(Sealed(53));
  EXPECT_EQ(server.Reads(Sealed(19)) + server.Writes(Sealed(30)), "");
  EXPECT_EQ(server.Reads(Sealed(19)), "goodbye");
}

TEST(Tls, TwoBytesThatAProbeHasSeenAreNoGoodbye) {
  Server server;
  Greet(server);
  server.Reads(Sealed(53) + Sealed(100));
  const std::string record = Sealed(19);
  const Piece piece{0, record};
  server.layer.Take(
      {kOut, server.layer.next_position(kOut), 24, {&piece, 1}, false, false, 0, false, 0, true},
      {}, server.report);
  EXPECT_TRUE(server.report.edges.empty());
  EXPECT_EQ(server.Writes(record), "goodbye");
}

TEST(Tls, AnAlertThatComesWithTheEndOfTheHandshakeIsAGoodbye) {
  Server server;
  Greet(server);
  EXPECT_EQ(server.Reads(Sealed(53) + Sealed(19)), "goodbye");
  EXPECT_EQ(server.Writes(Sealed(250)), "control");
}

TEST(Tls, AnAlertInPlaceOfTheClientsFinishedBreaksOffTheHandshake) {
  Server server;
  Greet(server);
  EXPECT_EQ(server.Reads(Record(20, "\1") + Sealed(19)), "goodbye");
  EXPECT_EQ(server.report.edges.at(0).code, CodeOfHandshake(true));
}

TEST(Tls, AFatalAlertBeforeThereAreKeysTellsItsReason) {
  Server server;
  Greet(server);
  server.ByteByByte(kIn, Record(21, "\2\55"));
  EXPECT_EQ(server.outcome, "failed: TLS alert certificate_expired");
  Server strict;
  strict.Reads(Record(22, "hello"));
  strict.Writes(Record(21, "\1\160"));
  EXPECT_EQ(strict.outcome, "");
  strict.Writes(Record(21, "\2\106"));
  EXPECT_EQ(strict.report.edges.at(0).code, CodeOfHandshake(false, 70));
}

TEST(Tls, AClientsCertificateAndTheServersTicketsAreSetUp) {
  Server server;
  Greet(server);
  for (const std::string& record : {Sealed(700), Sealed(96), Sealed(53)}) {
    EXPECT_EQ(server.Reads(record.substr(0, 5)), "control");
    EXPECT_EQ(server.Reads(record.substr(5)), "control");
  }
  EXPECT_EQ(server.Writes(Sealed(250)), "control");
  EXPECT_EQ(server.Reads(Sealed(96)) + server.Writes(Sealed(250)), "");
  EXPECT_EQ(server.Reads(Sealed(19)), "goodbye");
}

const std::string kQuery = Message('Q', "SELECT 1\0"s);
const std::string kExecute = Message('B', "b") + Message('E', "e");
const std::string kReady = Message('Z', "I");
const std::string kDone = Message('2') + Message('C', "c");

TEST(Postgres, LoginNoticesAndGoodbyeAreNoRequests) {
  Server server;
  EXPECT_EQ(server.Reads(Number(8, 4) + Number(80877103, 4)), "control");
  EXPECT_EQ(server.Writes("N"), "control");
  EXPECT_EQ(server.Reads(Number(9, 4) + Number(3 << 16, 4) + "u"), "control");
  EXPECT_EQ(server.Writes(Message('R', "r")), "control");
  EXPECT_EQ(server.Reads(Message('p', "secret")), "control");
  EXPECT_EQ(server.Writes(Message('R', "r") + Message('K', "k") + kReady), "control");
  EXPECT_EQ(server.Reads(kQuery), "BE");
  EXPECT_EQ(server.ByteByByte(kOut, Message('E', "SERROR\0C40P01\0"s) + kReady), "BE!");
  EXPECT_EQ(server.Writes(Message('A', "news")), "control");
  EXPECT_EQ(server.Reads(Message('X')), "goodbye");
}

TEST(Postgres, ARefusedLoginTellsItsCode) {
  const auto outcome_of = [](const std::string& code) {
    Server server;
    server.Reads(Number(9, 4) + Number(3 << 16, 4) + "u");
    server.ByteByByte(kOut, Message('E', "SFATAL\0VFATAL\0C"s + code + '\0'));
    return server.outcome;
  };
  EXPECT_EQ(outcome_of("53300"), "failed: PostgreSQL error 53300");
  EXPECT_EQ(outcome_of("28P01"), "refused: PostgreSQL error 28P01");
}

TEST(Postgres, ALoginInsideTlsIsToldByItsRecords) {
  for (const int challenges : {0, 2}) {
    Server server;
    server.Reads(Number(8, 4) + Number(80877103, 4));
    server.Writes("S");
    Greet(server);
    EXPECT_EQ(server.Reads(Sealed(53)), "control");
    EXPECT_EQ(server.Reads(Sealed(80)), "control");
    for (int count = 0; count < challenges; ++count) {
      EXPECT_EQ(server.Writes(Sealed(110)), "control");
      EXPECT_EQ(server.Reads(Sealed(120)), "control");
    }
    EXPECT_EQ(server.Writes(Sealed(400)), "control");
    EXPECT_EQ(server.Reads(Sealed(40)) + server.Writes(Sealed(80)), "");
  }
}

TEST(Postgres, APipelineHasAnExchangeForEachSync) {
  Server server;
  EXPECT_EQ(server.Reads(kExecute + kExecute + Message('S') + kExecute + Message('S')), "BE BE");
  EXPECT_EQ(server.Writes(kDone + kDone + kReady + Message('E', "SERROR\0C23505\0"s) + kReady),
            "BE BE?");
  EXPECT_EQ(server.Reads(kExecute), "B");
  EXPECT_EQ(server.Writes(kDone), "B");
  EXPECT_EQ(server.Reads(Message('S')), "E");
  EXPECT_EQ(server.Writes(kReady), "E");
  EXPECT_EQ(server.Writes(kReady), "lost");
}

TEST(Postgres, AFlushIsAnsweredWithoutReadyForQuery) {
  Server server;
  EXPECT_EQ(server.Reads(Message('P', "p") + Message('D', "d") + Message('H')), "BE");
  EXPECT_EQ(server.Writes(Message('1') + Message('t', "t") + Message('T', "T")), "BE");
}

TEST(Postgres, WhatIsSkippedAfterAnErrorIsOwedNoReply) {
  const std::string flushed = kExecute + Message('H'), error = Message('E', "SERROR\0C22012\0"s);
  // The error comes after any number of the later messages.
  const std::vector later = {flushed, kExecute, flushed, flushed, Message('S')};
  for (size_t before = 0; before <= later.size(); ++before) {
    Server server;
    std::string asked = server.Reads(flushed), answered;
    for (size_t at = 0; at <= later.size(); ++at) {
      if (at == before) answered = server.Writes(error);
      if (at < later.size()) asked += server.Reads(later[at]);
    }
    answered += server.Writes(kReady);
    EXPECT_EQ(std::ranges::count(asked, 'E'), std::ranges::count(answered, 'E')) << before;
    EXPECT_FALSE(server.layer.in_exchange()) << before;
    EXPECT_EQ(server.Reads(kQuery), "BE");
    EXPECT_EQ(server.Writes(kReady), "BE");
  }
}

TEST(Postgres, ABatchThatIsAnsweredBeforeItsFlushEndsWithItsSync) {
  Server server;
  server.Reads(kQuery), server.Writes(kReady);
  server.Reads(kExecute);
  EXPECT_EQ(server.Writes(kDone), "B");
  EXPECT_EQ(server.Reads(Message('H')), "");
  EXPECT_EQ(server.Reads(Message('S')), "E");
  EXPECT_EQ(server.Writes(kReady), "E");
  EXPECT_FALSE(server.layer.in_exchange());
}

TEST(Postgres, RowsThatComeBeforeTheirFlushEndWithTheirLast) {
  Server server;
  server.Reads(kQuery), server.Writes(kReady);
  for (int batch = 0; batch < 2; ++batch) {
    EXPECT_EQ(server.Reads(kExecute), "B");
    EXPECT_EQ(server.Writes(Message('2') + Message('D', "row")), "B");
    EXPECT_EQ(server.Reads(Message('H')), "E");
    EXPECT_EQ(server.Writes(Message('D', "row") + Message('s')), "E");
  }
}

TEST(Postgres, AnEmptyQueryIsAPing) {
  Server server;
  for (const bool works : {false, true}) {
    server.Reads(kQuery);
    EXPECT_EQ(server.Writes((works ? kDone : "") + Message('I') + kReady), "BE");
    EXPECT_EQ(server.report.edges.at(0).incidental, !works);
  }
}

TEST(Postgres, ACopyIsOneExchange) {
  Server server;
  EXPECT_EQ(server.Reads(kExecute + Message('S')), "BE");
  EXPECT_EQ(server.Writes(Message('2') + Message('G', "g")), "B");
  EXPECT_EQ(server.Reads(Message('d', "row") + Message('c') + Message('S')), "");
  EXPECT_EQ(server.Writes(Message('C', "c") + kReady), "E");
}

TEST(Postgres, RowsThatComeAfterACopyHasFailedAreNoRequest) {
  Server server;
  server.Reads(kQuery);
  server.Writes(Message('G', "g") + Message('E', "SERROR\0C22P02\0"s) + kReady);
  EXPECT_EQ(server.Reads(Message('d', "row") + Message('c')), "goodbye");
}

TEST(Postgres, FindsTheEndOfRowsThatWereNotCopied) {
  Server server;
  server.Reads(kQuery);
  const std::string rows = Repeated(Message('D', "a row"), 800);
  EXPECT_EQ(server.WritesHeadAndTail(rows), "B");
  EXPECT_EQ(server.WritesHeadAndTail(rows + kReady), "E");
  EXPECT_EQ(server.Reads(kQuery), "BE");
}

TEST(Postgres, OnlyTheServersOwnErrorsAreFailures) {
  Server server;
  const auto end_of = [&](const std::string& code) {
    server.Reads(kQuery);
    return server.Writes(Message('E', "SERROR\0C"s + code + '\0') + kReady);
  };
  for (const char* code : {"21000", "2BP01", "44000", "55000", "MY001"})
    EXPECT_EQ(end_of(code), "BE?") << code;
  for (const char* code : {"53100", "55P03", "57014", "XX000"})
    EXPECT_EQ(end_of(code), "BE!") << code;
  EXPECT_EQ(server.layer.Order(kOut), COPY_MOST) << "an error may follow many rows";
}

TEST(Postgres, ReplicationAnswersNothing) {
  Server server;
  server.Reads(kQuery);
  EXPECT_EQ(server.Writes(Message('W', "w") + Message('d', "wal")), "BE push");
  EXPECT_EQ(Server().Reads(Message('d', "r" + std::string(33, 0))), "push");
}

std::string Command(std::initializer_list<std::string> words) {
  std::string bytes = fmt::format("*{}\r\n", words.size());
  for (const std::string& word : words) bytes += fmt::format("${}\r\n{}\r\n", word.size(), word);
  return bytes;
}

TEST(Redis, CountsNestedValues) {
  Server server;
  const std::string set = Command({"SET", "a", "*1\r\n"});
  EXPECT_EQ(server.Reads(set + "PING\r\n" + set), "BE BE BE");
  EXPECT_EQ(server.ByteByByte(kIn, set), "BE");
  EXPECT_EQ(server.Writes("*3\r\n*0\r\n$-1\r\n%1\r\n+a\r\n$2\r\n\r\n\r\n-OOM no\r\n"), "BE BE!");
  EXPECT_EQ(server.Writes(">1\r\n+news\r\n"), "control");
  EXPECT_EQ(server.ByteByByte(kOut, "|1\r\n+a\r\n+b\r\n:1\r\n-ERR no\r\n"), "BEBE?");
}

TEST(Redis, KnowsCommandsThatArePlainLines) {
  EXPECT_EQ(Server().Reads("INCR a\r\nINCR b\r\n"), "BE BE");
}

TEST(Redis, AnEmptyLineIsNoCommand) {
  Server server;
  const std::string set = Command({"SET", "a", "1"});
  EXPECT_EQ(server.Reads(set + "\r\n" + set + "\n"), "BE BE");
  EXPECT_EQ(server.Reads("\r\n"), "control");
  EXPECT_EQ(server.Writes("+OK\r\n+OK\r\n"), "BE BE");
}

TEST(Redis, CommandsJustBeforeASubscriptionHaveTheirReplies) {
  Server server;
  server.Reads(Command({"SET", "a", "1"}) + Command({"SUBSCRIBE", "a"}));
  EXPECT_EQ(server.Writes("+OK\r\n"), "BE push");
  EXPECT_EQ(server.Writes(Command({"message", "a", "b"})), "");
}

TEST(Redis, ASubscriptionAnswersNothingWhileItLasts) {
  Server server;
  EXPECT_EQ(server.Reads(Command({"subscribe", "a"})), "push");
  EXPECT_EQ(server.Writes(Command({"message", "a", "b"})), "");
  EXPECT_EQ(server.Reads(Command({"UNSUBSCRIBE"})), "");
  EXPECT_EQ(server.Reads(Command({"GET", "a"})), "BE");
  EXPECT_EQ(Server().Writes(Command({"message", "a", "b"})), "push");
  EXPECT_EQ(Server().Reads(Command({"REPLCONF", "ACK", "7"})), "push");
}

TEST(Redis, AnUnsubscribeIsOwedNoReply) {
  const std::string get = Command({"GET", "a"}), leave = Command({"UNSUBSCRIBE", "a", "b"});
  const std::string confirmed = Command({"unsubscribe", "a", "0"}).substr(1);
  const std::string mixed = get + Command({"SUBSCRIBE", "a"}) + leave + get;
  for (const char type : {'*', '>'}) {
    Server server;
    server.Reads(Command({"HELLO"}));
    server.Writes(type == '*' ? "*0\r\n" : "%0\r\n");
    server.Reads(leave);
    server.Writes(Repeated(type + confirmed, 2));
    EXPECT_EQ(server.Reads(get), "BE");
    EXPECT_EQ(server.Writes(":1\r\n"), "BE");
    EXPECT_FALSE(server.layer.reply_owed());
    if (type == '*') continue;
    EXPECT_EQ(server.Reads(mixed), "BE BE");
    EXPECT_EQ(server.Writes(":1\r\n>" + confirmed + ":1\r\n"), "BE BE");
  }
}

TEST(Redis, APlainPingMayBeAllThatAConnectionHas) {
  Server redis, nats;
  EXPECT_EQ(redis.Reads("PING\r\n"), "BE");
  EXPECT_TRUE(redis.report.edges.at(0).incidental);
  nats.Reads("PING\r\n");
  EXPECT_EQ(nats.Writes("PONG\r\n"), "lost");
  EXPECT_EQ(nats.layer.framing(), Framing::kUnknown);
}

TEST(Redis, LoginsPingsAndWaitsForWorkAreIncidental) {
  Server server;
  server.Reads(Command({"auth", "x"}) + "PING\r\n" + Command({"XREAD", "block", "0"}) +
               Command({"XREAD", "STREAMS"}) + Command({"BLPOP", "a", "0"}) +
               Command({"GET", "a"}));
  std::string incidental;
  for (const Edge& edge : server.report.edges) incidental += edge.incidental ? 'y' : 'n';
  EXPECT_EQ(incidental, "yyynyn");
}

TEST(Redis, CommandsWhoseRepliesAreOffAreNoRequests) {
  Server server;
  const std::string set = Command({"SET", "a", "1"});
  EXPECT_EQ(server.Reads(Command({"CLIENT", "REPLY", "SKIP"}) + set), "goodbye");
  EXPECT_EQ(server.Reads(set), "BE");
  EXPECT_EQ(server.Reads(Command({"client", "reply", "off"}) + set + set), "goodbye");
  EXPECT_EQ(server.ByteByByte(kIn, Command({"CLIENT", "REPLY", "ON"}) + set), "BEBE");
  EXPECT_EQ(server.Writes("+OK\r\n+OK\r\n+OK\r\n"), "BE BE BE");
}

TEST(Layer, LooksPastABalancersHeader) {
  for (const std::string& header :
       {"PROXY TCP4 10.0.0.1 10.0.0.2 1 2\r\n"s, "\r\n\r\n\0\r\nQUIT\n\x21\x11\0\4more"s}) {
    Server together;
    EXPECT_EQ(together.Reads(header + kGet), "BE");
    EXPECT_EQ(together.report.edges.at(0).position, header.size());
    Server apart;
    EXPECT_EQ(apart.Reads(header.substr(0, 4)), "control");
    EXPECT_EQ(apart.ByteByByte(kIn, header.substr(4)), "");
    EXPECT_EQ(apart.Reads(kPreface + Call(1)), "B1 E1");
  }
}

TEST(Layer, StopsCopyingAnUnknownProtocolAndLooksAgainLater) {
  Server server;
  for (int count = 0; count < 16; ++count) EXPECT_EQ(server.Reads("reserve\r\n"), "");
  EXPECT_EQ(server.layer.Order(kIn), COPY_NOTHING);
  server.layer.Tick();
  server.layer.Tick();
  EXPECT_EQ(server.layer.Order(kIn), COPY_UNDECIDED);
}

TEST(Layer, GoesOnLookingIfOnlyAFullRingHasHiddenItsBytes) {
  for (const bool crowded : {false, true}) {
    Server server;
    server.crowded = crowded;
    for (int count = 0; count < 16; ++count) server.Take(kIn, 99, {});
    EXPECT_EQ(server.layer.Order(kIn), crowded ? COPY_UNDECIDED : COPY_NOTHING);
  }
}

TEST(Layer, TheFirstExchangeAfterAHoleHasItsFrames) {
  for (const bool was_open : {false, true}) {
    for (const bool positions_tell : {false, true}) {
      Server server;
      server.Reads(kGet);
      if (!was_open) server.Writes(kOk);
      server.layer.NoteHole(!positions_tell);
      server.missed = positions_tell ? 100 : 0;
      EXPECT_EQ(server.Reads(kGet), "lost BE");
      EXPECT_EQ(server.Writes("HTTP/1.1 500 No\r\nContent-Length: 0\r\n\r\n"), "BE!");
    }
  }
}

TEST(Holes, CostNothingOfWhatCameBefore) {
  Holes holes;
  holes.Announce(100, 200);
  holes.Announce(150, 300);
  EXPECT_FALSE(holes.Reach(99));
  EXPECT_EQ(holes.count(), 0);
  EXPECT_TRUE(holes.Reach(100));
  holes.Announce(500, 600);
  EXPECT_FALSE(holes.Reach(400));
  EXPECT_EQ(holes.end(), 300);
  EXPECT_TRUE(holes.Reach(700));
  EXPECT_EQ(holes.count(), 2);
}

TEST(Layer, SaysThatItWasEvicted) {
  Server server;
  server.Reads(kGet);
  server.layer.Evict();
  EXPECT_EQ(server.Writes(kOk), "lost");
}

}  // namespace
}  // namespace stitch::framing
