#include "query/http/server.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <boost/asio.hpp>
#include <deque>

#include "base/core/number.h"
#include "base/core/semaphore.h"
#include "base/program/process.h"
#include "query/answers/awaited.h"

namespace stitch {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

// More than a connection's buffers take.
constexpr size_t kLargeBytes = 64 << 20;

struct HttpServerTest : ::testing::Test, Answerer {
  Page Ask(const Question& question) override {
    if (question.name == "echo") return {question.parameters.at("q")};
    if (question.name == "requests" && !question.parameters.contains("after")) {
      return {.lines = "{}\n", .next = "more"};
    }
    if (question.name == "requests") return {.missing = question.parameters.at("missing")};
    if (question.name == "large") return {std::string(kLargeBytes, 'x')};
    if (question.name == "endless") {
      const absl::Cleanup tell = [this] { ended.Release(); };
      for (begun.Release();; std::this_thread::sleep_for(std::chrono::milliseconds(10)))
        AwaitedAnswer::RequireWaiting();
    }
    if (question.name == "first" || question.name == "slow") {
      begun.Release();
      (question.name == "first" ? first_may_end : slow_may_end).Acquire();
    }
    if (question.name != "first" && question.name != "slow" && question.name != "small")
      throw NotFound("no such question");
    return {"{}\n"};
  }

  tcp::socket Get(std::string_view name, std::string_view version = "1.1") {
    const std::string url = server.url();
    uint16_t port = 0;
    EXPECT_TRUE(ParseNumber(url.substr(url.rfind(':') + 1), port));
    tcp::socket socket(io);
    socket.connect({asio::ip::address_v4::loopback(), port});
    asio::write(socket, asio::buffer(fmt::format("GET /api/v1/{} HTTP/{}\r\n\r\n", name, version)));
    return socket;
  }
  static std::string StatusOf(tcp::socket& socket) {
    std::string line(12, '\0');
    asio::read(socket, asio::buffer(line));
    return line.substr(9);
  }
  std::string StatusOf(std::string_view name) {
    tcp::socket socket = Get(name);
    return StatusOf(socket);
  }

  // All that comes, and how the connection ends.
  std::pair<std::string, boost::system::error_code> Fetch(std::string_view name,
                                                          std::string_view version = "1.0") {
    tcp::socket socket = Get(name, version);
    std::string text;
    boost::system::error_code end;
    asio::read(socket, asio::dynamic_buffer(text), end);
    return {text, end};
  }

  Semaphore begun{0};
  Semaphore ended{0};
  Semaphore first_may_end{0};
  Semaphore slow_may_end{0};
  asio::io_context io;
  HttpServer server{
      {.address = "127.0.0.1:0", .unsent_bytes = 1 << 20}, *this, [] { return true; }};
};

TEST_F(HttpServerTest, AListThatIsNotWholeDoesNotEndLikeOneThatIs) {
  EXPECT_EQ(Fetch("requests?missing=").second, asio::error::eof);
  EXPECT_EQ(Fetch("requests?missing=some").second, asio::error::connection_reset);
  EXPECT_TRUE(Fetch("requests?missing=some", "1.1").first.ends_with("not whole: some\"}\n\r\n"));
}

TEST_F(HttpServerTest, APlusIsASpaceUnlessItSignsAZone) {
  for (const auto& [sent, meant] :
       std::map<std::string, std::string>{{"GET+%2Fpay", "GET /pay"},
                                          {"2027-01-07+03%3A35..", "2027-01-07 03:35.."},
                                          {"08%3A00+%2B01%3A00", "08:00 +01:00"},
                                          {"2027-01-07T08:00:00.5+01:00..09:00+0100",
                                           "2027-01-07T08:00:00.5+01:00..09:00+0100"}}) {
    EXPECT_TRUE(Fetch("echo?q=" + sent).first.ends_with("\r\n" + meant)) << sent;
  }
}

TEST_F(HttpServerTest, LargeAnswersAreRefusedWhileOthersLieUnread) {
  tcp::socket idle_reader = Get("large");
  ASSERT_EQ(StatusOf(idle_reader), "200");
  EXPECT_EQ(StatusOf("large"), "503");
  EXPECT_EQ(StatusOf("small"), "200");
  idle_reader.close();
  while (StatusOf("large") != "200") std::this_thread::yield();
}

TEST_F(HttpServerTest, AnAnswerDoesNotWaitBehindLaterQuestions) {
  constexpr int kSlow = 16;
  tcp::socket first = Get("first");
  begun.Acquire();
  std::deque<tcp::socket> later;
  for (int i = 0; i < kSlow; ++i) later.push_back(Get("slow"));
  // This one needs no answering thread, and is accepted after all of those.
  tcp::socket probe(io);
  probe.connect(first.remote_endpoint());
  asio::write(probe, asio::buffer(std::string_view("GET /healthz HTTP/1.1\r\n\r\n")));
  EXPECT_EQ(StatusOf(probe), "200");
  first_may_end.Release();
  EXPECT_EQ(StatusOf(first), "200");
  slow_may_end.Release(kSlow);
  for (tcp::socket& socket : later) EXPECT_EQ(StatusOf(socket), "200");
}

TEST_F(HttpServerTest, AQuestionEndsOnceItsClientHasLeft) {
  tcp::socket client = Get("endless");
  begun.Acquire();
  client.close();
  ended.Acquire();
  tcp::socket half_closed = Get("small");
  half_closed.shutdown(tcp::socket::shutdown_send);
  EXPECT_EQ(StatusOf(half_closed), "200");
}

TEST_F(HttpServerTest, NeitherIdleConnectionsNorSlowQuestionsShutOutProbes) {
  constexpr int kMany = 300;
  RaiseOpenFileLimit();
  tcp::socket first = Get("first");
  begun.Acquire();
  std::deque<tcp::socket> others;
  for (int i = 0; i < kMany; ++i) others.push_back(Get("slow"));
  EXPECT_EQ(StatusOf(others.back()), "503");
  for (int i = 0; i < kMany; ++i) others.emplace_back(io).connect(first.remote_endpoint());
  for (const char* path : {"/healthz", "/readyz", "/metrics"}) {
    tcp::socket probe(io);
    probe.connect(first.remote_endpoint());
    asio::write(probe, asio::buffer(fmt::format("GET {} HTTP/1.1\r\n\r\n", path)));
    EXPECT_EQ(StatusOf(probe), "200") << path;
  }
  first_may_end.Release();
  EXPECT_EQ(StatusOf(first), "200") << "a question under way is not closed to make room";
  slow_may_end.Release(kMany);
}

}  // namespace
}  // namespace stitch
