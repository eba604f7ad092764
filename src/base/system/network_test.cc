#include <gmock/gmock.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <map>

#include "base/system/frame.h"
#include "base/system/testing.h"

namespace stitch {
namespace {

using ::testing::HasSubstr;

TEST(Network, CarriesMessagesOfAnySizeWhole) {
  TestPeer server;
  TestPeer client;
  const std::string address = server.Serve();
  std::string large(9 << 20, '\0');
  for (size_t i = 0; i < large.size(); ++i) large[i] = static_cast<char>(i * i >> 7);
  const Message request{"head", {Bytes("a"), Bytes(), Bytes(large), Bytes("z")}};
  for (TestPeer* caller : {&client, &server}) {
    const auto reply = caller->Call(address, "peer.echo", request).get();
    ASSERT_TRUE(reply);
    EXPECT_EQ(reply->head, "head");
    EXPECT_TRUE(std::ranges::equal(reply->parts, request.parts, {}, &Bytes::view, &Bytes::view));
  }
}

TEST(Network, DeliversCallsInOrder) {
  TestPeer server;
  TestPeer client;
  std::vector<int> seen;
  server.loop->Await([&] {
    server.network->Handle("peer.note", [&](const Message& request, auto respond) {
      seen.push_back(std::stoi(request.head));
      respond({});
    });
  });
  const std::string address = server.Serve();
  std::future<std::optional<Message>> last;
  for (int i = 0; i < 500; ++i) {
    last =
        client.Call(address, "peer.note", {std::to_string(i), {Bytes(std::string(i * 99, 'x'))}});
  }
  ASSERT_TRUE(last.get());
  EXPECT_EQ(seen.size(), 500);
  EXPECT_TRUE(std::ranges::is_sorted(seen));
}

TEST(Network, SaysWhyACallFailed) {
  TestPeer server;
  TestPeer client;
  const std::string address = server.Serve();
  for (TestPeer* caller : {&client, &server}) {
    EXPECT_THAT(caller->Outcome(address, "peer.mute", 20 * kMillisecond), HasSubstr("no answer"));
    EXPECT_THAT(caller->Outcome(address, "peer.other"), HasSubstr("does not serve peer.other"));
    EXPECT_EQ(caller->Outcome(address, "peer.throw"), "bad head");
    EXPECT_EQ(caller->Outcome(address, "peer.echo"), "answered");
  }
  EXPECT_THAT(client.Outcome("nonsense", "peer.echo"), HasSubstr("HOST:PORT"));
}

TEST(Network, RefusesAnOversizedMessageAndGoesOn) {
  TestPeer server;
  TestPeer client;
  const std::string address = server.Serve();
  const Message huge{"",
                     std::vector((kMaxMessageBytes >> 20) + 1, Bytes(std::string(1 << 20, 'x')))};
  EXPECT_FALSE(client.Call(address, "peer.echo", huge).get());
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
}

TEST(Network, FailsPendingCallsWhenThePeerEndsAndReconnectsWhenItIsBack) {
  TestPeer client;
  auto server = std::make_unique<TestPeer>();
  const std::string address = server->Serve();
  auto pending = client.Call(address, "peer.mute", {}, 3600 * kSecond);
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
  server.reset();
  EXPECT_FALSE(pending.get());
  EXPECT_THAT(client.Outcome(address, "peer.echo"), HasSubstr("Connection refused"));
  server = std::make_unique<TestPeer>();
  server->Serve(address);
  EXPECT_EQ(client.Outcome(address, "peer.echo"), "answered");
}

TEST(Network, WhatIsToldArrivesInOrderAndIsNotAnswered) {
  TestPeer server;
  TestPeer client;
  const std::string address = server.Serve();
  client.loop->Await([&] {
    for (const char* method : {"peer.echo", "peer.throw", "peer.unknown"}) {
      client.network->Tell(address, Network::Lane::kBulk, method, {"head"}, 60 * kSecond);
    }
  });
  const std::string table = client.Call(address, kTrafficMethod).get().value().head;
  EXPECT_THAT(table, ::testing::ContainsRegex("^peer.echo +1 +4 +0 +0\npeer.throw +1 "));
}

TEST(Network, CountsItsTrafficByMethod) {
  TestPeer server;
  TestPeer client;
  const std::string address = server.Serve();
  client.Call(address, "peer.echo", {"head", {Bytes("part")}}).get();
  client.Call(address, "peer.unknown").get();
  const std::string table = client.Call(address, kTrafficMethod).get().value().head;
  EXPECT_THAT(table, ::testing::ContainsRegex("^peer.echo +1 +8 +1 +8\nquery.traffic[ 01]*\n$"));
}

TEST(Network, NamesAnotherVersionOrProgram) {
  namespace asio = boost::asio;
  asio::io_context io;
  asio::ip::tcp::acceptor other(io, {asio::ip::address_v4::loopback(), 0});
  const std::string address = fmt::format("localhost:{}", other.local_endpoint().port());
  for (const auto& [greeting, complaint] : std::map<std::string, std::string>{
           {"stitch\n\2", "it speaks version 2"}, {"HTTP/1.1 400", "not answer as a stitcher"}}) {
    TestPeer client;
    auto reply = client.Call(address, "peer.echo");
    auto socket = other.accept();
    socket.send(asio::buffer(greeting));
    EXPECT_FALSE(reply.get());
    EXPECT_THAT(client.loop->Get([&] { return client.network->Trouble(address); }),
                HasSubstr(complaint));
  }
}

// A port of the test's own, whose other end it works by hand.
struct RawPort : ::testing::Test {
  using Tcp = boost::asio::ip::tcp;
  static constexpr std::string_view kGreeting = "stitch\n\1";

  Tcp::socket Connect(const std::string& to) {
    Tcp::socket socket(io);
    socket.connect({boost::asio::ip::address_v4::loopback(), SplitAddress(to).port});
    return socket;
  }
  // Fewer if the connection ends first.
  static std::string Read(Tcp::socket& socket, size_t bytes) {
    std::string text(bytes, '\0');
    boost::system::error_code ended;
    text.resize(boost::asio::read(socket, boost::asio::buffer(text), ended));
    return text;
  }
  // Takes no memory to speak of. A sender gives up on a reader that stalls for seconds.
  static void Skip(Tcp::socket& socket, Frame frame) {
    for (const Bytes& piece : EncodeFrame(std::move(frame))) {
      ASSERT_EQ(Read(socket, piece.size()).size(), piece.size());
    }
  }
  static std::string Encoded(Frame frame) {
    std::string text;
    for (const Bytes& piece : EncodeFrame(std::move(frame))) text += piece.view();
    return text;
  }

  boost::asio::io_context io;
  Tcp::acceptor port{io, {boost::asio::ip::address_v4::loopback(), 0}};
  const std::string address = fmt::format("127.0.0.1:{}", port.local_endpoint().port());
  TestPeer peer;
};

// TCP connects a socket to itself when it is given the number of the unused port that it calls.
TEST_F(RawPort, ACallerThatHearsItselfHangsUp) {
  auto reply = peer.Call(address, "peer.echo");
  Tcp::socket socket = port.accept();
  const size_t sent = kGreeting.size() + Encoded({Frame::Kind::kCall, 1, "peer.echo"}).size();
  boost::asio::write(socket, boost::asio::buffer(Read(socket, sent)));
  EXPECT_FALSE(reply.get());
  ASSERT_THAT(peer.loop->Get([&] { return peer.network->Trouble(address); }),
              HasSubstr("not answer as a stitcher"));
  EXPECT_EQ(Read(socket, 1), "");
}

TEST_F(RawPort, AStitcherSaysNothingToAnotherUsersProcess) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  peer.Serve();
  auto reply = peer.Call(address, "peer.echo");
  Tcp::socket socket = port.accept();
  ASSERT_EQ(fchown(socket.native_handle(), 65534, 65534), 0);
  boost::asio::write(socket, boost::asio::buffer(kGreeting));
  EXPECT_EQ(Read(socket, kGreeting.size() + 1), kGreeting);
  socket.close();
  EXPECT_FALSE(reply.get());
  EXPECT_THAT(peer.loop->Get([&] { return peer.network->Trouble(address); }),
              HasSubstr("neither root nor"));
}

TEST_F(RawPort, AnotherUserMayNotActAsACollector) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  Tcp::socket socket = Connect(peer.Serve());
  ASSERT_EQ(fchown(socket.native_handle(), 65534, 65534), 0);
  const std::string call = std::string(kGreeting) + Encoded({Frame::Kind::kCall, 1, "ingest.echo"});
  boost::asio::write(socket, boost::asio::buffer(call));
  EXPECT_EQ(Read(socket, kGreeting.size()), kGreeting);
  const std::string echo = Encoded({Frame::Kind::kReply, 1});
  EXPECT_NE(Read(socket, echo.size()), echo);
}

TEST_F(RawPort, AReplyIsNotServedAsACall) {
  Tcp::socket socket = Connect(peer.Serve());
  const std::string frames = std::string(kGreeting) +
                             Encoded({Frame::Kind::kReply, 1, "peer.echo"}) +
                             Encoded({Frame::Kind::kCall, 2, "peer.echo"});
  EXPECT_EQ(Read(socket, kGreeting.size()), kGreeting);
  boost::asio::write(socket, boost::asio::buffer(frames));
  EXPECT_EQ(Read(socket, 1), "");
}

TEST_F(RawPort, ACallThatTimesOutInTheQueueIsNeverSent) {
  const Message large{"", std::vector(128, Bytes(std::string(1 << 20, 'x')))};
  peer.Call(address, "peer.large", large);
  auto stale = peer.Call(address, "peer.stale", {}, 100 * kMillisecond);
  peer.Call(address, "peer.fresh");
  EXPECT_FALSE(stale.get());
  Tcp::socket socket = port.accept();
  boost::asio::write(socket, boost::asio::buffer(kGreeting));
  EXPECT_EQ(Read(socket, kGreeting.size()), kGreeting);
  Skip(socket, {Frame::Kind::kCall, 1, "peer.large", large});
  const std::string fresh = Encoded({Frame::Kind::kCall, 3, "peer.fresh"});
  EXPECT_EQ(Read(socket, fresh.size()), fresh);
}

TEST_F(RawPort, ConnectionsLeaveAQuarterOfTheDescriptorsForFiles) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit few = {64, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &few);
  const std::string served = peer.Serve();
  setrlimit(RLIMIT_NOFILE, &usual);
  std::vector<Tcp::socket> sockets;
  for (int i = 0; i <= 48; ++i) {
    sockets.push_back(Connect(served));
    ASSERT_EQ(Read(sockets.back(), kGreeting.size()), i < 48 ? kGreeting : "");
  }
  sockets[0].shutdown(Tcp::socket::shutdown_send);
  EXPECT_EQ(Read(sockets[0], 1), "");
  EXPECT_EQ(TestPeer().Outcome(served, "peer.echo"), "answered");
}

const Surroundings kImpatient{.silence_limit = 20 * kMillisecond};

TEST_F(RawPort, ACallerThatGreetsAndGoesSilentIsHungUpOn) {
  TestPeer server({}, kImpatient);
  const std::string served = server.Serve();
  const std::string half_a_call = Encoded({Frame::Kind::kCall, 1, "peer.echo"}).substr(0, 6);
  for (const std::string& rest : {std::string(), half_a_call}) {
    Tcp::socket socket = Connect(served);
    boost::asio::write(socket, boost::asio::buffer(std::string(kGreeting) + rest));
    EXPECT_EQ(Read(socket, kGreeting.size() + 1), kGreeting);
  }
}

TEST_F(RawPort, ACallerThatTricklesALargeFrameIsHungUpOn) {
  TestPeer server({}, {.silence_limit = 2 * kSecond});
  Tcp::socket socket = Connect(server.Serve());
  const std::string call =
      Encoded({Frame::Kind::kCall, 1, "peer.echo", {std::string(16 << 20, 'x')}});
  boost::asio::write(socket, boost::asio::buffer(std::string(kGreeting) + call.substr(0, 1 << 20)));
  boost::system::error_code hung_up;
  for (int i = 0; i < 3000 && !hung_up; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    boost::asio::write(socket, boost::asio::buffer("x", 1), hung_up);
  }
  EXPECT_TRUE(hung_up);
}

TEST_F(RawPort, AServerThatGreetsAndGoesSilentIsHungUpOn) {
  TestPeer client({}, kImpatient);
  auto patient = client.Call(address, "peer.echo", {}, 3600 * kSecond);
  client.Call(address, "peer.echo", {}, kMillisecond);
  Tcp::socket socket = port.accept();
  boost::asio::write(socket, boost::asio::buffer(kGreeting));
  EXPECT_FALSE(patient.get());
  EXPECT_EQ(client.loop->Get([&] { return client.network->Trouble(address); }),
            "it has stopped answering");
}

TEST_F(RawPort, AnUnusedConnectionIsGivenUpAndMadeAgain) {
  TestPeer client({}, kImpatient);
  const std::string call = Encoded({Frame::Kind::kCall, 1, "peer.echo"});
  for (int i = 0; i < 2; ++i) {
    auto reply = client.Call(address, "peer.echo");
    Tcp::socket socket = port.accept();
    EXPECT_EQ(Read(socket, kGreeting.size() + call.size()), std::string(kGreeting) + call);
    boost::asio::write(
        socket, boost::asio::buffer(std::string(kGreeting) + Encoded({Frame::Kind::kReply, 1})));
    EXPECT_TRUE(reply.get());
    EXPECT_EQ(Read(socket, 1), "");
  }
}

// "slow" and "quick" are loopback, but the first is found only once `release` is set.
struct SlowNames : ::testing::Test {
  std::string At(const char* name) const { return fmt::format("{}:{}", name, port); }

  TestPeer server;
  const uint16_t port = SplitAddress(server.Serve()).port;
  std::promise<void> release;
  const Surroundings names{.look_up = [released = release.get_future().share()](const auto& name) {
    if (name == "slow") released.wait();
    if (name == "absent") return Resolved{.error = "no such name"};
    return Resolved{{boost::asio::ip::address_v4::loopback()}};
  }};
};

TEST_F(SlowNames, DelayNoOtherName) {
  TestPeer client({.insecure = true}, names);
  client.Call(At("slow"), "peer.echo");
  EXPECT_EQ(client.Outcome(At("quick"), "peer.echo"), "answered");
  EXPECT_EQ(client.Outcome(At("absent"), "peer.echo"), "cannot resolve its name: no such name");
  release.set_value();
  EXPECT_EQ(client.Outcome(At("slow"), "peer.echo"), "answered");
}

TEST_F(SlowNames, DoNotKeepAProgramFromEnding) {
  auto client = std::make_unique<TestPeer>(Security{.insecure = true}, names);
  EXPECT_THAT(client->Outcome(At("slow"), "peer.echo", 10 * kMillisecond), HasSubstr("no answer"));
  client.reset();
  release.set_value();
}

TEST(Network, PassesOverANamesSilentAddress) {
  using boost::asio::ip::make_address;
  TestPeer server;
  const uint16_t port = SplitAddress(server.Serve()).port;
  // With its queue full, it drops what comes.
  boost::asio::io_context io;
  boost::asio::ip::tcp::acceptor silent(io, {make_address("127.0.0.2"), port});
  silent.listen(0);
  boost::asio::ip::tcp::socket first(io);
  first.connect(silent.local_endpoint());
  TestPeer client({.insecure = true}, {.look_up = [](const auto&) {
                    return Resolved{{make_address("127.0.0.2"), make_address("127.0.0.1")}};
                  }});
  EXPECT_EQ(client.Outcome(fmt::format("both:{}", port), "peer.echo"), "answered");
}

TEST(Network, FollowsANameWhoseOldAddressStillAnswers) {
  TestPeer wrong;
  TestPeer right;
  const uint16_t port = SplitAddress(wrong.Serve()).port;
  right.Serve(fmt::format("127.0.0.2:{}", port));
  right.loop->Await([&] {
    right.network->Handle("peer.own", [](const Message&, const auto& respond) { respond({}); });
  });
  const auto published = std::make_shared<std::atomic<const char*>>("127.0.0.1");
  TestPeer client({.insecure = true},
                  {.silence_limit = 2 * kSecond, .look_up = [=](const auto&) {
                     return Resolved{{boost::asio::ip::make_address(published->load())}};
                   }});
  const std::string name = fmt::format("pod:{}", port);
  ASSERT_THAT(client.Outcome(name, "peer.own"), HasSubstr("does not serve"));
  *published = "127.0.0.2";
  const Nanos deadline = SteadyClock() + 20 * kSecond;
  for (std::string outcome; (outcome = client.Outcome(name, "peer.own")) != "answered";) {
    ASSERT_THAT(outcome, HasSubstr("does not serve"));
    ASSERT_LT(SteadyClock(), deadline);
  }
}

TEST(Network, DoesNotShareAPort) {
  TestPeer first;
  EXPECT_THROW(TestPeer().Serve(first.Serve()), Error);
}

}  // namespace
}  // namespace stitch
