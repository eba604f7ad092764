#include "trace/ship/addresses.h"

#include <arpa/inet.h>
#include <gmock/gmock.h>

#include <fstream>

#include "trace/event/network.h"

namespace stitch {
namespace {

uint32_t HashOfText(const char* text, uint32_t (*hash)(const Endpoint&) = AddressHash) {
  Endpoint endpoint{.port = 80};
  inet_pton(AF_INET6, text, endpoint.address.data());
  return hash(endpoint);
}

TEST(Addresses, AreAllButLoopbackAndLinksAndOfContainersTheirNetworks) {
  const auto proc = std::filesystem::path(::testing::TempDir()) / std::to_string(getpid());
  const auto add = [&](const char* pid, const char* space, const char* routes, const char* six) {
    for (const char* folder : {"ns", "net"}) create_directories(proc / pid / folder);
    std::filesystem::create_symlink(space, proc / pid / "ns/net");
    std::ofstream(proc / pid / "net/fib_trie") << routes;
    std::ofstream(proc / pid / "net/if_inet6") << six;
  };
  add("1", "net:[1]", R"(Main:
  +-- 0.0.0.0/0 3 0 5
     |-- 10.0.0.0
        /24 link UNICAST
     |-- 10.0.0.7
        /32 host LOCAL
     |-- 10.0.0.255
        /32 link BROADCAST
     |-- 127.0.0.1
        /32 host LOCAL
)",
      "00000000000000000000000000000001 01 80 10 80 lo\n"
      "fe800000000000000000000000000002 02 40 20 80 eth0\n"
      "20010db8000000000000000000000003 02 40 00 80 eth0\n");
  add("2", "net:[2]", "|-- 127.0.0.1\n /32 host LOCAL\n", "");
  create_directories(proc / "sys");
  const std::set own{HashOfText("::ffff:10.0.0.7"), HashOfText("2001:db8::3")};
  EXPECT_EQ(Addresses::Find(proc).own, own);
  EXPECT_THAT(Addresses::Find(proc).networks, ::testing::IsEmpty());
  add("3", "net:[3]", "|-- 10.1.0.9\n /32 host LOCAL\n", "");
  EXPECT_EQ(Addresses::Find(proc).own, own);
  EXPECT_EQ(Addresses::Find(proc).networks, std::set{HashOfText("::ffff:10.1.77.3", NetworkHash)});
  EXPECT_EQ(Addresses::Find(proc).containers, std::set{HashOfText("::ffff:10.1.0.9")});
  EXPECT_EQ(Addresses::Find(proc, {3}).containers, Addresses::Find(proc).containers);
  EXPECT_THAT(Addresses::Find(proc, {1, 2}).containers, ::testing::IsEmpty());
  remove_all(proc);
}

}  // namespace
}  // namespace stitch
