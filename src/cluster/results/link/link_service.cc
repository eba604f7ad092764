#include "cluster/results/link/link_service.h"

#include <deque>

#include "analysis/graph/fields.h"
#include "analysis/skeleton/linker.h"
#include "base/runtime/lifetime.h"
#include "cluster/control/state.h"
#include "cluster/results/assembly/dispatcher.h"
#include "cluster/results/link/carry.h"
#include "cluster/results/store/placing.h"

namespace stitch::results {
namespace {

// A residue must fit into one message. Shedding loses requests, so memory sets no lower limit.
constexpr size_t kMostWaitingBytes = 128 << 20;
// A laggard's pushes are taken if they come so soon after the others'.
constexpr Nanos kGrace = 30 * kMillisecond;
// For so long, a lot is asked of the node that pushed it, even if its stream has moved.
constexpr Nanos kJustPushed = 2 * kSecond;
// A linker with no work frees its memory after the first if no seal lists it, and else the second.
constexpr Nanos kForsaken = 3 * kSecond;
constexpr Nanos kIdleLife = 600 * kSecond;
// Skeletons, the matcher's tables and the plan take about so many times the bytes of the pushes.
constexpr uint64_t kUnpackingFactor = 6;
// Of the lot that has a seam's missed hops.
constexpr StreamId kMissedStream = 1;

struct Pushed {
  linking::Arrival arrival;
  LotSource source;
  size_t bytes = 0;
};

Entry HeadEntry(Window window, const PieceHead& head) {
  WireWriter out;
  head.Encode(out);
  return {window, Field::kHead, Bytes(out.Take())};
}

// Reads the pushes of one owner's reply.
std::vector<Pushed> ReadPushes(const wire::GatherRequest::Owner& owner,
                               const Letter<wire::PushesReply>& reply) {
  const auto& [head, parts] = reply;
  if (head.tenures_size() != owner.tenures_size() || head.lots_size() != std::ssize(parts))
    throw Error("{}: its pushes are malformed", owner.address());
  std::vector<Pushed> all;
  all.reserve(parts.size());
  for (auto part = parts.begin(); const wire::PushesReply::Lot& lot : head.lots()) {
    if (std::cmp_greater_equal(lot.tenure(), owner.tenures_size()))
      throw Error("{}: a push is of no tenure", owner.address());
    const int index = static_cast<int>(lot.tenure());
    LotSource source{owner.address(), owner.tenures(index)};
    if (const auto& own = head.tenures(index); lot.window() >= own.complete_before())
      source.presumed_end = own.presumed_end();
    all.push_back({linking::Arrival(part->view()), std::move(source), part->size()});
    ++part;
  }
  return all;
}

}  // namespace

// One era's linker. Its steps are linked one after the other, and assembled and stored meanwhile.
class LinkService::Session {
 public:
  Session(Context& context, const wire::StartRequest& request)
      : context_(context), era_(request.era()), seam_(request.seam()) {
    seam_.clear_missed();
  }
  ~Session() {
    Fail("its linker was replaced");
    Charge(-charged_);
    // Freeing a large one takes a while.
    context_.loop.Offload(
        Loop::Pool::kCompute, [old = std::move(linker_)]() mutable { old.reset(); }, [] {});
  }

  uint64_t era() const { return era_; }
  Nanos IdleFor() const {
    const bool busy = starting_ || !steps_.empty() || (gathering_ && gathering_->respond);
    return busy ? 0 : context_.loop.Steady() - used_at_;
  }

  void Start(const wire::StartRequest& request, const Network::Respond& respond) {
    starting_ = respond;
    Addressed<wire::ReadRequest> reads;
    for (const auto& part : request.residue()) {
      wire::ReadRequest read;
      *read.mutable_series() = part.series();
      *read.mutable_windows() = ToWire(WindowRange{request.window() - 1, request.window()});
      read.set_fields(Bit(Field::kResidue));
      reads.push_back({part.address(), {read}});
    }
    CallAll(context_.network, kRead, std::move(reads), request.timeout_ns(),
            lifetime_.Guard([this, request](const Replies<wire::ReadReply>& replies) {
              if (!replies.error.empty()) return Fail(replies.error);
              Restore(request, replies);
            }));
  }

  void Gather(const wire::GatherRequest& request, const Network::Respond& respond) {
    used_at_ = context_.loop.Steady();
    if (!error_.empty()) throw Error("{}", error_);
    if (!dispatcher_) throw Error("its linker has not started");
    if (gathering_ && request.number() <= gathering_->request.number())
      throw Error("a later gather has come first");
    const auto gathering = gathering_ = std::make_shared<Gathering>(request, respond);
    wire::PushesRequest ask = request.ask();
    *ask.mutable_seam() = seam_;
    for (int index = 0; const auto& owner : request.owners()) {
      gathering->reply.add_owners()->set_error(fmt::format("{}: no answer", owner.address()));
      ++(owner.laggard() ? gathering->laggards : gathering->awaited);
      *ask.mutable_tenures() = owner.tenures();
      CallOne(context_.network, owner.address(), kPushes, {ask}, request.deadline_ns(),
              lifetime_.Guard([this, gathering, index = index++](Letter<wire::PushesReply> reply) {
                Receive(gathering, index, std::move(reply));
              }));
    }
    if (request.owners().empty()) gathering->Conclude();
  }

  void Link(const wire::LinkRequest& request, const Network::Respond& respond) {
    used_at_ = context_.loop.Steady();
    if (!error_.empty()) throw Error("{}", error_);
    if (!gathering_ || gathering_->request.number() != request.gathered() || gathering_->respond ||
        std::exchange(gathering_->taken, true) || Empty(FromWire(request.windows()))) {
      throw Error("it has not gathered that step");
    }
    const auto step = steps_.emplace_back(std::make_shared<Step>(request, respond));
    for (Pushed& pushed : std::exchange(gathering_->pushes, {})) {
      if (pushed.arrival.lot.window >= request.read_before()) continue;
      sources_[pushed.arrival.lot] = {std::move(pushed.source), used_at_};
      step->memory += kUnpackingFactor * pushed.bytes;
      step->arrivals.push_back(std::move(pushed.arrival));
    }
    Charge(step->memory);
    LinkNext();
  }

 private:
  struct Gathering {
    void Conclude() {
      if (!respond) return;
      for (const auto& [window, some] : bytes) {
        reply.set_most_bytes(std::max(reply.most_bytes(), some));
        reply.set_bytes(reply.bytes() + some);
      }
      std::exchange(respond, nullptr)(Pack(reply));
    }

    wire::GatherRequest request;
    Network::Respond respond;  // Until it is concluded.
    wire::GatherReply reply;
    int awaited = 0;
    int laggards = 0;
    std::vector<Pushed> pushes;
    std::map<Window, uint64_t> bytes;
    bool taken = false;
  };
  struct Step {
    wire::LinkRequest request;
    Network::Respond respond;
    std::vector<linking::Arrival> arrivals;
    int64_t memory = 0;
    bool begun = false;
    Dispatcher::Step work;
    linking::Linker::Saved saved;
    wire::LinkReply reply;
  };
  struct Source {
    LotSource source;
    Nanos pushed_at = 0;
  };

  static Loop::Pool PoolOf(bool yields) {
    return yields ? Loop::Pool::kSpare : Loop::Pool::kCompute;
  }

  void Charge(int64_t bytes) {
    charged_ += bytes;
    context_.budget.Add(Budget::kResultMemory, bytes);
  }

  void Restore(const wire::StartRequest& request, const Replies<wire::ReadReply>& replies) {
    linking::LinkerOptions options{.waiting = {.in_all = kMostWaitingBytes}};
    options.task_bytes = std::min<size_t>(options.task_bytes, context_.options.partition_bytes);
    const auto held = std::make_shared<Dispatcher::Held>();
    const auto restore = [linker = linker_, held, options, request, replies] {
      std::vector<Bytes> stored;
      for (const auto& reply : replies.each) {
        for (const Entry& entry : DecodeBlock(reply.parts).entries) stored.push_back(entry.bytes);
      }
      Carry carry = Carry::Decode(stored);
      linker->emplace(options, carry.residue.view());
      *held = std::move(carry.hops);
      const wire::Seam& seam = request.seam();
      if (seam.missed().empty() || seam.window() != request.window()) return;
      const linking::LotId lot{seam.window(), kMissedStream};
      (*linker)->Add(linking::Arrival(MakePush(lot, join::RecordsOf(seam.missed())).view()));
      (*held)[lot] = Bytes(seam.missed());
    };
    Attempt(context_.loop, Loop::Pool::kCompute, restore,
            lifetime_.Guard([this, held](const std::string& error) {
              if (!error.empty()) return Fail(error);
              dispatcher_.emplace(context_, std::move(*held));
              used_at_ = context_.loop.Steady();
              std::exchange(starting_, nullptr)({});
            }));
  }

  void Receive(const std::shared_ptr<Gathering>& gathering, int index,
               Letter<wire::PushesReply> reply) {
    if (!gathering->respond) return;
    const auto pushes = std::make_shared<std::vector<Pushed>>();
    const auto note = [this, gathering, index, pushes,
                       head = reply.head](const std::string& error) {
      if (!gathering->respond) return;
      used_at_ = context_.loop.Steady();
      wire::PushesReply& listed = *gathering->reply.mutable_owners(index) = head;
      listed.set_error(error);
      listed.clear_lots();
      if (error.empty()) {
        for (const auto& lot : head.lots()) gathering->bytes[lot.window()] += lot.bytes();
        std::ranges::move(*pushes, std::back_inserter(gathering->pushes));
      }
      --(gathering->request.owners(index).laggard() ? gathering->laggards : gathering->awaited);
      if (gathering->awaited > 0) return;
      if (gathering->laggards == 0) return gathering->Conclude();
      context_.loop.After(kGrace, [gathering] { gathering->Conclude(); });
    };
    if (!reply.head.error().empty()) return note(reply.head.error());
    Attempt(
        context_.loop, PoolOf(gathering->request.ask().yields()),
        [pushes, owner = gathering->request.owners(index), reply = std::move(reply)] {
          *pushes = ReadPushes(owner, reply);
        },
        lifetime_.Guard(note));
  }

  void LinkNext() {
    const auto next = std::ranges::find(steps_, false, [](const auto& one) { return one->begun; });
    if (linking_ || next == steps_.end()) return;
    linking_ = (*next)->begun = true;
    const auto link = [linker = linker_, step = *next] {
      for (linking::Arrival& one : std::exchange(step->arrivals, {}))
        (*linker)->Add(std::move(one));
      const wire::LinkRequest& request = step->request;
      step->work.plan =
          (*linker)->Link(FromWire(request.windows()), request.everything(), request.strangers());
      std::erase_if(step->work.plan,
                    [&](const linking::Task& task) { return task.window < request.first_kept(); });
      step->work.waiting = (*linker)->Waiting();
      step->saved = (*linker)->Save();
    };
    Attempt(context_.loop, PoolOf((*next)->request.yields()), link,
            lifetime_.Guard([this, step = *next](const std::string& error) {
              if (!error.empty()) return Fail(error);
              linking_ = false;
              Dispatch(step);
              LinkNext();
            }));
  }

  // The sources of a step's lots. The dispatcher holds what it leaves of its own windows.
  LotSources TakeSources(const wire::LinkRequest& request) {
    const pb::ControlState& state = context_.view.state();
    LotSources sources;
    for (auto& [lot, pushed] : sources_) {
      if (lot.window >= request.read_before()) break;
      LotSource& source = sources[lot] = pushed.source;
      if (context_.loop.Steady() - pushed.pushed_at < kJustPushed) continue;
      const pb::Tenure* tenure = FindById(state.roster(), source.tenure);
      const pb::Member* owner = tenure ? FindById(state.members(), tenure->owner()) : nullptr;
      if (owner != nullptr) source.address = owner->address();
    }
    sources_.erase(sources_.begin(), sources_.lower_bound({request.windows().end()}));
    return sources;
  }

  void Dispatch(const std::shared_ptr<Step>& step) {
    const wire::LinkRequest& request = step->request;
    Dispatcher::Step work = std::move(step->work);
    work.windows = {request.first_kept(), request.windows().end()};
    work.sources = TakeSources(request);
    work.placement = request.placement();
    work.seam = seam_;
    work.yields = request.yields();
    work.patience = request.deadline_ns();
    dispatcher_->Run(std::move(work), lifetime_.Guard([this, step](Dispatcher::Outcome outcome) {
      if (!outcome.error.empty()) return Fail(outcome.error, outcome.silent);
      Store(step, std::move(outcome));
    }));
  }

  // Partition 0 comes last, since it has the sums of the others' heads.
  void Store(const std::shared_ptr<Step>& step, Dispatcher::Outcome dispatched) {
    const auto outcome = std::make_shared<Dispatcher::Outcome>(std::move(dispatched));
    const WindowRange windows{step->request.first_kept(), step->request.windows().end()};
    const auto encode = [step, outcome, windows] {
      Ledger ledger;
      for (const auto& [window, head] : outcome->heads) {
        outcome->entries.push_back(HeadEntry(window, head));
        ledger += head.ledger;
        if (step->reply.data_from() == 0) step->reply.set_data_from(window + 1);
      }
      WireWriter out;
      EncodeLedger(ledger, out);
      step->reply.set_ledger(out.Take());
      step->reply.set_digest(step->saved.digest);
      *step->reply.mutable_wanted() = outcome->wanted;
      if (step->request.placement().sketch()) return;
      const Bytes carry =
          Carry{std::move(step->saved.residue), std::move(outcome->waiting)}.Encode();
      if (!carry.empty()) outcome->entries.push_back({windows.end - 1, Field::kResidue, carry});
    };
    const auto stored = lifetime_.Guard([this, step](const wire::PutReply& reply) {
      if (!reply.error().empty()) return Fail(reply.error());
      Raise(*step->reply.mutable_wanted(), reply.wanted());
      Charge(-step->memory);
      std::erase(steps_, step);
      used_at_ = context_.loop.Steady();
      step->respond(Pack(step->reply));
    });
    Attempt(context_.loop, PoolOf(step->request.yields()), encode,
            lifetime_.Guard([=, this](const std::string& error) {
              if (!error.empty()) return Fail(error);
              StorePartition(context_, step->request.placement(), 0, windows,
                             std::move(outcome->entries), stored);
            }));
  }

  void Fail(const std::string& error, const std::vector<std::string>& silent = {}) {
    lifetime_.Reset();
    error_ = error;
    dispatcher_.reset();
    wire::LinkReply reply;
    reply.set_error(error);
    reply.mutable_silent()->Assign(silent.begin(), silent.end());
    for (const auto& step : std::exchange(steps_, {})) step->respond(Pack(reply));
    if (starting_) std::exchange(starting_, nullptr)(Failure(error));
    if (gathering_ && gathering_->respond)
      std::exchange(gathering_->respond, nullptr)(Failure(error));
  }

  Context& context_;
  const uint64_t era_;
  wire::Seam seam_;
  Lifetime lifetime_;
  Network::Respond starting_;
  Nanos used_at_ = context_.loop.Steady();
  int64_t charged_ = 0;
  std::string error_;  // It is of no more use.

  // One job at a time has it.
  std::shared_ptr<std::optional<linking::Linker>> linker_ =
      std::make_shared<std::optional<linking::Linker>>();
  bool linking_ = false;
  std::optional<Dispatcher> dispatcher_;
  std::shared_ptr<Gathering> gathering_;  // The latest.
  std::map<linking::LotId, Source> sources_;
  std::deque<std::shared_ptr<Step>> steps_;  // Until they are stored.
};

LinkService::LinkService(Context& context) : context_(context) {
  Serve(context.network, kStart, [this](const auto& request, const auto& respond) {
    context_.RequireOpen();
    if (request.head.slot() >= slots_.size()) throw Error("no driver has that slot");
    auto& session = slots_[request.head.slot()] = std::make_shared<Session>(context_, request.head);
    session->Start(request.head, respond);
  });
  Serve(context.network, kGather, [this](const auto& request, const auto& respond) {
    Find(request.head.era()).Gather(request.head, respond);
  });
  Serve(context.network, kLink, [this](const auto& request, const auto& respond) {
    Find(request.head.era()).Link(request.head, respond);
  });
}

void LinkService::Tick() {
  for (auto& session : slots_) {
    if (!session) continue;
    const wire::Catalog& sealed = context_.catalogs.sealed;
    const bool listed = std::ranges::count(sealed.running(), session->era(), &wire::Era::id) > 0;
    if (session->IdleFor() > (listed ? kIdleLife : kForsaken)) session.reset();
  }
}

LinkService::Session& LinkService::Find(uint64_t era) const {
  for (const auto& session : slots_) {
    if (session && session->era() == era) return *session;
  }
  throw Error("it does not link that era");
}

}  // namespace stitch::results
