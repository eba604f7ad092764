#include "cluster/control/host_gate.h"

#include <gmock/gmock.h>

#include "base/sim/world.h"
#include "cluster/control/identity.h"
#include "cluster/control/registrar.h"
#include "trace/protocol/enrol.pb.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch {
namespace {

constexpr StreamId kOwn = 1, kOthers = 2, kOthersFormer = 3, kNew = 4, kKeyed = 5;
constexpr uint64_t kRevoked = 7;

class Gate : public testing::Test, public Network {
 protected:
  Gate() {
    machine_.Start([this](sim::Process& process) {
      auto control = std::make_shared<Control>(process, process.disk(), process, options_);
      loop_ = &process;
      pb::Identity identity;
      identity.set_format(kFolderFormat);
      control->Start(identity);
      return control;
    });
    const auto fill = [](Control::Edit& edit) {
      for (const StreamId stream : {kOwn, kOthers, kOthersFormer}) {
        const bool left = stream == kOthersFormer;
        pb::Tenure& tenure = left ? *edit.state.add_former() : *edit.state.add_roster();
        tenure.set_id(stream);
        tenure.set_stream(stream);
        tenure.set_left_at(left);
        tenure.set_host(stream == kOwn ? "web" : "db");
        tenure.set_own_certificate(stream != kOwn);
      }
      pb::Tenure& keyed = *edit.state.add_roster();
      keyed.set_id(kKeyed);
      keyed.set_stream(kKeyed);
      keyed.set_host("www");
      keyed.set_host_id(Number(IdOfKey("own")));
      edit.registry.push_back({"stitch/enrolled/2/db", "\x09........"});
      edit.state.add_revoked()->set_id(kRevoked);
      return true;
    };
    machine_.program<Control>().Update(fill, [](bool) {});
    world_.RunFor(kSecond);
  }

  void Call(const std::string&, Lane, std::string_view, Message, Nanos, Done) override {}
  void Handle(std::string_view method, Handler handler) override {
    handlers_[method] = std::move(handler);
  }

  bool Passes(std::string_view method, Message request,
              const CallersCertificate& caller = {HostIdentity{"web", 1}}) {
    bool passed = false;
    Founding founding(*loop_, machine_.program<Control>());
    HostGate gate(*this, machine_.program<Control>(), founding, [] { return 0; });
    gate.Handle(method, [&](const Message&, const Respond&) { passed = true; });
    request.caller = std::make_shared<CallersCertificate>(caller);
    try {
      handlers_[method](std::move(request), [](const Message&) {});
    } catch (const Error&) {
      return false;
    }
    world_.RunFor(kSecond);
    return passed;
  }

  NodeOptions options_;
  Loop* loop_ = nullptr;
  std::map<std::string_view, Handler> handlers_;
  sim::World world_{1};
  sim::Machine& machine_ = world_.AddMachine("node");
};

TEST_F(Gate, PassesOnlyItsCertificatesNameAndStreamsToACallerWithNoKey) {
  for (const StreamId stream : {kOwn, kOthers, kOthersFormer, kNew}) {
    for (const std::string host : {"web", "db"}) {
      const bool own = host == "web" && (stream == kOwn || stream == kNew);
      pb::OpenRequest open;
      open.add_streams()->set_stream(stream);
      open.mutable_streams(0)->set_host(host);
      pb::AccountRequest account;
      account.set_stream(stream);
      account.set_host(host);
      pb::ReceiptsRequest receipts;
      receipts.add_receipts()->set_stream(stream);
      receipts.set_host(host);
      EXPECT_EQ(Passes(kOpenMethod, Pack(open)), own) << stream << host;
      EXPECT_EQ(Passes(kAccountMethod, Pack(account)), own) << stream << host;
      EXPECT_EQ(Passes(kReceiptsMethod, Pack(receipts)), own) << stream << host;
    }
  }
}

TEST_F(Gate, RefusesANameThatAnEarlierReleaseBarredWithNoRecordOfItsKey) {
  Control& control = machine_.program<Control>();
  const auto bar = [&](bool lifted) {
    control.Update(
        [lifted](Control::Edit& edit) {
          pb::Enrolment barred, later;
          barred.set_id(Number(IdOfName("web")));
          barred.set_state(pb::Enrolment::BARRED);
          later.set_id(9);
          edit.registry.push_back({"stitch/enrolled/3/web", barred.SerializeAsString()});
          edit.registry.push_back({"stitch/enrolled/3/web/9", later.SerializeAsString()});
          pb::ControlState::Revoked revoked;
          revoked.set_id(barred.id());
          revoked.set_new_key(lifted);
          InsertById(*edit.state.mutable_revoked(), revoked);
          return true;
        },
        [](bool) {});
    world_.RunFor(kSecond);
  };
  bar(false);
  EXPECT_FALSE(Passes(kClockMethod, {}, {HostIdentity{"web", 1}}));
  EXPECT_TRUE(Passes(kClockMethod, {}, {HostIdentity{"web", 9}})) << "it has enrolled since";
  bar(true);
  EXPECT_TRUE(Passes(kClockMethod, {}, {HostIdentity{"web", 1}}));
}

TEST_F(Gate, LooksAtEachBatchOfAnAppend) {
  const auto of = [](const char* host) {
    return Bytes(EncodeBatch({.header = {.stream = kOwn, .host = host}}));
  };
  pb::AppendRequest append;
  append.set_stream(kOwn);
  EXPECT_TRUE(Passes(kAppendMethod, Pack(append, {of("web")})));
  EXPECT_FALSE(Passes(kAppendMethod, Pack(append, {of("web"), of("db")})));
  append.set_stream(kOthers);
  append.set_unclean_end(true);
  EXPECT_FALSE(Passes(kAppendMethod, Pack(append)));
}

TEST_F(Gate, TellsARevokedCertificateNotEvenTheTime) {
  EXPECT_TRUE(Passes(kClockMethod, {}));
  EXPECT_FALSE(Passes(kClockMethod, {}, {HostIdentity{"web", kRevoked}}));
}

TEST_F(Gate, KeepsAStreamToItsKeyWhateverTheCertificatesName) {
  for (const std::string key : {"own", "another", ""}) {
    for (const CallersCertificate& caller :
         {CallersCertificate{HostIdentity{"web", 1}}, {HostIdentity{"www", 3}}, {.shared = true}}) {
      pb::Credentials credentials;
      credentials.set_key(key);
      const auto passes = [&](std::string_view method, Message message) {
        credentials.AppendToString(&message.head);
        return Passes(method, message, caller);
      };
      pb::OpenRequest open;
      open.add_streams()->set_stream(kKeyed);
      open.mutable_streams(0)->set_host("www");
      pb::AppendRequest append;
      append.set_stream(kKeyed);
      pb::AccountRequest account;
      account.set_stream(kKeyed);
      account.set_host("www");
      EXPECT_EQ(passes(kOpenMethod, Pack(open)), key == "own") << key;
      EXPECT_EQ(passes(kAppendMethod, Pack(append)), key == "own") << key;
      EXPECT_EQ(passes(kAccountMethod, Pack(account)), key == "own") << key;
    }
  }
}

TEST_F(Gate, AsksNobodyToEnrolAgainBeforeItHasReadTheState) {
  Control starting(*loop_, machine_.disk(), machine_.process(), options_);
  Founding founding(*loop_, starting);
  HostGate gate(
      *this, starting, founding, [] { return 0; }, [](const RefusedCaller&) { ADD_FAILURE(); });
  gate.Handle(kClockMethod, [](const Message&, const Respond&) { ADD_FAILURE(); });
  const CallersCertificate caller{HostIdentity{.host = "web", .enrolment = 1, .era = 5}};
  EXPECT_THAT(
      [&] {
        handlers_[kClockMethod]({.caller = std::make_shared<CallersCertificate>(caller)}, {});
      },
      testing::ThrowsMessage<Error>(testing::HasSubstr("is starting")));
}

TEST_F(Gate, AnUnknownNameThatIsFreedStaysOpenToTheSharedCertificate) {
  const Registrar registrar(*loop_, *this, machine_.program<Control>());
  pb::RevokeRequest revoke;
  revoke.set_host("web");
  revoke.set_new_key(true);
  handlers_[kRevokeMethod](Pack(revoke), [](const Message&) {});
  world_.RunFor(kSecond);
  pb::AccountRequest account;
  account.set_host("web");
  EXPECT_TRUE(Passes(kAccountMethod, Pack(account), {.shared = true}));
}

TEST_F(Gate, RefusesOneThatAnotherClusterSigned) {
  EXPECT_FALSE(Passes(kClockMethod, {}, {HostIdentity{.host = "web", .enrolment = 1, .era = 5}}));
}

TEST_F(Gate, KeepsTheSharedCertificateFromAnEnrolledHostsNameAndStreams) {
  for (const StreamId stream : {kOwn, kOthers, kOthersFormer, kNew}) {
    for (const std::string host : {"web", "db"}) {
      pb::AccountRequest account;
      account.set_stream(stream);
      account.set_host(host);
      EXPECT_EQ(Passes(kAccountMethod, Pack(account), {.shared = true}),
                host == "web" && (stream == kOwn || stream == kNew))
          << stream << host;
      if (stream != kOwn && stream != kOthers) continue;
      pb::AppendRequest append;
      append.set_stream(stream);
      const Bytes batch(EncodeBatch({.header = {.stream = stream, .host = host}}));
      EXPECT_EQ(Passes(kAppendMethod, Pack(append, {batch}), {.shared = true}),
                host == "web" && stream == kOwn)
          << stream << host;
    }
  }
}

}  // namespace
}  // namespace stitch
