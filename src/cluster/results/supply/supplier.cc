#include "cluster/results/supply/supplier.h"

#include <set>

#include "analysis/graph/host_window.h"
#include "analysis/join/clock_steps.h"
#include "analysis/join/seam.h"
#include "analysis/skeleton/push.h"
#include "analysis/skeleton/task_codec.h"
#include "cluster/control/state.h"

namespace stitch::results {
namespace {

// A linker cannot move on with fewer.
constexpr Window kLeastWindows = 2;
// Of hops, for each byte that orders them.
constexpr uint64_t kBytesForAPick = 32;

std::shared_ptr<const linking::Stock> StockOf(Bytes records, const wire::Seam& seam) {
  if (!seam.repeated().empty()) {
    const std::span repeated(seam.repeated().data(), seam.repeated_size());
    records = Bytes(join::WithoutRepeated(records.view(), seam.window(), repeated));
  }
  return std::make_shared<linking::Stock>(std::move(records));
}

}  // namespace

// Collects records from the slicers and their logs.
class Supplier::Reading : public std::enable_shared_from_this<Reading> {
 public:
  explicit Reading(ClusterView& view) : view_(view) {}

  void AddRecords(const std::vector<TenureId>& tenures, WindowRange windows) {
    ++left_;
    view_.ReadRecords(tenures, windows, [this, alive = shared_from_this()](auto records) {
      complete &= records.has_value();
      for (TenureWindow& one : std::move(records).value_or(std::vector<TenureWindow>()))
        lots.push_back({{one.window, one.tenure}, std::move(one.records)});
      Arrive();
    });
  }
  void Then(std::function<void(Reading&)> done) {
    done_ = std::move(done);
    Arrive();
  }

  std::vector<Lot> lots;
  bool complete = true;

 private:
  void Arrive() {
    if (--left_ == 0) done_(*this);
  }

  ClusterView& view_;
  int left_ = 1;
  std::function<void(Reading&)> done_;
};

Supplier::Supplier(Context& context) : context_(context) {
  Serve(context.network, kPushes,
        [this](const auto& request, const auto& respond) { Push(request.head, respond); });
  Serve(context.network, kSupply,
        [this](auto request, const auto& respond) { Supply(std::move(request), respond); });
}

Window Supplier::ReachOf(const wire::PushesRequest& request) const {
  const WindowRange windows = FromWire(request.windows());
  const auto sizes = context_.view.RecordBytes({request.tenures().begin(), request.tenures().end()},
                                               windows, request.most_windows() + kLeastWindows + 1);
  uint64_t count = 0;
  uint64_t bytes = 0;
  for (const auto& [window, size] : sizes) {
    const bool enough = count >= request.most_windows() || bytes >= request.most_bytes();
    if (enough && count > 0 && window >= windows.begin + kLeastWindows) return window;
    ++count;
    bytes += size;
  }
  return windows.end;
}

void Supplier::Push(const wire::PushesRequest& request, const Network::Respond& respond) {
  context_.RequireOpen();
  if (request.linkers().empty()) throw Error("pushes are asked for no linker");
  const Window begin = request.windows().begin();
  wire::PushesReply reply;
  reply.set_reach(ReachOf(request));
  const auto reading = std::make_shared<Reading>(context_.view);
  std::map<Window, std::vector<TenureId>> by_end;
  for (const TenureId tenure : request.tenures()) {
    const Window complete =
        context_.view.LocalProgress(tenure).value_or(Progress()).complete_before;
    reply.add_complete_before(complete);
    if (const Window end = std::min(complete, reply.reach()); end > begin)
      by_end[end].push_back(tenure);
  }
  for (const auto& [end, tenures] : by_end) reading->AddRecords(tenures, {begin, end});
  reading->Then([=, this](Reading& read) mutable {
    if (read.complete) return MakePushes(request, std::move(reply), std::move(read.lots), respond);
    reply.set_error("it no longer has those windows");
    reply.set_sealed(begin < context_.view.seal().sealed_before());
    respond(Pack(reply));
  });
}

void Supplier::MakePushes(const wire::PushesRequest& request, wire::PushesReply reply,
                          std::vector<Lot> lots, const Network::Respond& respond) {
  if (lots.empty()) return respond(Pack(reply));
  struct Making {
    std::vector<Lot> lots;
    std::vector<linking::LotId> names;
    Addressed<wire::DeliverRequest> deliveries;
    join::ClockSteps steps;
  };
  const auto making = std::make_shared<Making>(std::move(lots));
  wire::DeliverRequest head;
  *head.mutable_delivery() = request.delivery();
  head.set_rank(request.rank());
  uint64_t bytes = 0;
  for (const auto& [key, records, stock] : making->lots) {
    const pb::Tenure* tenure = FindById(context_.view.state().roster(), key.tenure);
    if (!tenure) return respond(Failure("a stream has left the roster"));
    making->names.push_back({key.window, LotStreamOf(*tenure)});
    head.add_tenures(key.tenure);
    (*reply.mutable_bytes())[key.window] += records.size();
    bytes += records.size();
  }
  making->deliveries = ToEach({request.linkers().begin(), request.linkers().end()}, head);
  const auto make = [making, seam = request.seam(), preview = request.preview()] {
    for (auto name = making->names.begin(); Lot & lot : making->lots) {
      lot.stock = StockOf(std::move(lot.records), seam);
      const HostWindow host = HostWindow::Decode(lot.stock->bytes().view());
      making->steps.Add(name->window, Attendance::StepOf(host.attendance));
      auto pushes = linking::MakePushes(*name++, lot.stock->bytes().view(),
                                        making->deliveries.size(), preview);
      for (auto push = pushes.begin(); auto& [linker, delivery] : making->deliveries)
        delivery.parts.push_back(std::move(*push++));
    }
  };
  const auto delivered = [reply, making, linkers = request.linkers(),
                          respond](const Replies<wire::Status>& replies) mutable {
    reply.set_error(replies.error);
    for (const auto& [from, to] : making->steps.all()) (*reply.mutable_steps())[from] = to;
    for (int i = 0; i < linkers.size(); ++i) {
      if (!replies.each[i].head.error().empty()) reply.add_unreached(linkers[i]);
    }
    respond(Pack(reply));
  };
  const Rank rank = RankOf(request);
  Attempt(context_.loop, Awaited(rank, Demand::kPass, bytes), make,
          [=, this, timeout = request.timeout_ns(),
           preview = request.preview()](const std::string& error) {
            if (!error.empty()) return respond(Failure(error));
            Shelve(making->lots, rank, preview);
            CallAll(context_.network, Ranked(kDeliver, rank), std::move(making->deliveries),
                    timeout, delivered);
          });
}

void Supplier::Supply(Letter<wire::SupplyRequest> request, const Network::Respond& respond) {
  context_.RequireOpen();
  const wire::SupplyRequest& head = request.head;
  if (head.tenures().empty()) return respond({});
  if (head.windows_size() != head.tenures_size() || request.parts.size() != 1)
    throw Error("an order is malformed");
  std::vector<Key> keys;
  keys.reserve(head.tenures_size());
  for (int i = 0; i < head.tenures_size(); ++i)
    keys.push_back({(keys.empty() ? 0 : keys.back().window) + head.windows(i), head.tenures(i)});
  const auto reading = std::make_shared<Reading>(context_.view);
  std::map<Window, std::vector<TenureId>> unread;
  for (const Key& key : std::set(keys.begin(), keys.end())) {
    if (const auto shelved = shelf_.find(key); shelved != shelf_.end()) {
      reading->lots.push_back({.key = key, .stock = shelved->second.stock});
    } else {
      unread[key.window].push_back(key.tenure);
    }
  }
  for (const auto& [window, tenures] : unread) reading->AddRecords(tenures, {window, window + 1});
  reading->Then(
      [this, request = std::move(request), keys = std::move(keys), respond](Reading& read) mutable {
        MakeParcels(request, std::move(keys), std::move(read.lots), respond);
      });
}

void Supplier::MakeParcels(const Letter<wire::SupplyRequest>& request, std::vector<Key> keys,
                           std::vector<Lot> lots, const Network::Respond& respond) {
  struct Making {
    std::vector<Key> keys;
    std::vector<Lot> lots;
    WireWriter parcels;
  };
  const auto making = std::make_shared<Making>(std::move(keys), std::move(lots));
  const auto make = [making, picks = request.parts[0], seam = request.head.seam()] {
    std::ranges::sort(making->lots, {}, &Lot::key);
    WireReader in(picks.view());
    linking::Order order;
    for (const Key& key : making->keys) {
      const auto lot = std::ranges::lower_bound(making->lots, key, {}, &Lot::key);
      if (lot == making->lots.end() || lot->key != key) {
        throw Error("it no longer has window {} of tenure {}", key.window, key.tenure);
      }
      if (!lot->stock) lot->stock = StockOf(std::move(lot->records), seam);
      linking::DecodeOrder(in, order);
      const linking::Parcel parcel = lot->stock->Supply(order);
      making->parcels.String(parcel.of_requests.view());
      making->parcels.String(parcel.open.view());
    }
  };
  uint64_t bytes = kBytesForAPick * request.parts[0].size();
  for (const Lot& lot : making->lots) bytes += lot.records.size();
  const Rank rank = RankOf(request.head);
  Attempt(context_.loop, Awaited(rank, Demand::kPass, bytes), make,
          [this, making, respond, rank](const std::string& error) {
            if (!error.empty()) return respond(Failure(error));
            Shelve(making->lots, rank, false);
            respond(Pack(wire::Status(), {Bytes(making->parcels.Take())}));
          });
}

// The earliest windows give way, and are read again when they are ordered.
void Supplier::Shelve(const std::vector<Lot>& lots, Rank rank, bool preview) {
  const uint64_t room =
      context_.budget.limit(Budget::kResultMemory) / (context_.budget.tight() ? 24 : 6);
  for (const Lot& lot : lots) {
    Shelved& shelved = shelf_[lot.key];
    if (shelved.stock) shelf_bytes_ -= shelved.stock->MemoryBytes();
    shelved = {lot.stock, std::max(shelved.until, context_.loop.Steady() + ShelfLife(rank)),
               shelved.past_the_seal || preview};
    shelf_bytes_ += lot.stock->MemoryBytes();
  }
  while (shelf_bytes_ > room) {
    shelf_bytes_ -= shelf_.extract(shelf_.begin()).mapped().stock->MemoryBytes();
  }
  if (!sweeping_) Sweep();
}

void Supplier::Sweep() {
  std::erase_if(shelf_, [&](const auto& one) {
    const bool stale =
        context_.loop.Steady() >= one.second.until ||
        (!one.second.past_the_seal && one.first.window < context_.view.seal().sealed_before());
    if (stale) shelf_bytes_ -= one.second.stock->MemoryBytes();
    return stale;
  });
  sweeping_ = !shelf_.empty();
  if (sweeping_) context_.loop.OnNext(kWindowLength / 2, [this] { Sweep(); });
}

}  // namespace stitch::results
