#include "cluster/results/assembly/job_codec.h"

#include <set>

#include "analysis/skeleton/task_codec.h"

namespace stitch::results {
namespace {

constexpr uint64_t kWeightForAByte = 8;  // Of an encoded job.

LotSources DecodeOwners(std::string_view bytes) {
  LotSources owners;
  std::vector<std::string_view> addresses;
  for (WireReader in(bytes); !in.done();) {
    LotSource& source = owners.try_emplace(owners.end(), linking::DecodeLot(in))->second;
    const uint64_t place = in.Varint();
    if (place > addresses.size()) throw Error("a job is malformed");
    if (place == addresses.size()) addresses.push_back(in.String());
    source.address = addresses[place];
    source.tenure = in.Varint();
  }
  return owners;
}

// Of the held lots, just the hops that the job wants.
Bytes EncodeExcerpts(const Job& job) {
  const HeldStocks& held = *job.suppliers.held;
  linking::HopsByLot wanted;
  for (const linking::Task& task : job.tasks) {
    for (const linking::Order& order : task.orders) {
      if (!held.contains(order.lot)) continue;
      std::vector<uint32_t>& ids = wanted[order.lot];
      for (const linking::Order::Pick& pick : order.of_requests) ids.push_back(pick.id);
      for (const linking::Order::Pick& pick : order.open) ids.push_back(pick.id);
    }
  }
  WireWriter out;
  for (auto& [lot, ids] : wanted) {
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    linking::EncodeLot(lot, out);
    out.String(held.at(lot)->Excerpt(ids).view());
  }
  return Bytes(out.Take());
}

HeldStocks DecodeExcerpts(const Bytes& bytes) {
  HeldStocks held;
  for (WireReader in(bytes.view()); !in.done();) {
    const linking::LotId lot = linking::DecodeLot(in);
    held[lot] =
        std::make_shared<linking::Stock>(linking::Stock::OfExcerpt(bytes.Share(in.String())));
  }
  return held;
}

// Of just the lots that the job orders from, so that it does not grow with the number of hosts.
Bytes EncodeOwners(const Job& job) {
  std::set<linking::LotId> lots;
  for (const linking::Task& task : job.tasks) {
    for (const linking::Order& order : task.orders) lots.insert(order.lot);
  }
  WireWriter out;
  std::map<std::string_view, size_t> places;
  for (const linking::LotId lot : lots) {
    const auto found = job.suppliers.owners->find(lot);
    if (found == job.suppliers.owners->end()) continue;
    const LotSource& source = found->second;
    linking::EncodeLot(lot, out);
    const auto [place, added] = places.try_emplace(source.address, places.size());
    out.Varint(place->second);
    if (added) out.String(source.address);
    out.Varint(source.tenure);
  }
  return Bytes(out.Take());
}

}  // namespace

Letter<wire::AssembleRequest> EncodeJob(const Job& job) {
  WireWriter tasks;
  for (const linking::Task& task : job.tasks) linking::EncodeTask(task, tasks);
  Letter<wire::AssembleRequest> request{
      .parts = {EncodeOwners(job), EncodeExcerpts(job), Bytes(tasks.Take())}};
  *request.head.mutable_placement() = job.placement;
  request.head.set_weight(WeightOf(job.tasks));
  request.head.set_partition(job.partition);
  *request.head.mutable_windows() = ToWire(job.windows);
  *request.head.mutable_seam() = job.suppliers.seam;
  request.head.set_rank(ToWire(job.suppliers.rank));
  request.head.set_patience_ns(job.suppliers.patience);
  return request;
}

Job DecodeJob(const Letter<wire::AssembleRequest>& request) {
  const auto& [head, parts] = request;
  if (parts.size() != 3 || head.partition() == 0) throw Error("a job is malformed");
  const auto plan = std::make_shared<linking::Plan>();
  for (WireReader in(parts[2].view()); !in.done();) plan->push_back(linking::DecodeTask(in));
  return {plan,
          *plan,
          {std::make_shared<HeldStocks>(DecodeExcerpts(parts[1])),
           std::make_shared<LotSources>(DecodeOwners(parts[0].view())), head.seam(), RankOf(head),
           head.patience_ns()},
          head.placement(),
          head.partition(),
          FromWire(head.windows())};
}

void Transcode(Loop& loop, uint64_t weight, Rank rank, Task work, Finished done) {
  Attempt(loop, {rank, Demand::kPass, weight / kWeightForAByte}, std::move(work), std::move(done));
}

wire::AssembleReply EncodeResult(const JobResult& result) {
  wire::AssembleReply reply;
  for (const auto& [window, head] : result.heads) {
    WireWriter out;
    head.Encode(out);
    reply.add_windows(window);
    reply.add_heads(out.Take());
  }
  *reply.mutable_wanted() = result.wanted;
  reply.mutable_silent()->Assign(result.silent.begin(), result.silent.end());
  reply.set_unstored(result.unstored);
  reply.set_error(result.error);
  return reply;
}

JobResult DecodeResult(const wire::AssembleReply& reply) {
  JobResult result{{reply.error(), {reply.silent().begin(), reply.silent().end()}}};
  if (reply.windows_size() != reply.heads_size()) throw Error("a job's result is malformed");
  for (int i = 0; i < reply.heads_size(); ++i) {
    WireReader in(reply.heads(i));
    result.heads[reply.windows(i)] = PieceHead::Decode(in);
  }
  result.wanted = reply.wanted();
  result.unstored = reply.unstored();
  return result;
}

}  // namespace stitch::results
