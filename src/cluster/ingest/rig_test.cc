#include "cluster/ingest/rig_test.h"

#include <array>

#include "analysis/slice/trace_test.h"
#include "cluster/control/stragglers.h"
#include "trace/protocol/methods.h"

namespace stitch {
namespace {

using ::testing::AssertionFailure;
using ::testing::AssertionResult;
using ::testing::AssertionSuccess;

constexpr Nanos kTickInterval = 50 * kMillisecond;
constexpr Nanos kBatchLength = 100 * kMillisecond;
constexpr Window kLargestStep = 20;

// A server whose requests are often open across a batch's or a window's end.
const std::vector<std::string>& Serving(int seconds, int requests_per_second, int plain_calls) {
  static std::map<std::array<int, 3>, std::vector<std::string>> made;
  std::vector<std::string>& batches = made[{seconds, requests_per_second, plain_calls}];
  if (!batches.empty()) return batches;
  Trace trace;
  const Id thread = trace.Thread("worker");
  const Id socket = trace.Inbound();
  const Nanos period = kSecond / requests_per_second / kUnit;
  for (int i = 0; i < seconds * requests_per_second; ++i) {
    trace.At(i * period + Mix(i) % (period / 2)).Receive(thread, socket, 1 + Mix(i, 1) % 999);
    for (int call = 0; call < plain_calls; ++call)
      trace.Call(thread, Op::kOther, 0, Mix(i, call) % INT32_MAX);
    trace.At((i + 1) * period - 1 - Mix(i, 2) % (period / 4)).Write(thread, socket);
  }
  return batches = trace.Encode();
}

}  // namespace

struct Rig::Program {
  Program(sim::Process& process, NodeOptions node_options)
      : options(std::move(node_options)),
        budget(options.memory, options.disk),
        disk(process.disk(), options.disk, options.overflow_bytes),
        network(process, [this] { return ingest.cluster(); }),
        ingest(process, disk, network, process, budget, options, [] {}) {}

  NodeOptions options;
  Budget budget;
  LimitedDisk disk;
  ClusterNetwork network;
  IngestNode ingest;
};

Rig::Rig(Options options)
    : world(options.seed), options_(std::move(options)), client_(world.AddMachine("client")) {
  client_.Start([](sim::Process&) { return nullptr; });
  network_.emplace(client_.process(), [this] { return state_.cluster(); });
  for (int i = 0; i < options_.nodes; ++i) AddNode();
  // Each seal is looked at before the next can replace it.
  world.on_transaction = [this](MetaStore::Transaction&) { ObserveSeal(); };
  Tick();
  RunUntil([&] { return Whole(); }, 10 * kSecond);
  start_ = world.now();
  for (int i = 0; i < options_.hosts; ++i) AddHost();
  RunUntil([&] { return state_.roster_size() == options_.hosts && Whole(); }, 10 * kSecond);
}

bool Rig::RunUntil(const std::function<bool()>& condition, Nanos limit) {
  for (Nanos waited = 0; waited < limit && !condition(); waited += kTickInterval) {
    world.RunFor(kTickInterval);
  }
  return condition();
}

sim::Machine& Rig::AddNode() {
  sim::Machine& machine = world.AddMachine(fmt::format("node{}", nodes_.size()));
  nodes_.push_back(&machine);
  Start(machine, options_.node);
  return machine;
}

void Rig::Start(sim::Machine& machine, NodeOptions options) {
  options.address = machine.address();
  options.on_stop = [this, &machine](bool, const std::string& message) {
    stops[machine.address()] = message;
    world.After(0, [&machine] { machine.Kill(); });
  };
  machine.Start([options](sim::Process& p) { return std::make_shared<Program>(p, options); });
}

void Rig::AddHost() {
  Host& host = hosts.emplace_back(Host{fmt::format("host{}", hosts.size()), world.Random()});
  const Nanos past = options_.full_speed ? 86400 * kSecond : 0;
  for (const std::string& batch :
       Serving(options_.seconds, options_.requests_per_second, options_.plain_calls)) {
    BatchHeader header = ReadBatchHeader(batch);
    header.stream = host.stream;
    header.host = host.name;
    header.clock_offset = sim::kEpoch + start_ - past - kOrigin;
    header.lost[0] = header.sequence / 50;
    host.batches.emplace_back(ReplaceBatchHeader(batch, header));
  }
  Shipper::Options options;
  for (const sim::Machine* node : nodes_) options.cluster.push_back(node->address());
  world.AddMachine(host.name).Start([&](sim::Process& process) {
    auto shipper = std::make_shared<Shipper>(process, process, nullptr, options);
    shipper->Enroll({ReadBatchHeader(host.batches[0].view())});
    host.shipper = shipper.get();
    return shipper;
  });
}

IngestNode* Rig::IngestOf(const sim::Machine& machine) const {
  if (!machine.up()) return nullptr;
  IngestNode& ingest = const_cast<sim::Machine&>(machine).program<Program>().ingest;
  return ingest.ready() ? &ingest : nullptr;
}

sim::Machine& Rig::MachineOf(NodeId id) { return *world.Find(AddressOf(state_, id)); }

pb::OpenRequest Rig::OpenRequestOf(int host) const {
  const BatchHeader first = ReadBatchHeader(hosts[host].batches[0].view());
  pb::OpenRequest request;
  request.set_version(kIngestVersion);
  pb::OpenRequest::Stream& stream = *request.add_streams();
  stream.set_stream(first.stream);
  stream.set_host(first.host);
  stream.set_begin(first.begin + first.clock_offset);
  return request;
}

pb::AppendRequest Rig::AppendRequestOf(int host) const {
  pb::AppendRequest request;
  request.set_version(kIngestVersion);
  request.set_stream(hosts[host].stream);
  return request;
}

void Rig::Retire(int host) {
  pb::RetireRequest request;
  request.add_hosts(hosts[host].name);
  EXPECT_EQ(Ask<pb::AdminReply>(node(0), kRetireMethod, request).status(), pb::AdminReply::STARTED);
  EXPECT_TRUE(
      world.RunUntil([&] { return OutcomeOf(TenureOf(host)) == pb::RETIRED; }, 2 * kSecond));
}

void Rig::Isolate(const sim::Machine& machine) {
  world.blocked.insert({machine.address(), sim::kEtcd});
  for (const sim::Machine* other : nodes_) {
    if (other == &machine) continue;
    world.blocked.insert({machine.address(), other->address()});
    world.blocked.insert({other->address(), machine.address()});
  }
}

const pb::Tenure& Rig::TenureOf(int host) const {
  return std::find_if(
             tenures.rbegin(), tenures.rend(),
             [&](const auto& entry) { return entry.second.stream() == hosts[host].stream; })
      ->second;
}

pb::NodeCounters Rig::Counters(const sim::Machine& machine) {
  world.RunFor(250 * kMillisecond);  // For the next beat.
  const pb::ClusterStatus status = IngestOf(machine)->Status();
  return std::ranges::find(status.nodes(), status.answered_by(), &pb::ClusterStatus::Node::id)
      ->counters();
}

bool Rig::Whole() const {
  for (const sim::Machine* node : nodes_) {
    if (stops.contains(node->address()) && !node->up()) continue;
    const IngestNode* ingest = IngestOf(*node);
    if (!ingest || ingest->state().version() != state_.version()) return false;
  }
  return std::ranges::all_of(state_.members(), &pb::Member::live) &&
         std::ranges::all_of(state_.roster(), [&](const pb::Tenure& tenure) {
           const auto trusted = std::ranges::count_if(
               tenure.holders(), [&](const auto& holder) { return TrustedMember(state_, holder); });
           return tenure.whole_epoch() == tenure.epoch() && trusted == CopiesOf(state_);
         });
}

void Rig::Observe(const IngestNode& ingest) {
  const bool rebuilt =
      ingest.state().cluster() != 0 && ingest.state().cluster() != state_.cluster();
  if (ingest.state().version() <= state_.version() && !rebuilt) return;
  state_ = ingest.state();
  for (const pb::Tenure& tenure : state_.roster()) tenures[tenure.id()] = tenure;
}

void Rig::ObserveSeal() {
  const auto entry = world.etcd.entries.find("stitch/control/head/seal");
  if (entry == world.etcd.entries.end()) return;
  seal_.ParseFromString(entry->second.value);
  for (const TenureWindow& found : std::exchange(proposals_[seal_.payload()], {})) {
    sealed[found.tenure][found.window] = found.records;
  }
}

void Rig::Tick() {
  world.After(kTickInterval, [this] { Tick(); });
  ObserveSeal();
  for (sim::Machine* node : nodes_) {
    peak_disk = std::max(peak_disk, node->disk().UsedBytes());
    if (IngestNode* ingest = IngestOf(*node)) {
      Observe(*ingest);
      ingest->SetHoldsResults(false);
      ingest->TakeResultsHealthFrom(
          [epoch = ingest->state().epoch()] { return ResultsHealth{.whole_in = epoch}; });
      const Budget& budget = node->program<Program>().budget;
      peak_memory = std::max(
          peak_memory, budget.used(Budget::kBatchMemory) + budget.used(Budget::kRecordMemory));
      slicer_memory = budget.used(Budget::kSlicerMemory);
    }
  }
  for (Host& host : hosts) {
    for (; host.offered < host.batches.size(); ++host.offered) {
      const Nanos due =
          start_ + host.lag + (options_.full_speed ? 0 : (host.offered + 1) * kBatchLength);
      if (world.now() < due) break;
      const Bytes& bytes = host.batches[host.offered];
      const QueuedBatch batch{ReadBatchHeader(bytes.view()), bytes};
      if (!host.shipper->HasRoom(batch)) break;
      host.shipper->Offer(batch);
    }
  }
  if (std::ranges::all_of(hosts, [](const Host& host) { return host.shipper->enrolled(); }))
    TrySeal();
}

// Any node may try, with however old a view: the compare-and-swap must sort that out.
void Rig::TrySeal() {
  sim::Machine* chosen = nodes_[world.Random() % nodes_.size()];
  // In a large cluster, only the coordinator knows which streams have ended.
  const pb::Member* first = Coordinator(state_);
  if (nodes_.size() > 6 && first) chosen = world.Find(first->address());
  sim::Machine& machine = *chosen;
  IngestNode* sealer = IngestOf(machine);
  if (!sealer || sealer->state().roster().empty()) return;
  const pb::ControlState& state = sealer->state();
  const uint64_t epoch = state.epoch();
  const uint64_t roster_revision = state.roster_revision();
  Window begin = kEndOfTime;
  Window complete = kEndOfTime;
  Window data = 0;
  bool has_gaps = false;
  for (const pb::Tenure& tenure : state.roster()) {
    begin = std::min(begin, tenure.first_window());
    complete = std::min(complete, sealer->ProgressOf(tenure).complete_before);
    data = std::max(data, sealer->ProgressOf(tenure).data_before);
    has_gaps |= !tenure.gaps().empty();
  }
  begin = std::max(begin, sealer->seal().sealed_before());
  if (has_gaps && complete == kEndOfTime) data = std::max(data, sealer->seal().read_before());
  const Window end = std::min({complete == kEndOfTime ? data : complete - kSkewWindows,
                               begin + kLargestStep, WindowOf(sealer->Now())});
  if (end <= begin) return TrySupplement(machine);
  pb::Seal next = sealer->seal();
  next.set_number(next.number() + 1);
  next.set_sealed_before(end);
  next.set_read_before(
      std::max(next.read_before(), complete == kEndOfTime && has_gaps ? end : end + kSkewWindows));
  next.set_payload(std::to_string(proposals_.size()));
  proposals_[next.payload()];
  const auto missing = std::make_shared<int>(state.roster_size());
  for (const pb::Tenure& tenure : state.roster()) {
    const sim::Machine* node = world.Find(AddressOf(state, tenure.owner()));
    IngestNode* owner = node ? IngestOf(*node) : nullptr;
    if (!owner) return;
    owner->ReadRecords({tenure.id()}, {begin, end}, [=, this, &machine](auto found) {
      if (!found) return;
      std::ranges::copy(*found, std::back_inserter(proposals_[next.payload()]));
      if (IngestNode* still = IngestOf(machine); still && --*missing == 0) {
        still->MoveSeal(next, epoch, roster_revision, [](bool) {});
      }
    });
  }
}

void Rig::TrySupplement(sim::Machine& machine) {
  const IngestNode& sealer = *IngestOf(machine);
  const pb::ControlState& state = sealer.state();
  for (const pb::Tenure& tenure : state.roster()) {
    const sim::Machine* node = world.Find(AddressOf(state, tenure.owner()));
    IngestNode* owner = node ? IngestOf(*node) : nullptr;
    const std::optional<SlicerPlace> place =
        owner ? owner->PlaceOfSlicer(tenure.id()) : std::nullopt;
    if (!place) continue;
    const WindowRange due = DueForSupplement(tenure, place->complete_before, sealer.seal());
    if (due.begin == due.end) continue;
    pb::Seal next = sealer.seal();
    next.set_number(next.number() + 1);
    next.set_payload(std::to_string(proposals_.size()));
    proposals_[next.payload()];
    pb::Supplemented done;
    done.set_id(tenure.id());
    const auto seal = [=, this, &machine, epoch = state.epoch(),
                       revision =
                           state.roster_revision()](std::optional<LateRecords> late) mutable {
      IngestNode* still = IngestOf(machine);
      if (!late || !still) return;
      proposals_[next.payload()] = late->records;
      done.set_before(late->end);
      InsertById(*next.mutable_supplemented(), done);
      still->MoveSeal(next, epoch, revision, [](bool) {});
    };
    return owner->ReadLateRecords(tenure.id(), due, UINT64_MAX, seal);
  }
}

Nanos Rig::TimeToResume(size_t first_host) {
  const Nanos from = world.now();
  std::vector<uint64_t> sent;
  sent.reserve(hosts.size());
  for (const Host& host : hosts) sent.push_back(host.shipper->counts().sent);
  for (size_t i = first_host; i < hosts.size(); ++i) {
    world.RunUntil([&] { return hosts[i].acknowledged() > sent[i]; }, 60 * kSecond);
  }
  return world.now() - from;
}

AssertionResult Rig::Finish(Nanos limit) {
  const auto done = [&] {
    return state_.roster().empty() && std::ranges::all_of(hosts, [](const Host& host) {
             return host.offered == host.batches.size() && host.shipper->drained();
           });
  };
  if (!RunUntil(done, limit)) {
    AssertionResult failure = AssertionFailure() << "stuck at " << state_.DebugString();
    for (const sim::Machine* node : nodes_) {
      if (const IngestNode* ingest = IngestOf(*node))
        return failure << ingest->Status().DebugString();
    }
    return failure;
  }
  uint64_t events = 0;
  uint64_t lost = 0;
  for (const Host& host : hosts) {
    if (AssertionResult result = Check(host); !result) return result << " for " << host.name;
    const BatchHeader last = ReadBatchHeader(host.batches.back().view());
    events += last.first_event + last.events;
    lost += last.lost[0];
  }
  const IngestTotals totals = DepartedTotals(state_);
  if (totals.acknowledged != events || totals.lost[0] != lost) {
    return AssertionFailure() << totals.acknowledged << " events and " << totals.lost[0]
                              << " losses are counted, not " << events << " and " << lost;
  }
  return AssertionSuccess();
}

AssertionResult Rig::Check(const Host& host) const {
  uint64_t next = 0;
  LossCounts lost{};
  for (const auto& [id, tenure] : tenures) {
    if (tenure.stream() != host.stream) continue;
    if (tenure.start().next_sequence() != next || tenure.ending() == pb::COPIES_LOST) {
      return AssertionFailure() << "batches are lost or repeated around " << tenure.DebugString();
    }
    Slicer slicer(SlicedFrom(tenure), lost);
    slicer.HoldUntil(tenure.held_until());
    std::vector<SlicedWindow> expected;
    // A tenure may end and leave between two looks at the state, and has then been closed.
    const bool closed = tenure.ending() == pb::CLOSED || tenure.ending() == pb::NOT_ENDED;
    for (; next < (closed ? host.batches.size() : tenure.end().next_sequence()); ++next) {
      slicer.Push(host.batches[next].view(), expected);
      lost = ReadBatchHeader(host.batches[next].view()).lost;
    }
    if (!closed) slicer.Truncate(expected);
    const auto found = sealed.contains(id) ? sealed.at(id) : std::map<Window, Bytes>();
    if (!std::ranges::equal(expected, found, [](const SlicedWindow& a, const auto& b) {
          return a.window == b.first && a.records.view() == b.second.view();
        })) {
      return AssertionFailure() << found.size() << " sealed windows differ from the "
                                << expected.size() << " expected of " << tenure.DebugString();
    }
  }
  if (next != host.batches.size()) return AssertionFailure() << "the batches end at " << next;
  return AssertionSuccess();
}

}  // namespace stitch
