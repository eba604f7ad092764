// Both MetaStores against one contract, the first on a real etcd.
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/core/testing.h"
#include "base/system/etcd_name.h"
#include "base/system/testing.h"
#include "tools/launch/child.h"
#include "tools/launch/etcd_member.h"
#include "tools/launch/ports.h"

namespace stitch {
namespace {

struct Client {
  ~Client() { loop->Stop(); }

  std::optional<MetaStore::Outcome> Try(const MetaStore::Transaction& transaction) {
    auto outcome = std::make_shared<std::promise<std::optional<MetaStore::Outcome>>>();
    loop->Await([&] { store->Run(transaction, [=](auto result) { outcome->set_value(result); }); });
    return outcome->get_future().get();
  }

  std::unique_ptr<SystemLoop> loop = StartLoop();
  std::unique_ptr<MetaStore> store;
};

std::string Listing(const MetaStore::Outcome& outcome) {
  std::string text;
  for (const auto& entry : outcome.entries) text += entry.key + "=" + entry.value + " ";
  return text;
}

void CheckContract(Client& client) {
  const auto first =
      client.Try({{{"a/1", 0}}, {{"a/1", "x"}, {"a/\xff", "y"}, {"a0", ""}}, {"a/"}}).value();
  EXPECT_TRUE(first.applied);
  EXPECT_EQ(Listing(first), "a/1=x a/\xff=y ");
  EXPECT_EQ(first.entries.at(0).revision, first.revision);

  const auto stale = client.Try({{{"a/1", 0}}, {{"a/1", "z"}}, {"a/\xff"}}).value();
  EXPECT_FALSE(stale.applied);
  EXPECT_EQ(stale.revision, first.revision);
  EXPECT_EQ(Listing(stale), "a/\xff=y ");

  const auto erased =
      client.Try({{{"a/1", first.revision}}, {{"a/1", std::nullopt}}, {""}}).value();
  EXPECT_TRUE(erased.applied);
  EXPECT_EQ(erased.revision, first.revision + 1);
  EXPECT_EQ(Listing(erased), "a/\xff=y a0= ");
}

// A cluster of one member. Nothing listens at its `Address(2)`.
class LoneEtcd {
 public:
  LoneEtcd() {
    while (!EtcdHasQuorum(Address(), {})) {
      if (!etcd_.Running()) throw Error("{}", etcd_.LastLogLine());
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
    direct_.store = OpenEtcd(*direct_.loop, {{Address()}});
  }

  std::string Address(int i = 0) const { return fmt::format("127.0.0.1:{}", ports_.first() + i); }
  void Name(std::string name) { EXPECT_TRUE(direct_.Try({.writes = {{kEtcdNameKey, name}}})); }
  std::string Read(std::string key) { return Listing(direct_.Try({.reads = {key}}).value()); }

 private:
  std::string Url(int i) const { return "http://" + Address(i); }

  const ScratchFolder scratch_;
  const Ports ports_{0, 3};
  Child etcd_{
      {"/usr/bin/env", "etcd", "--data-dir", scratch_.path() / "etcd", "--listen-client-urls",
       Url(0), "--advertise-client-urls", Url(0), "--listen-peer-urls", Url(1),
       "--initial-advertise-peer-urls", Url(1), "--initial-cluster", "default=" + Url(1)},
      scratch_.path() / "log"};
  Client direct_;
};

TEST(MetaStore, EtcdKeepsTheContractPastADeadMember) {
  const LoneEtcd etcd;
  Client client;
  client.store = OpenEtcd(*client.loop, {{etcd.Address(2), etcd.Address()}});
  ASSERT_TRUE(client.Try({.reads = {"a"}}));
  CheckContract(client);
}

TEST(MetaStore, EtcdPassesOverAStrangerUnlessThatIsTheMajority) {
  LoneEtcd first;
  LoneEtcd others;
  first.Name("stranger");
  others.Name("own");
  const auto write = [](Client& client, const std::string& key) {
    for (int tries = 0; tries < 10; ++tries) {
      if (auto outcome = client.Try({{{key, 0}}, {{key, "x"}}, {key}})) return Listing(*outcome);
    }
    return std::string("no answer");
  };
  Client client;
  client.store = OpenEtcd(*client.loop, {{first.Address(), others.Address(), others.Address()}});
  EXPECT_EQ(write(client, "a"), "a=x ");
  EXPECT_EQ(first.Read("a"), "");
  EXPECT_EQ(others.Read("a"), "a=x ");

  // Its cluster is gone, and the caller must see what is there now.
  others.Name("founded anew");
  first.Name("founded anew");
  EXPECT_EQ(write(client, "b"), "b=x ");
}

TEST(MetaStore, TheLocalFileKeepsTheContractAndRefusesDamage) {
  const ScratchFolder scratch;
  for (const bool reopened : {false, true}) {
    Client client;
    client.store = OpenLocalMetaStore(*client.loop, scratch.path());
    if (!reopened) CheckContract(client);
    EXPECT_EQ(Listing(client.Try({.reads = {""}}).value()), "a/\xff=y a0= ");
  }
  for (const char* copy : {"meta", "meta.next"})
    std::fstream(scratch.path() / copy).seekp(12) << '!';
  EXPECT_THROW(OpenLocalMetaStore(*StartLoop(), scratch.path()), Error);
}

TEST(MetaStore, TheLocalFileLosesNothingWithEitherCopyTorn) {
  const ScratchFolder scratch;
  std::string expected;
  for (const std::string torn : {"meta", "meta.next", "meta"}) {
    Client client;
    client.store = OpenLocalMetaStore(*client.loop, scratch.path());
    EXPECT_EQ(Listing(client.Try({.reads = {""}}).value()), expected);
    ASSERT_TRUE(client.Try({.writes = {{"a", torn}}}).value().applied);
    expected = "a=" + torn + " ";
    std::fstream(scratch.path() / torn).seekp(12) << '!';
  }
}

}  // namespace
}  // namespace stitch
