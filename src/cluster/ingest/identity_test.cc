// Hosts are renamed, enrolled, revoked, given new keys, cloned, restarted and replaced, in orders
// that a seed picks.
#include <gmock/gmock.h>

#include "cluster/ingest/rig_test.h"
#include "trace/protocol/methods.h"
#include "trace/ship/producer_test.h"

namespace stitch {
namespace {

constexpr int kSteps = 10;
constexpr size_t kMostHosts = 5;
constexpr Nanos kUptime = 100 * kSecond;

class Estate {
 public:
  explicit Estate(uint64_t seed) : rig_({.seed = seed, .hosts = 0, .node = Signing()}) {
    world_.on_call = [this](const std::string& from, auto&, auto, Message& request) {
      for (const Host& host : hosts_) {
        if (host.machine.address() == from)
          request.caller = std::make_shared<CallersCertificate>(CallersCertificate{host.shown});
      }
    };
    Run(6 * kSecond);
    for (const char* name : {"web", "db"}) AddMachine(name);
    Run(3 * kSecond);
  }

  void Step() {
    Host& host = hosts_[Pick(hosts_.size())];
    if (host.destroyed) return;
    const bool room = hosts_.size() < kMostHosts;
    switch (Pick(9)) {
      case 0:
        Restart(host, AnyName());
        break;
      case 1:
        Restart(host, host.name);
        break;
      case 2:
        Enrol(host);
        break;
      case 3:
        Revoke(host, true);
        break;
      case 4:
        Revoke(host, false);
        break;
      case 5:
        if (room) Clone(host);
        break;
      case 6:
        if (room) AddMachine(host.name);
        break;
      case 7:
        Destroy(host);
        break;
      default:
        Note(host, "is cut off, or no longer");
        host.cut_off = !host.cut_off;
        Wire();
    }
    Run(world_.Between(2 * kSecond, 6 * kSecond));
  }

  // The operator enrols every host that is refused, and retires those that are gone.
  void Conclude() {
    for (Host& host : hosts_) host.cut_off = false;
    Wire();
    Run(3 * kSecond);
    for (Host& host : hosts_) {
      if (!host.destroyed && FindById(rig_.state().revoked(), host.shown.enrolment)) Enrol(host);
    }
    Run(10 * kSecond);
    for (Host& host : hosts_) {
      if (host.destroyed) continue;
      Producer& producer = host.machine.program<Producer>();
      producer.next.last = true;
      Run(3 * kSecond);
      EXPECT_EQ(producer.shipper.counts().acknowledged, producer.next.first_event)
          << host.machine.address() << " is not traced";
      EXPECT_EQ(producer.shipper.counts().spooled, 0) << host.machine.address() << " is stranded";
    }
    for (const auto& [stream, run] : runs_) Check(stream, run);
  }

  std::string story;

 private:
  struct Host {
    sim::Machine& machine;
    uint64_t hardware = 0;
    uint64_t boot = 0;
    Nanos booted = 0;
    std::string name;
    std::string key;  // Of its certificate.
    HostIdentity shown;
    StreamId stream = 0;
    bool cut_off = false;
    bool destroyed = false;
  };
  struct Traced {
    Window began = 0;
    uint64_t spooled = 0;  // At least so many events must arrive, once it has ended.
    bool excused = false;  // Its host was shut out or destroyed, or nothing could hear it begin.
    bool may_be_ended = false;  // It is no longer live.
  };

  NodeOptions Signing() {
    NodeOptions options;
    options.host_authority = [this] {
      return HostAuthority{.expiry = INT64_MAX,
                           .sign = [this](auto& own, auto&) { return (issued_ = own).host; }};
    };
    return options;
  }

  size_t Pick(size_t count) { return world_.Random() % count; }
  std::string AnyName() { return std::array{"web", "db", "www"}[Pick(3)]; }
  void Note(const Host& host, const std::string& what) {
    story += fmt::format("{:.1f} {} ({}) {}\n", 1e-9 * world_.now(), host.machine.address(),
                         host.name, what);
  }

  // The gate refuses by throwing, which the simulated network passes on.
  void Run(Nanos duration) {
    for (const Nanos end = world_.now() + duration; world_.now() < end;) {
      try {
        world_.RunFor(end - world_.now());
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), testing::HasSubstr("has been revoked"));
      }
    }
  }

  template <typename Reply>
  Reply Order(std::string_view method, const auto& request) {
    Reply reply;
    operator_.process().Call("node0", Network::Lane::kControl, method, Pack(request), kSecond,
                             [&](auto message) { reply = Unpack<Reply>(message).value(); });
    Run(200 * kMillisecond);
    return reply;
  }

  void Wire() {
    world_.blocked.clear();
    for (const Host& host : hosts_) {
      for (int i = 0; host.cut_off && i < rig_.nodes(); ++i)
        world_.blocked.emplace(host.machine.address(), rig_.node(i).address());
    }
  }

  Host& NewHost(const std::string& name) {
    Host& host = hosts_.emplace_back(world_.AddMachine(fmt::format("m{}", hosts_.size())));
    host.hardware = hosts_.size();
    host.name = name;
    Boot(host, kUptime);
    return host;
  }

  void Boot(Host& host, Nanos uptime) {
    host.boot = ++serial_;
    host.booted = world_.now() - uptime;
    host.machine.steady_origin = -host.booted;
  }

  void AddMachine(const std::string& name) {
    Host& host = NewHost(name);
    Note(host, "is new");
    host.key = std::to_string(++serial_);
    Enrol(host);
    Start(host);
  }

  void Clone(const Host& original) {
    Host& clone = NewHost(Pick(2) == 0 ? original.name : AnyName());
    Note(clone, "is a clone of " + original.machine.address());
    clone.machine.ReplaceDisk(original.machine.disk());
    clone.key = original.key;
    clone.shown = original.shown;
    Start(clone);
  }

  void Start(Host& host) {
    const auto introduce = [this, host, run = ++serial_,
                            started = world_.now() - host.booted](pb::OpenRequest& request) {
      pb::Origin& origin = *request.mutable_origin();
      origin.set_boot(host.boot);
      origin.set_machine(host.hardware);
      origin.set_run(run);
      origin.set_started(started);
      origin.add_covers(host.hardware);
      origin.add_within(host.hardware);
      request.mutable_census()->set_taken_at(world_.now() - host.booted);
      request.mutable_census()->add_runs(run);
    };
    Producer& producer = Producer::Start(host.machine, {.cluster = {"node0", "node1", "node2"},
                                                        .clock = host.boot,
                                                        .host = host.name,
                                                        .introduce = introduce});
    producer.next.host = host.name;
    runs_[host.stream = producer.stream] = {
        .began = WindowOf(sim::kEpoch + world_.now()),
        .excused = host.cut_off || IsBarred(host.shown.enrolment, rig_.state())};
  }

  void Restart(Host& host, const std::string& name) {
    Producer& producer = host.machine.program<Producer>();
    const size_t how = Pick(3);
    Note(host, fmt::format("{} as {}", std::array{"stops", "is killed", "reboots"}[how], name));
    if (how != 1) {
      producer.next.last = true;
      Run(2 * kSecond);
    }
    Traced& run = runs_.at(host.stream);
    // A kill takes the last second's.
    const uint64_t made = producer.next.first_event;
    run.spooled = made - (how == 1 ? std::min<uint64_t>(made, 12 * Producer::kEvents) : 0);
    run.may_be_ended = true;
    host.machine.Kill();
    if (how == 2) Boot(host, 0);
    Run(kSecond / 2);
    host.name = name;
    Start(host);
  }

  // As `stitch enrol`, after `revoke --new-key` if that is needed.
  void Enrol(Host& host) {
    Note(host, "enrols");
    pb::EnrolRequest request;
    request.set_host(host.name);
    request.set_public_key(host.key);
    if (host.shown.host != host.name) request.set_former_host(host.shown.host);
    auto reply = Order<pb::EnrolReply>(kEnrolMethod, request);
    if (reply.status() == pb::EnrolReply::REFUSED) {
      ASSERT_THAT(reply.error(), testing::HasSubstr("--new-key"));
      ASSERT_TRUE(IsBarred(host.shown.enrolment, rig_.state()));
      ASSERT_EQ(Revoke(IdText(host.shown.enrolment), true).status(), pb::EnrolReply::OK);
    }
    if (reply.certificate().empty()) {
      request.set_public_key(host.key = std::to_string(++serial_));
      reply = Order<pb::EnrolReply>(kEnrolMethod, request);
    }
    ASSERT_EQ(reply.certificate(), host.name) << reply.error();
    // A clone's key has been replaced too, and then nothing waits for it.
    host.shown = issued_;
    for (const Host& other : hosts_) {
      if (IsBarred(other.shown.enrolment, rig_.state())) Excuse(other);
    }
  }

  pb::EnrolReply Revoke(const std::string& word, bool new_key) {
    pb::RevokeRequest request;
    request.set_host(word);
    request.set_new_key(new_key);
    return Order<pb::EnrolReply>(kRevokeMethod, request);
  }

  const pb::Tenure* OpenTenureOf(const Host& host) const {
    const auto tenure = std::ranges::find_if(rig_.state().roster(), [&](const pb::Tenure& one) {
      return one.stream() == host.stream && OutcomeOf(one) == pb::NOT_ENDED;
    });
    return tenure == rig_.state().roster().end() ? nullptr : &*tenure;
  }

  // By the name that `status` shows, and if that is refused, by the id.
  void Revoke(Host& host, bool new_key) {
    const pb::Tenure* open = OpenTenureOf(host);
    if (!open || open->enrolment() != host.shown.enrolment) return;
    if (FindById(rig_.state().revoked(), host.shown.enrolment)) return;
    Note(host, new_key ? "is to get a new key" : "is revoked");
    const pb::Tenure tenure = *open;
    const auto before = rig_.state().revoked();
    if (Revoke(tenure.host(), new_key).status() != pb::EnrolReply::OK)
      EXPECT_EQ(Revoke(IdText(HostOf(tenure)), new_key).status(), pb::EnrolReply::OK);
    EXPECT_TRUE(FindById(rig_.state().revoked(), host.shown.enrolment));
    for (Host& other : hosts_) {
      const uint64_t enrolment = other.shown.enrolment;
      if (FindById(before, enrolment) || !FindById(rig_.state().revoked(), enrolment)) continue;
      EXPECT_TRUE(other.destroyed || enrolment == host.shown.enrolment || IdOf(other) == IdOf(host))
          << other.machine.address() << " was revoked too";
      if (!new_key) Excuse(other);
    }
  }

  HostId IdOf(Host& host) { return host.machine.program<Producer>().shipper.id(); }

  // All that it has yet to deliver may be late.
  void Excuse(const Host& host) {
    for (const Disk::Entry& file : host.machine.disk().List()) {
      const auto run = runs_.find(std::strtoull(file.name.substr(0, 16).c_str(), nullptr, 16));
      if (run != runs_.end() && !file.name.ends_with(".receipt")) run->second.excused = true;
    }
  }

  void Destroy(Host& host) {
    const pb::Tenure* open = OpenTenureOf(host);
    if (!open) return;
    Note(host, "is destroyed and retired");
    const pb::Tenure tenure = *open;
    Excuse(host);
    for (auto& [stream, run] : runs_) run.spooled = run.excused ? 0 : run.spooled;
    host.destroyed = true;
    host.machine.CutPower();
    Run(3 * kSecond);
    pb::RetireRequest request;
    request.add_hosts(tenure.host());
    for (const uint64_t id : {Number(HostOf(tenure)), tenure.stream(), uint64_t{0}}) {
      if (Order<pb::AdminReply>(kRetireMethod, request).status() != pb::AdminReply::REFUSED) break;
      request.set_hosts(0, IdText(id));
    }
    Run(kSecond);
    EXPECT_EQ(OpenTenureOf(host), nullptr);
  }

  void Check(StreamId stream, const Traced& run) {
    SCOPED_TRACE(fmt::format("the stream from {:.1f}", 1e-9 * (StartOf(run.began) - sim::kEpoch)));
    std::vector<pb::Tenure> tenures;
    for (const auto& [id, tenure] : rig_.tenures) {
      if (tenure.stream() == stream) tenures.push_back(tenure);
    }
    if (run.spooled > 0) {
      const auto mark = world_.etcd.entries.find("stitch/departed/" + IdText(stream));
      pb::Departure departure;
      if (mark != world_.etcd.entries.end()) departure.ParseFromString(mark->second.value);
      const uint64_t on_roster = tenures.empty() ? 0 : tenures.back().end().next_event();
      EXPECT_GE(std::max(departure.end().next_event(), on_roster), run.spooled)
          << "it is stranded: " << (tenures.empty() ? "" : tenures.back().ShortDebugString());
    }
    if (run.excused) return;
    ASSERT_FALSE(tenures.empty());
    EXPECT_LE(tenures[0].first_window(), run.began) << "it is late";
    if (!run.may_be_ended) EXPECT_EQ(tenures.size(), 1) << "it was ended while it ran";
  }

  HostIdentity issued_;
  Rig rig_;
  sim::World& world_ = rig_.world;
  sim::Machine& operator_ = *world_.Find("client");
  std::deque<Host> hosts_;
  std::map<StreamId, Traced> runs_;
  uint64_t serial_ = 0;
};

TEST(Identity, NoOrderOfChangesStrandsASpoolEndsALiveStreamOrLeavesAMachineUntraced) {
  for (const uint64_t seed : Seeds(12)) {
    Estate estate(seed);
    for (int step = 0; step < kSteps; ++step) estate.Step();
    estate.Conclude();
    ASSERT_FALSE(HasFailure()) << "seed " << seed << "\n" << estate.story;
  }
}

}  // namespace
}  // namespace stitch
