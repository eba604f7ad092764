#include "lab/sim/rig.h"

#include <algorithm>

#include "base/core/log.h"
#include "trace/event/network.h"
#include "trace/protocol/methods.h"
#include "trace/protocol/rpc.h"

namespace stitch::trials {
namespace {

constexpr Nanos kYear = 365 * 24 * 3600 * kSecond;
constexpr Nanos kStartLimit = 60 * kSecond;

bool BlamesDisk(std::string_view message) {
  constexpr std::array kWords = {"Input/output error", "No space left", "damaged"};
  return std::ranges::any_of(kWords, [&](auto word) { return message.find(word) != message.npos; });
}

// The one that its collector would find on the machine when it starts.
std::optional<Endpoint> FirstAddressOf(const std::vector<QueuedBatch>& batches) {
  MarkedBatch batch;
  for (const QueuedBatch& one : batches) {
    DecodeBatch(one.bytes.view(), batch);
    for (const ObjectInfo& object : batch.markers.objects) {
      if (object.kind == ObjectKind::kTcp) return object.local;
    }
  }
  return std::nullopt;
}

}  // namespace

Rig::Rig(const Options& options)
    : world(options.seed),
      workload(options.hosts > 0         ? FleetOf(options.hosts, options.duration)
               : options.clock_step != 0 ? SteppingWorkloadOf(options.clock_step, options.duration)
               : options.wanders         ? WanderingWorkloadOf(options.seed, options.duration)
                                         : WorkloadOf(options.seed, options.duration)),
      options_(options),
      age_(options.replay ? kYear : 0),
      client_(AddMachine("client")) {
  RedirectLog([this](std::string_view line) {
    log_ += fmt::format("{:8.3f} {}: {}\n", static_cast<double>(world.now()) / kSecond,
                        world.running, line);
  });
  world.on_applied = [this](const auto& applied) { chronicle.Note(applied, world.etcd); };
  client_.Start();
  for (int i = 0; i < options.nodes; ++i) AddServer();
  // A lone first node would acknowledge with one copy.
  const auto formed = [&](const Server& server) {
    return server.ready() && server.node().Status().nodes_size() == options.nodes;
  };
  world.RunUntil([&] { return std::ranges::all_of(servers, formed); }, kStartLimit);
  readers_.emplace(client_.process(), [cluster = servers[0].node().cluster()] { return cluster; });
  for (const auto& batches : workload.hosts) AddHost(batches);
  const auto enrolled = [](const Host& host) { return host.lag != 0 || host.shipper().enrolled(); };
  world.RunUntil([&] { return std::ranges::all_of(hosts, enrolled); }, kStartLimit);
  for (Host& host : hosts) world.After(0, [this, &host] { Feed(host); });
}

Rig::~Rig() { RedirectLog(nullptr); }

sim::Machine& Rig::AddMachine(const std::string& address) {
  sim::Machine& machine = world.AddMachine(address);
  machine.clock_error = age_ + world.Between(-5 * kMillisecond, 5 * kMillisecond);
  return machine;
}

Rig::Server& Rig::AddServer() {
  Server& server = servers.emplace_back(AddMachine(fmt::format("node{}", servers.size())));
  if (options_.zones > 0)
    server.zone = fmt::format("zone{}", (servers.size() - 1) % options_.zones);
  options_.prepare(server.machine);
  Start(server);
  return server;
}

void Rig::Start(Server& server) {
  NodeOptions options = options_.node;
  options.address = server.machine.address();
  options.zone = server.zone;
  options.clock_is_set = [this, &server] {
    return options_.ntp && std::abs(server.machine.clock_error - age_) < kSecond;
  };
  options.on_stop = [this, &server](bool failed, const std::string& message) {
    Log("stops: {}", message);
    server.gone = !failed;
    server.machine.Kill();
    if (server.gone) return;
    const bool again = message.ends_with("so it starts again");
    if (!again && (!server.disk_harmed || !BlamesDisk(message)))
      return void(server.stopped = message);
    // As a service manager would.
    world.After(kSecond, [&server] {
      if (!server.gone && !server.machine.up()) server.machine.Restart();
    });
  };
  server.usurped = false;
  server.machine.Kill();
  server.machine.Start([this, &server, options](sim::Process& process) {
    NodeOptions own = options;
    at_boot(server, own);
    return std::make_shared<Stitcher>(process, process.disk(), process, process, own);
  });
}

void Rig::AddHost(const std::vector<QueuedBatch>& batches) {
  Shipper::Options options{.memory_bytes = options_.spool > 0 ? options_.spool : 64 << 20};
  for (const Server& server : servers) options.cluster.push_back(server.machine.address());
  // One that takes new addresses tells none, like a replay, or else its containers' network too.
  const bool placed = options_.placed_front && batches[0].header.host.starts_with("gateway");
  if (const auto address = FirstAddressOf(batches); address && (!options_.wanders || placed)) {
    options.introduce = [=](pb::OpenRequest& request) {
      request.add_addresses(AddressHash(*address));
      if (placed) request.add_networks(NetworkHash(*address));
    };
  }
  Host& host = hosts.emplace_back(AddMachine(batches[0].header.host), batches);
  host.machine.Start([options](sim::Process& process) {
    return std::make_shared<Shipper>(process, process, nullptr, options);
  });
  const auto after_first = (hosts.size() + options_.seed) % workload.hosts.size();
  if (std::cmp_less(after_first, options_.late_starters)) return void(host.lag = sim::kForever);
  host.shipper().Enroll({batches[0].header});
}

void Rig::Feed(Host& host) {
  for (; host.offered < host.batches.size(); ++host.offered) {
    const QueuedBatch& batch = host.batches[host.offered];
    const bool due = batch.header.progress + batch.header.clock_offset <= now() - host.lag;
    if (!due || (options_.spool == 0 && !host.shipper().HasRoom(batch))) {
      return world.After(fleet::kBatchLength / 2, [this, &host] { Feed(host); });
    }
    host.shipper().Offer(batch);
  }
}

ClusterResults Rig::Reader(const Server& home) {
  const auto wait = [this](const std::function<bool(Nanos)>& ready) {
    world.RunUntil([&] { return ready(0); }, 60 * kSecond);
  };
  return {client_.process(), *readers_, home.machine.address(), wait};
}

void Rig::Drain(Server& server, bool force, bool delete_oldest) {
  server.draining = true;
  pb::DrainRequest request;
  request.set_address(server.machine.address());
  request.set_force(force);
  request.set_delete_oldest(delete_oldest);
  Administer(kDrainMethod, request.SerializeAsString());
}

void Rig::Retire(const Host& host) {
  pb::RetireRequest request;
  request.add_hosts(host.name());
  Administer(kRetireMethod, request.SerializeAsString());
}

void Rig::AskTime(const Server& server, std::function<void(const pb::ClockReply&)> told) {
  readers_->Call(server.machine.address(), Network::Lane::kControl, kClockMethod, {}, kSecond,
                 [told = std::move(told)](const std::optional<Message>& message) {
                   if (const auto reply = Unpack<pb::ClockReply>(message)) told(*reply);
                 });
}

void Rig::OpenAndDie(const std::string& host) {
  const Server* server = AnyReady();
  if (server == nullptr) return;
  ++dead_collectors;
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  pb::OpenRequest::Stream& stream = *request.add_streams();
  stream.set_stream(world.Random());
  stream.set_host(host);
  stream.set_begin(now() - age_);
  request.mutable_origin()->set_boot(HashBytes(host));
  request.mutable_origin()->set_run(world.Random());
  request.mutable_origin()->set_started(world.now());
  request.mutable_census()->set_taken_at(world.now() + 1);
  readers_->Tell(server->machine.address(), Network::Lane::kControl, kOpenMethod,
                 {request.SerializeAsString()}, 2 * kSecond);
}

void Rig::Administer(std::string_view method, const std::string& request) {
  const auto again = [=, this] {
    world.After(kSecond / 2, [=, this] { Administer(method, request); });
  };
  const Server* server = AnyReady();
  if (server == nullptr) return again();
  client_.process().Call(server->machine.address(), Network::Lane::kControl, method, {request},
                         2 * kSecond, [again](std::optional<Message> message) {
                           pb::AdminReply reply;
                           if (message) reply.ParseFromString(message->head);
                           if (reply.status() == pb::AdminReply::RETRY) again();
                         });
}

bool Rig::Whole() const {
  return std::ranges::all_of(servers, [](const Server& server) {
    return server.gone || (server.ready() && !server.node().Status().repairing());
  });
}

bool Rig::MayLose(const std::string& zone) const {
  const auto is_spare = [&](const pb::ClusterStatus::Zone& one) {
    return one.name() == zone && one.needed_because().empty();
  };
  return std::ranges::all_of(servers, [&](const Server& server) {
    return server.gone ||
           (server.ready() && std::ranges::any_of(server.node().Status().zones(), is_spare));
  });
}

Rig::Server* Rig::AnyReady() {
  const size_t first = world.Random() % servers.size();
  for (size_t i = 0; i < servers.size(); ++i) {
    Server& server = servers[(first + i) % servers.size()];
    if (server.ready()) return &server;
  }
  return nullptr;
}

bool Rig::Delivered() const {
  return std::ranges::all_of(hosts, [](const Host& host) {
    return host.offered == host.batches.size() && host.shipper().drained();
  });
}

}  // namespace stitch::trials
