#include "cluster/results/link/session.h"

#include "analysis/graph/fields.h"
#include "analysis/skeleton/carry.h"
#include "analysis/skeleton/loose.h"
#include "cluster/control/state.h"
#include "cluster/results/assembly/job.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

// However large a residue is, a disk that takes so many bytes a second has time to store it.
constexpr uint64_t kSlowestDisk = 8 << 20;
// Its size is not known when it is read. The driver waits for longer than this.
constexpr int kTimeoutsForAResidue = 8;
// Skeletons, the matcher's tables and the plan take about so many times the bytes of the pushes.
constexpr uint64_t kUnpackingFactor = 6;
// Serving a letter's pulls takes as long as a pass over so many times its bytes.
constexpr uint64_t kPullFactor = 3;
// Another linker may itself be waiting for an owner, an assembler or a disk.
constexpr int kTimeoutsForALetter = 2;
constexpr uint32_t kHeadsRound = UINT32_MAX;

using Heads = std::map<Window, PieceHead>;

Bytes Encode(const Heads& heads) {
  WireWriter out;
  for (const auto& [window, head] : heads) {
    out.Signed(window);
    head.Encode(out);
  }
  return Bytes(out.Take());
}

// Adds each window's head to the entries, and their sums to the reply.
void AddHeads(Heads heads, std::span<const Bytes> others, std::vector<Entry>& entries,
              wire::LinkReply& reply) {
  for (const Bytes& some : others) {
    for (WireReader in(some.view()); !in.done();) {
      PieceHead& sum = heads[in.Signed()];
      sum += PieceHead::Decode(in);
    }
  }
  const auto loose = heads.extract(kLooseSum);
  Ledger ledger = loose ? loose.mapped().ledger : Ledger();
  WireWriter out;
  for (const auto& [window, head] : heads) {
    head.Encode(out);
    entries.push_back({window, Field::kHead, Bytes(std::string(out.view()))});
    out.Clear();
    ledger += head.ledger;
  }
  EncodeLedger(ledger, out);
  reply.set_ledger(out.Take());
  if (!heads.empty()) reply.set_data_from(heads.begin()->first + 1);
}

linking::Caution CautionOf(const wire::Caution& told) {
  linking::Caution caution{.wary_before = told.has_wary_before() ? told.wary_before() : INT64_MIN,
                           .clients = {told.clients().begin(), told.clients().end()},
                           .open = {told.open().begin(), told.open().end()},
                           .servers = {told.servers().begin(), told.servers().end()},
                           .apart = {told.apart().begin(), told.apart().end()},
                           .by_addresses = told.by_addresses(),
                           .carried_from = told.carried_from()};
  for (const wire::Caution::Unread& unread : told.unread()) {
    std::vector<WindowRange> windows;
    for (const wire::Range& range : unread.windows()) windows.push_back(FromWire(range));
    caution.unread.push_back({unread.stream(),
                              std::move(windows),
                              {unread.guises().begin(), unread.guises().end()},
                              {unread.servers().begin(), unread.servers().end()}});
  }
  return caution;
}

void TellResults(const linking::Caution& caution, wire::LinkReply& reply) {
  for (const auto& [stream, clients] : caution.clients_met) {
    for (const Guise client : clients) {
      reply.add_clients_met(stream);
      reply.add_clients_met(client);
    }
  }
  for (const auto& [stream, server] : caution.servers_met) {
    reply.add_servers_met(stream);
    reply.add_servers_met(server);
  }
}

}  // namespace

struct Session::Pushed {
  linking::Arrival arrival;
  LotSource source;
  size_t bytes = 0;
};

struct Session::Step {
  // For the job that ends the linking.
  void Finish(linking::Linker& linker, std::span<const Bytes> letters) {
    linking::Excerpts borrowed;
    // A fresh window waits for its largest task.
    const size_t hands =
        rank() != Rank::kFresh ? 1 : work.assemblers.size() / (kept().end - kept().begin);
    work.plan = linker.Finish(letters, borrowed, caution, hands);
    for (const auto& [lot, hops] : borrowed)
      work.borrowed[lot] = std::make_shared<linking::Stock>(linking::Stock::OfExcerpt(hops));
    std::erase_if(work.plan, [&](const auto& task) { return task.window < request.first_kept(); });
    work.waiting = linker.Waiting();
    reply.set_sampled(
        std::ranges::any_of(work.plan, [](auto& task) { return !task.alike.empty(); }));
    if (!request.placement().preview()) residue = linker.Save();
    looks = linker.origins().TakeLooks();
    served = linker.TakeNewServers();
  }
  Rank rank() const { return RankOf(request); }
  WindowRange kept() const { return {request.first_kept(), request.windows().end()}; }

  wire::LinkRequest request;
  Network::Respond respond;
  std::vector<linking::Arrival> arrivals;
  uint64_t pushed_bytes = 0;
  bool begun = false;
  Nanos began = 0;
  bool pulled = false;
  uint32_t rounds = 0;
  linking::Caution caution;
  std::string looks;
  std::vector<join::SeenServer> served;
  linking::Outbox outbox;
  Dispatcher::Step work;
  Bytes residue;
  Dispatcher::Outcome outcome;
  wire::LinkReply reply;
};

Session::Session(Context& context, const wire::StartRequest& request, Network::Respond respond)
    : context_(context),
      start_(request),
      starting_(std::move(respond)),
      linker_(std::make_shared<std::optional<linking::Linker>>()) {
  Addressed<wire::ReadRequest> reads;
  for (const auto& part : request.residue()) {
    wire::ReadRequest read;
    *read.mutable_series() = part.series();
    *read.mutable_windows() = ToWire(WindowRange{request.residue_end() - 1, request.residue_end()});
    read.set_fields(Bit(Field::kResidue));
    reads.push_back({part.address(), {read}});
  }
  const Nanos timeout = request.timeout_ns() * (request.preview() ? 1 : kTimeoutsForAResidue);
  CallAll(context_.network, kRead, std::move(reads), timeout,
          lifetime_.Guard([this](const Replies<wire::ReadReply>& replies) {
            replies.error.empty() ? Restore(replies) : Fail({replies.error});
          }));
}

Session::~Session() {
  Fail({"its linker was replaced"});
  context_.budget.Add(Budget::kResultMemory, -static_cast<int64_t>(charged_));
  // Freeing a large one takes a while.
  context_.loop.Offload({.kind = Demand::kLink}, [old = linker_]() mutable { old.reset(); }, [] {});
}

Nanos Session::IdleFor() const {
  return starting_ || !steps_.empty() ? 0 : context_.loop.Steady() - used_at_;
}

void Session::RequireSound() const {
  if (!error_.empty()) throw Error("{}", error_);
  if (starting_) throw Error("its linker has not started");
}

void Session::Offload(Demand demand, Task work, Task then) {
  Attempt(context_.loop, demand, std::move(work),
          lifetime_.Guard([this, then = std::move(then)](const std::string& error) {
            error.empty() ? then() : Fail({error});
          }));
}

void Session::Restore(const Replies<wire::ReadReply>& replies) {
  linking::LinkerOptions options{
      .seat = {start_.seat(), static_cast<uint32_t>(start_.linkers_size())}};
  if (start_.preview()) options.preview = {context_.options.whole_preview};
  options.task_bytes = std::min<size_t>(options.task_bytes, context_.options.partition_bytes);
  const auto held = std::make_shared<linking::Excerpts>();
  const auto restore = [linker = linker_, held, options, start = start_, replies] {
    std::vector<Bytes> stored;
    for (const auto& reply : replies.each) {
      for (const Entry& entry : DecodeBlock(reply.parts).entries) stored.push_back(entry.bytes);
    }
    linking::Carry carry = start.own_residue() && stored.size() == 1
                               ? linking::Carry::Decode(stored[0])
                               : linking::Carry::Divide(stored, options.seat);
    if (start.cold()) carry = carry.Acquaintances();
    linker->emplace(options, carry.residue.view());
    *held = std::move(carry.hops);
    const wire::Seam& seam = start.seam();
    if (seam.missed().empty() || seam.window() != start.window()) return;
    const linking::LotId lot{seam.window(), join::kMissedStream};
    const auto pushes = linking::MakePushes(lot, join::RecordsOf(seam.missed()),
                                            options.seat.linkers, start.preview());
    (*linker)->Add(linking::Arrival(pushes[options.seat.index].view()));
    (*held)[lot] = Bytes(seam.missed());
  };
  uint64_t bytes = 0;
  for (const auto& reply : replies.each) bytes += SizeOf(reply.parts);
  Offload(Awaited(Rank::kFresh, Demand::kLink, bytes), restore, [this, held] {
    dispatcher_.emplace(context_, std::move(*held));
    used_at_ = context_.loop.Steady();
    std::exchange(starting_, nullptr)({});
  });
}

void Session::Deliver(Letter<wire::DeliverRequest> request, const Network::Respond& respond) {
  const wire::Delivery delivery = request.head.delivery();
  if (request.head.tenures_size() != std::ssize(request.parts))
    throw Error("its pushes are malformed");
  used_at_ = context_.loop.Steady();
  // The driver has passed over those.
  if (delivery.step() > std::exchange(latest_step_, std::max(latest_step_, delivery.step())))
    delivered_.erase(delivered_.upper_bound(delivery.linked_step()), delivered_.end());
  const auto pushes = std::make_shared<std::vector<Pushed>>();
  const Rank rank = RankOf(request.head);
  const uint64_t bytes = kUnpackingFactor * SizeOf(request.parts);
  const auto read = [pushes, request = std::move(request)] {
    for (auto part = request.parts.begin(); const TenureId tenure : request.head.tenures()) {
      pushes->push_back({linking::Arrival(part->view()),
                         {request.head.delivery().owner(), tenure},
                         part->size()});
      ++part;
    }
  };
  const auto keep = lifetime_.Guard([this, pushes, delivery] {
    if (delivery.step() < latest_step_) return;
    delivered_[delivery.step()][delivery.owner()] = std::move(*pushes);
  });
  Attempt(context_.loop, Awaited(rank, Demand::kPass, bytes), read,
          [keep, respond](const std::string& error) {
            if (error.empty()) keep();
            respond(error.empty() ? Message() : Failure(error));
          });
}

void Session::Link(const wire::LinkRequest& request, const Network::Respond& respond) {
  used_at_ = context_.loop.Steady();
  const StepPtr step = steps_.emplace_back(std::make_shared<Step>(request, respond));
  auto delivered = std::move(delivered_[request.step()]);
  delivered_.erase(delivered_.begin(), delivered_.upper_bound(request.step()));
  if (request.windows().begin() != next_ || request.windows().end() <= next_ || Empty(step->kept()))
    return Fail({"it has missed a step"});
  next_ = request.windows().end();
  for (const std::string& owner : request.owners()) {
    if (!delivered.contains(owner)) return Fail({"it lacks an owner's pushes"});
    for (Pushed& pushed : delivered[owner]) {
      if (pushed.arrival.lot.window >= request.read_before()) continue;
      sources_[pushed.arrival.lot] = {std::move(pushed.source),
                                      used_at_ + ShelfLife(step->rank()) * 3 / 4};
      step->pushed_bytes += pushed.bytes;
      step->arrivals.push_back(std::move(pushed.arrival));
    }
  }
  step->work.assemblers = {request.assemblers().begin(), request.assemblers().end()};
  step->caution = CautionOf(request.caution());
  Charge();
  BeginNext();
}

void Session::WhenFree(Network::Respond respond) {
  when_free_ = std::move(respond);
  TellIfFree();
}

void Session::TellIfFree() {
  if (when_free_ && (steps_.empty() || steps_.back()->pulled))
    std::exchange(when_free_, nullptr)({});
}

void Session::BeginNext() {
  const auto next = std::ranges::find(steps_, false, [](const auto& one) { return one->begun; });
  if (linking_ || next == steps_.end()) return;
  const StepPtr& step = *next;
  linking_ = step->begun = true;
  step->began = context_.loop.Steady();
  const bool alone = start_.linkers_size() == 1;
  const auto begin = [linker = linker_, step, alone] {
    for (linking::Arrival& one : std::exchange(step->arrivals, {})) (*linker)->Add(std::move(one));
    join::Origins& origins = (*linker)->origins();
    origins.LoadLooks(step->request.caution().looks());
    origins.AddGaps(join::DecodeGaps(step->request.gaps()));
    for (const Guise client : step->caution.clients) origins.Clear(client);
    const wire::LinkRequest& request = step->request;
    linking::Caution peers = CautionOf(request.peers());
    const linking::Apartness apart{std::move(peers.servers), std::move(peers.clients),
                                   std::move(peers.open), request.saves_state()};
    step->outbox = (*linker)->Begin(FromWire(request.windows()), request.everything(),
                                    request.placement().apart() ? &apart : nullptr);
    if (alone) step->Finish(**linker, {});
  };
  Offload(Awaited(step->rank(), Demand::kLink, alone ? step->pushed_bytes : step->pushed_bytes / 2),
          begin, [this, step, alone] { alone ? Dispatch(step) : Exchange(step, false); });
}

void Session::Exchange(const StepPtr& step, bool lent) {
  const Post::Round round{step->request.step(), step->rounds++};
  const Nanos timeout = step->request.timeout_ns();
  const linking::Outbox outbox = std::exchange(step->outbox, {});
  for (uint32_t seat = 0; seat < outbox.letters.size(); ++seat) {
    if (seat != start_.seat())
      post_.Send(round, seat, outbox.letters[seat], outbox.asks, step->rank(), timeout);
  }
  const auto next = [this, step, lent, asked = outbox.asks](const Post::Inbox& inbox) {
    const auto linker = linker_;
    if (lent) {
      return Offload(
          Awaited(step->rank(), Demand::kLink, step->pushed_bytes / 2),
          [=] { step->Finish(**linker, inbox.letters); }, [=, this] { Dispatch(step); });
    }
    if (asked || inbox.asks) {
      return Offload(
          Awaited(step->rank(), Demand::kPass, kPullFactor * SizeOf(inbox.letters)),
          [=] { step->outbox = (*linker)->Pull(inbox.letters); },
          [=, this] { Exchange(step, false); });
    }
    step->pulled = true;
    TellIfFree();
    dispatcher_->WhenHeld([=, this](const std::shared_ptr<const HeldStocks>& held) {
      const auto lend = [held](linking::LotId lot, std::span<const uint32_t> ids) {
        const auto stock = held->find(lot);
        if (stock == held->end()) throw Error("a linker lacks a hop that waited");
        return stock->second->Excerpt(ids);
      };
      Offload(
          Awaited(step->rank(), Demand::kPass, step->pushed_bytes / 4 + residue_bytes_),
          [=] { step->outbox = (*linker)->Lend(inbox.letters, lend); },
          [=, this] { Exchange(step, true); });
    });
  };
  post_.Await(round, kTimeoutsForALetter * timeout, lifetime_.Guard(next));
}

// The dispatcher holds what a step leaves of its own windows.
LotSources Session::TakeSources(const wire::LinkRequest& request) {
  const pb::ControlState& state = context_.view.state();
  LotSources sources;
  for (const auto& [lot, pushed] : sources_) {
    if (lot.window >= request.read_before()) break;
    LotSource& source = sources[lot] = pushed.source;
    // Even if its stream has moved, since the new owner takes seconds to slice as far.
    if (context_.loop.Steady() < pushed.shelved_until) continue;
    const pb::Tenure* tenure = FindById(state.roster(), source.tenure);
    const pb::Member* owner = tenure ? FindById(state.members(), tenure->owner()) : nullptr;
    if (owner != nullptr) source.address = owner->address();
  }
  sources_.erase(sources_.begin(), sources_.lower_bound({request.windows().end()}));
  return sources;
}

void Session::Dispatch(const StepPtr& step) {
  const wire::LinkRequest& request = step->request;
  Dispatcher::Step work = std::move(step->work);
  work.windows = step->kept();
  work.sources = TakeSources(request);
  TellResults(step->caution, step->reply);
  step->reply.set_linking_ns(context_.loop.Steady() - step->began);
  if (start_.seat() == 0) {
    step->reply.set_looks(std::move(step->looks));
    for (const join::SeenServer& server : step->served) {
      step->reply.add_served(server.stream);
      step->reply.add_served(server.key);
    }
  }
  work.placement = request.placement();
  work.first_partition = 1 + start_.seat() * work.assemblers.size();
  work.seam = start_.seam();
  work.seam.clear_missed();
  work.rank = step->rank();
  work.patience = request.timeout_ns();
  dispatcher_->Run(std::move(work), lifetime_.Guard([this, step](Dispatcher::Outcome outcome) {
    if (!outcome.error.empty()) return Fail({outcome.error, outcome.silent});
    step->outcome = std::move(outcome);
    SumHeads(step);
  }));
  residue_bytes_ = step->residue.size();
  linking_ = false;
  step->pulled = true;
  TellIfFree();
  BeginNext();
}

// Partition 0 comes last, since it has the sums of all the others' heads.
void Session::SumHeads(const StepPtr& step) {
  const Post::Round round{step->request.step(), kHeadsRound};
  const Nanos timeout = step->request.timeout_ns();
  if (start_.seat() != 0) {
    post_.Send(round, 0, Encode(step->outcome.heads), false, step->rank(), timeout);
    return Store(step, {});
  }
  post_.Await(
      round, kTimeoutsForALetter * timeout,
      lifetime_.Guard([this, step](Post::Inbox inbox) { Store(step, std::move(inbox.letters)); }));
}

void Session::Store(const StepPtr& step, std::vector<Bytes> heads) {
  const auto encode = [step, heads = std::move(heads), first = start_.seat() == 0] {
    Dispatcher::Outcome& outcome = step->outcome;
    if (first) AddHeads(std::move(outcome.heads), heads, outcome.entries, step->reply);
    const Bytes carry =
        linking::Carry{std::move(step->residue), std::move(outcome.waiting)}.Encode();
    if (!carry.empty()) outcome.entries.push_back({step->kept().end - 1, Field::kResidue, carry});
    *step->reply.mutable_wanted() = outcome.wanted;
  };
  const auto stored = lifetime_.Guard([this, step](const wire::PutReply& reply) {
    if (!reply.error().empty()) return Fail({reply.error()});
    Raise(*step->reply.mutable_wanted(), reply.wanted());
    // The driver hears of a lost letter only from its sender, while the other linker waits.
    post_.WhenDelivered(step->request.step(), lifetime_.Guard([this, step] {
      std::erase(steps_, step);
      Charge();
      used_at_ = context_.loop.Steady();
      step->respond(Pack(step->reply));
    }));
  });
  uint64_t bytes = step->residue.size();
  for (const auto& [lot, hops] : step->outcome.waiting) bytes += hops.size();
  step->reply.set_residue_bytes(bytes);
  const auto put = [this, step, stored] {
    if (start_.preview() && start_.seat() != 0) return stored(wire::PutReply());
    const auto store = start_.seat() == 0 ? StorePartition : StoreResidue;
    wire::Placement placement = step->request.placement();
    const Nanos for_residue = step->reply.residue_bytes() / kSlowestDisk * kSecond;
    placement.set_timeout_ns(placement.timeout_ns() + for_residue);
    store(context_, placement, start_.seat(), step->kept(), std::move(step->outcome.entries),
          stored);
  };
  Offload(Awaited(step->rank(), Demand::kPass, bytes), encode, put);
}

void Session::Charge() {
  uint64_t bytes = residue_bytes_;
  for (const StepPtr& step : steps_) bytes += step->pushed_bytes;
  bytes *= kUnpackingFactor;
  context_.budget.Add(Budget::kResultMemory,
                      static_cast<int64_t>(bytes - std::exchange(charged_, bytes)));
}

void Session::Fail(const Setback& setback) {
  if (!error_.empty()) return;
  lifetime_.Reset();
  error_ = setback.error;
  dispatcher_.reset();
  delivered_.clear();
  wire::LinkReply reply;
  reply.set_error(error_);
  reply.mutable_silent()->Assign(setback.silent.begin(), setback.silent.end());
  for (const StepPtr& step : std::exchange(steps_, {})) step->respond(Pack(reply));
  TellIfFree();
  if (starting_) std::exchange(starting_, nullptr)(Failure(error_));
}

}  // namespace stitch::results
