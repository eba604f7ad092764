#include "cluster/results/driver/join_worker.h"

#include <map>

#include "cluster/results/driver/drafts.h"
#include "cluster/results/driver/handover.h"
#include "cluster/results/driver/layout.h"
#include "cluster/results/driver/partition_runner.h"

namespace stitch::results {

// This node's place in a driver.
struct JoinWorker::Member {
  // One that is closed.
  struct Step {
    PartitionRunner::Output output;
    std::optional<Message> reply;  // To "finish", once the output is there.
    Network::Respond respond;      // If that call came first.
  };

  PartitionRunner::Mail TakeMail(uint64_t round) {
    PartitionRunner::Mail taken = std::move(mail[round]);
    mail.erase(mail.begin(), mail.upper_bound(round));
    return taken;
  }

  Series series;
  Layout layout;
  PartitionRunner runner;
  std::map<uint64_t, PartitionRunner::Mail> mail;            // By round.
  std::map<uint64_t, std::shared_ptr<WholeRequests>> whole;  // Of drafts, by the load's round.
  std::map<uint64_t, std::shared_ptr<Step>> unstored;        // By the round that closed it.
  size_t memory = 0;
  Nanos finished_at = 0;
  Loop::Pool pool = Loop::Pool::kCompute;  // For the step that is under way.
  // The command that waits for letters. It returns whether it had them all.
  std::function<bool()> waiting;
  uint64_t waiting_round = 0;
};

namespace {

// A partition that has been idle for so long, while the other works, frees its memory.
constexpr Nanos kIdleLife = 30 * kSecond;

// Puts blocks on the first `copies` of `candidates` that take them, and that the layout pairs.
class Placing : public std::enable_shared_from_this<Placing> {
 public:
  Placing(Network& network, Layout layout, std::vector<std::string> candidates,
          Letter<wire::PutRequest> request, Nanos timeout, Network::Respond respond)
      : network_(network),
        layout_(std::move(layout)),
        candidates_(std::move(candidates)),
        request_(std::move(request)),
        timeout_(timeout),
        respond_(std::move(respond)) {}

  void Place(size_t copies) {
    if (copies == 0) reply_.clear_error();
    std::vector<std::string> chosen;
    while (chosen.size() < copies) {
      const auto next = std::ranges::find_if(candidates_, [&](const std::string& node) {
        return std::ranges::all_of(holders_,
                                   [&](auto& other) { return layout_.MayPair(node, other); });
      });
      if (next == candidates_.end()) break;
      holders_.insert(chosen.emplace_back(*next));
      candidates_.erase(next);
    }
    if (copies == 0 || chosen.size() < copies) return respond_(Pack(reply_));
    CallAll(network_, kPut, ToEach(chosen, request_.head, request_.parts), timeout_,
            [self = shared_from_this(), chosen](const Replies<wire::PutReply>& replies) {
              size_t failed = 0;
              for (auto node = chosen.begin(); const auto& reply : replies.each) {
                if (!reply.head.error().empty()) failed += self->holders_.erase(*node);
                ++node;
                Raise(*self->reply_.mutable_wanted(), reply.head.wanted());
              }
              self->reply_.set_error(replies.error);
              self->Place(failed);
            });
  }

 private:
  Network& network_;
  Layout layout_;
  std::vector<std::string> candidates_;
  std::multiset<std::string> holders_;  // And those that are being asked.
  Letter<wire::PutRequest> request_;
  Nanos timeout_;
  Network::Respond respond_;
  wire::PutReply reply_;
};

// A residue must fit into one message. Memory sets no limit, since what does not fit overflows to
// disk, and shedding loses requests.
constexpr size_t kMostWaitingBytes = 128 << 20;

// Hops stay on the node that has them, if it has a partition.
LotName OriginOf(const wire::LoadRequest& request) {
  if (request.addresses().empty()) throw Error("a driver has no partition");
  return {request.lot() % request.addresses_size(), request.lot()};
}

Addressed<wire::DeliverRequest> SplitShares(const wire::LoadRequest& request, LotName origin,
                                            const std::vector<TenureWindow>& records,
                                            BlockStore& store, WholeRequests& whole) {
  wire::DeliverRequest head;
  head.set_era(request.era());
  head.set_round(request.round());
  auto letters = ToEach({request.addresses().begin(), request.addresses().end()}, head);
  const auto add = [&](std::vector<Bytes> shares, std::optional<Window> window) {
    for (size_t i = 0; i < letters.size(); ++i) {
      if (shares[i].empty()) continue;
      if (window) letters[i].second.head.add_windows(*window);
      letters[i].second.parts.push_back(std::move(shares[i]));
    }
  };

  std::map<Window, std::vector<Bytes>> by_window;
  for (const TenureWindow& record : records) by_window[record.window].push_back(record.records);
  MendSeam(request.seam(), by_window);
  std::map<Window, std::vector<Bytes>> remainders;
  for (const auto& [series, runs] : FromWire(request.drafts())) {
    for (const Interval run : runs) {
      Draft draft = Draft::Read(store, series, AsRange(run));
      std::ranges::move(draft.whole, std::back_inserter(whole));
      for (auto& [window, some] : draft.remainders) {
        std::ranges::move(some, std::back_inserter(remainders[window]));
        by_window[window];
      }
    }
  }
  for (const auto& [window, hosts] : by_window) {
    add(SplitRecords(window, hosts, origin, letters.size(), remainders[window]), window);
  }
  for (const wire::Series& series : request.residues()) {
    const Window window = request.residue_window();
    const Block block = store.Read(FromWire(series), {window, window + 1}, {});
    if (Empty(block.windows)) throw Error("a residue is not held here");
    for (const Entry& entry : block.entries) {
      origin.lot += request.lots();
      add(SplitResidue(entry.bytes, origin, letters.size()), {});
    }
  }
  std::erase_if(letters, [](const auto& letter) { return letter.second.parts.empty(); });
  return letters;
}

}  // namespace

template <typename Request>
void JoinWorker::AwaitMail(const Request& request, const Network::Respond& respond,
                           void (JoinWorker::*next)(const Request&, const Network::Respond&)) {
  const auto member = Find(request.era());
  const auto attempt = [=, this, &mail = member->mail] {
    if (mail[request.round()].size() < request.letters()) return false;
    (this->*next)(request, respond);
    return true;
  };
  if (attempt()) return;
  member->waiting = attempt;
  member->waiting_round = request.round();
  context_.loop.After(request.timeout_ns(),
                      [weak = std::weak_ptr(member), round = request.round(), respond] {
                        const auto member = weak.lock();
                        if (!member || !member->waiting || member->waiting_round != round) return;
                        member->waiting = nullptr;
                        respond(Failure("letters from other partitions did not come"));
                      });
}

JoinWorker::JoinWorker(Context& context) : context_(context) {
  Network& network = context.network;
  Serve(network, kMeasure, [this](auto request, auto respond) { Measure(request.head, respond); });
  Serve(network, kSeam,
        [this](auto request, auto respond) { SurveySeam(context_, request.head, respond); });
  Serve(network, kOpen, [this](auto request, auto respond) {
    Open(request.head);
    respond({});
  });
  Serve(network, kLoad, [this](auto request, auto respond) { Load(request.head, respond); });
  Serve(network, kRound, [this](auto request, auto respond) {
    AwaitMail(request.head, respond, &JoinWorker::Round);
  });
  Serve(network, kDeliver, [this](auto request, auto respond) {
    const auto member = Find(request.head.era());
    member->mail[request.head.round()].push_back(std::move(request));
    if (member->waiting && member->waiting()) member->waiting = nullptr;
    respond({});
  });
  Serve(network, kClose, [this](auto request, auto respond) {
    AwaitMail(request.head, respond, &JoinWorker::Close);
  });
  Serve(network, kFinish, [this](auto request, auto respond) { Finish(request.head, respond); });
  Serve(network, kStore,
        [this](auto request, auto respond) { Store(std::move(request), respond); });
}

void JoinWorker::Measure(const wire::MeasureRequest& request, const Network::Respond& respond) {
  context_.RequireOpen();
  const std::vector<TenureId> tenures(request.tenures().begin(), request.tenures().end());
  wire::MeasureReply reply;
  for (const TenureId tenure : tenures) {
    reply.add_complete_before(
        context_.view.LocalProgress(tenure).value_or(Progress{}).complete_before);
    if (const auto next = context_.view.RestsAt(tenure)) (*reply.mutable_resting())[tenure] = *next;
  }
  reply.set_disk_used(static_cast<double>(context_.budget.used(Budget::kResultDisk)) /
                      static_cast<double>(context_.budget.limit(Budget::kResultDisk)));
  if (request.with_topology()) {
    for (const Topology::Fact fact : context_.topology.snapshot()->All()) reply.add_facts(fact);
  }
  if (request.with_drafts()) {
    *reply.mutable_drafts() = ToWire(DraftsHeld(context_.store, FromWire(request.windows())));
  }
  for (const auto& [window, bytes] :
       context_.view.RecordBytes(tenures, FromWire(request.windows()), request.most())) {
    reply.add_windows(window);
    reply.add_bytes(bytes);
  }
  respond(Pack(reply));
}

void JoinWorker::Open(const wire::OpenRequest& request) {
  context_.RequireOpen();
  const size_t partitions = request.partitions();
  if (request.index() >= partitions || std::cmp_greater(partitions, request.addresses_size()))
    throw Error("no partition has index {}", request.index());
  if (request.zones_size() != request.addresses_size()) throw Error("some zones are not given");
  const Series series{request.era(), request.index(), Category::kKept};
  if (request.slot() >= members_.size()) throw Error("no driver has that slot");
  std::shared_ptr<Member> member(
      new Member{series,
                 {{request.addresses().begin(), request.addresses().end()},
                  partitions,
                  {request.zones().begin(), request.zones().end()}},
                 PartitionRunner(series, partitions,
                                 {.in_all = kMostWaitingBytes, .may_shed = request.may_shed()})});
  Replace(request.slot(), std::move(member));
}

void JoinWorker::Load(const wire::LoadRequest& request, const Network::Respond& respond) {
  context_.RequireOpen();
  if (request.records().empty()) return Scatter(request, {}, respond);
  struct Reading {
    wire::LoadRequest request;
    int left = request.records_size();
    bool complete = true;
    std::vector<TenureWindow> records;
  };
  const auto reading = std::make_shared<Reading>(request);
  const auto read = [this, reading, respond](std::optional<std::vector<TenureWindow>> records) {
    reading->complete &= records.has_value();
    if (records) std::ranges::move(*records, std::back_inserter(reading->records));
    if (--reading->left > 0) return;
    if (!reading->complete) return respond(Failure("its records are not complete"));
    Scatter(reading->request, std::move(reading->records), respond);
  };
  for (const auto& some : request.records()) {
    const WindowRange windows = FromWire(some.windows());
    if (!some.has_presumed_end() || some.tenures().empty()) {
      context_.view.ReadRecords({some.tenures().begin(), some.tenures().end()}, windows, read);
      continue;
    }
    context_.view.ReadTail(some.tenures(0), some.presumed_end(), [read, windows](auto tail) {
      const auto other = [&](const TenureWindow& one) {
        return one.window < windows.begin || one.window >= windows.end;
      };
      if (!tail) return read(std::nullopt);
      std::erase_if(tail->records, other);
      read(std::move(tail->records));
    });
  }
}

void JoinWorker::Scatter(const wire::LoadRequest& request, std::vector<TenureWindow> records,
                         const Network::Respond& respond) {
  const auto whole = std::make_shared<WholeRequests>();
  if (!request.drafts().empty()) {
    const auto member = std::ranges::find_if(
        members_, [&](const auto& one) { return one && one->series.era == request.era(); });
    if (member == members_.end()) return respond(Failure("it has no partition of this driver"));
    (*member)->whole[request.round()] = whole;
  }
  const bool from_disk = !request.residues().empty() || !request.drafts().empty();
  Send(
      request.yields() ? Loop::Pool::kSpare
      : from_disk      ? Loop::Pool::kDisk
                       : Loop::Pool::kCompute,
      {request.addresses().begin(), request.addresses().end()},
      [this, request, whole, records = std::move(records)](wire::RoundReply&) {
        return SplitShares(request, OriginOf(request), records, context_.store, *whole);
      },
      request.timeout_ns(), respond);
}

void JoinWorker::Round(const wire::RoundRequest& request, const Network::Respond& respond) {
  const auto member = Find(request.era());
  if (request.has_begin()) {
    member->pool = request.yields() ? Loop::Pool::kSpare : Loop::Pool::kCompute;
    member->finished_at = 0;
  }
  const auto loaded = member->whole.find(request.round());
  const auto whole =
      loaded == member->whole.end() ? std::make_shared<WholeRequests>() : loaded->second;
  member->whole.erase(member->whole.begin(), member->whole.upper_bound(request.round()));
  auto work = [member, request, whole,
               mail = member->TakeMail(request.round())](wire::RoundReply& reply) mutable {
    const auto [outbox, asks] =
        request.has_begin() ? member->runner.Begin(std::move(mail), std::move(*whole),
                                                   {FromWire(request.begin()), request.everything(),
                                                    request.kind(), request.strangers()})
                            : member->runner.Step(std::move(mail));
    reply.set_asked(asks);
    wire::DeliverRequest head;
    head.set_era(request.era());
    head.set_round(request.round() + 1);
    head.set_from(member->series.partition);
    Letters letters;
    for (size_t i = 0; i < outbox.size(); ++i) {
      if (!outbox[i].empty()) letters.push_back({member->layout.nodes[i], {head, {outbox[i]}}});
    }
    return letters;
  };
  Send(member->pool, member->layout.nodes, std::move(work), request.timeout_ns(), respond);
}

void JoinWorker::Send(Loop::Pool pool, std::vector<std::string> addresses,
                      std::function<Letters(wire::RoundReply&)> write, Nanos timeout,
                      const Network::Respond& respond) {
  const auto written = std::make_shared<std::pair<Letters, wire::RoundReply>>();
  auto work = [written, write = std::move(write)] { written->first = write(written->second); };
  Attempt(context_.loop, pool, std::move(work),
          [=, this, addresses = std::move(addresses)](const std::string& error) {
            if (!error.empty()) return respond(Failure(error));
            auto& [letters, reply] = *written;
            for (auto& [address, letter] : letters) {
              reply.add_sent_to(std::ranges::find(addresses, address) - addresses.begin());
              context_.network.Tell(address, kDeliver.lane, kDeliver.name,
                                    Pack(letter.head, std::move(letter.parts)), timeout);
            }
            respond(Pack(reply));
          });
}

void JoinWorker::Close(const wire::CloseRequest& request, const Network::Respond& respond) {
  const auto member = Find(request.era());
  context_.topology.Add({request.facts().data(), static_cast<size_t>(request.facts_size())});
  struct Closed {
    std::function<PartitionRunner::Output(const Topology&)> assemble;
    size_t memory = 0;
  };
  const auto closed = std::make_shared<Closed>();
  Attempt(
      context_.loop, member->pool,
      [member, closed, mail = member->TakeMail(request.round()),
       windows = FromWire(request.windows())]() mutable {
        closed->assemble = member->runner.Close(std::move(mail), windows);
        closed->memory = member->runner.MemoryBytes();
      },
      [this, member, closed, round = request.round(), respond](const std::string& error) {
        if (!error.empty()) return respond(Failure(error));
        member->memory = closed->memory;
        member->finished_at = context_.loop.Steady();
        DropIdlePartitions();
        size_t memory = 0;
        for (const auto& each : members_) memory += each ? each->memory : 0;
        context_.budget.Set(Budget::kResultMemory, memory);
        Assemble(member, round, std::move(closed->assemble));
        respond({});
      });
}

void JoinWorker::Assemble(const std::shared_ptr<Member>& member, uint64_t round,
                          std::function<PartitionRunner::Output(const Topology&)> assemble) {
  const auto step = member->unstored[round] = std::make_shared<Member::Step>();
  Attempt(
      context_.loop, member->pool,
      [step, assemble = std::move(assemble), topology = context_.topology.snapshot()]() mutable {
        step->output = std::exchange(assemble, nullptr)(*topology);
      },
      [step](const std::string& error) {
        wire::FinishReply reply;
        reply.mutable_facts()->Assign(step->output.learned.begin(), step->output.learned.end());
        reply.set_digest(step->output.digest);
        step->reply =
            error.empty() ? Pack(reply, EncodeBlocks(step->output.heads)) : Failure(error);
        if (step->respond) step->respond(*step->reply);
      });
}

void JoinWorker::Finish(const wire::FinishRequest& request, const Network::Respond& respond) {
  const auto member = Find(request.era());
  const auto found = member->unstored.find(request.round());
  if (found == member->unstored.end()) throw Error("it has not closed that step");
  Member::Step& step = *found->second;
  if (step.reply) return respond(*step.reply);
  step.respond = respond;
}

void JoinWorker::DropIdlePartitions() {
  for (size_t slot = 0; slot < members_.size(); ++slot) {
    const auto& member = members_[slot];
    if (member && member->finished_at != 0 && member->unstored.empty() &&
        context_.loop.Steady() - member->finished_at > kIdleLife) {
      Replace(slot, nullptr);
    }
  }
}

void JoinWorker::Replace(size_t slot, std::shared_ptr<Member> member) {
  std::swap(member, members_[slot]);
  if (member) member->waiting = nullptr;
  // Freeing a large partition takes a while.
  context_.loop.Offload(
      Loop::Pool::kCompute, [old = std::move(member)]() mutable { old.reset(); }, [] {});
}

void JoinWorker::Store(Letter<wire::StoreRequest> request, const Network::Respond& respond) {
  const auto member = Find(request.head.era());
  if (request.head.copies() > member->layout.nodes.size())
    throw Error("too few nodes for the copies");
  const auto oldest = member->unstored.begin();
  if (oldest == member->unstored.end() || !oldest->second->reply)
    throw Error("it has no step to store");
  PartitionRunner::Output output = std::move(member->unstored.extract(oldest).mapped()->output);
  const auto put = std::make_shared<Letter<wire::PutRequest>>();
  put->head.set_seal(request.head.seal());
  if (output.kind != wire::Stretch::SKETCH)
    put->head.set_durable_from(output.heads[0].windows.begin);
  if (output.kind == wire::Stretch::DRAFT) {
    // They are only a cache, so nothing waits for them and an error does no harm.
    output.remainders.written = context_.loop.Wall();
    Attempt(
        context_.loop, Loop::Pool::kDisk,
        [this, block = std::move(output.remainders), seal = request.head.seal()] {
          context_.store.Append({&block, 1}, seal);
        },
        [](const std::string&) {});
  }
  Attempt(
      context_.loop, Loop::Pool::kCompute,
      [put, output = std::move(output), sums = std::move(request.parts)] {
        put->parts = EncodeBlocks(output.Blocks(DecodeBlocks(sums)));
      },
      [this, member, put, head = request.head, respond](const std::string& error) {
        if (!error.empty()) return respond(Failure(error));
        std::make_shared<Placing>(
            context_.network, member->layout,
            member->layout.HoldersOf(member->series.partition, member->series.era), std::move(*put),
            head.timeout_ns(), respond)
            ->Place(head.copies());
      });
}

std::shared_ptr<JoinWorker::Member> JoinWorker::Find(uint64_t era) const {
  for (const auto& member : members_) {
    if (member && member->series.era == era) return member;
  }
  throw Error("it has no partition of this driver");
}

}  // namespace stitch::results
