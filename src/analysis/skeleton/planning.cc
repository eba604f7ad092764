#include "analysis/skeleton/planning.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "analysis/explain/hash_index.h"
#include "analysis/join/buckets.h"

namespace stitch::linking {
namespace {

// Each task costs a summary, a sample and a call to every owner.
constexpr size_t kLeastSharedBytes = 384 << 10;

void Sort(std::vector<Order::Pick>& picks) {
  constexpr size_t kDense = 8;
  const auto id = [](Order::Pick pick) { return pick.id; };
  const uint32_t last = picks.empty() ? 0 : std::ranges::max(picks, {}, id).id;
  if (last >= kDense * picks.size()) {
    return boost::sort::pdqsort_branchless(picks.begin(), picks.end(), [](auto a, auto b) {
      return (uint64_t{a.id} << 32 | a.tag) < (uint64_t{b.id} << 32 | b.tag);
    });
  }
  const join::Buckets<Order::Pick> by_id(picks, last + 1, id);
  std::ranges::copy(by_id.items(), picks.begin());
  // Several requests may have one trail or open hop.
  for (auto at = picks.begin(); (at = std::is_sorted_until(at, picks.end())) != picks.end();) {
    const auto same = std::ranges::equal_range(picks, at->id, {}, id);
    at = std::ranges::sort(same);
  }
}

// Fills one window's tasks.
class TaskWriter {
 public:
  TaskWriter(Window window, size_t task_bytes, Plan& plan)
      : window_(window), task_bytes_(task_bytes), plan_(plan), first_(plan.size()) {
    plan_.push_back({window_});
  }

  // Its place in the plan.
  uint32_t TaskWithRoom() {
    if (plan_.back().bytes >= task_bytes_) plan_.push_back({window_});
    return plan_.size() - 1;
  }

  [[gnu::always_inline]] Order& OrderOf(uint32_t task, const join::Lot& lot) {
    std::vector<Order>& orders = plan_[task].orders;
    const uint64_t key = Mix(Mix(lot.stream, task) + lot.window);
    const auto [place, added] = places_.Find(key, orders.size());
    return added ? orders.emplace_back(Order{lot}) : orders[place];
  }

  void SortOrders() {
    for (Task& task : std::span(plan_).subspan(first_)) {
      std::ranges::sort(task.orders, {}, &Order::lot);
      for (Order& order : task.orders) Sort(order.of_requests);
    }
  }

 private:
  const Window window_;
  const size_t task_bytes_;
  Plan& plan_;
  const size_t first_;
  HashIndex<> places_;  // In the orders of their tasks.
};

// Where a request is assembled.
struct Place {
  uint64_t bytes = 0;
  uint32_t task = 0;
  uint32_t index = 0;
};

// By request.
std::vector<Origin> OriginsOf(const Gathering& gathering, const Surroundings& surroundings) {
  std::vector<Origin> origins;
  origins.reserve(gathering.roots.size());
  for (const Member& root : gathering.roots) {
    const join::RootNote& note = gathering.notes[root.request];
    const Origin origin = surroundings.suspects.OriginOf(root.hop->guises, root.hop->start, note);
    const bool doubted =
        origin == Origin::kOutside &&
        surroundings.doubter.Doubts(*root.hop.skeleton, *root.hop.lot, note.origin.has_value());
    origins.push_back(doubted ? Origin::kUnknown : origin);
  }
  return origins;
}

// Leaves only the hops of a sample, and books the others' events. Returns what each request stands
// for.
std::vector<std::vector<Nanos>> KeepSample(Gathering& gathering, std::span<const Origin> origins,
                                           size_t whole) {
  std::vector<Candidate> candidates;
  candidates.reserve(origins.size());
  for (const Member& root : gathering.roots) {
    candidates.push_back({Traits::From(root.hop->events.checksum), origins[root.request],
                          Mix(root.hop->link.connection, root.hop->link.position + root.id)});
  }
  std::vector<std::vector<Nanos>> alike(origins.size());
  std::vector<bool> kept(origins.size());
  for (Chosen& one : ChooseSample(candidates, gathering.callees, whole)) {
    kept[one.request] = true;
    alike[one.request] = std::move(one.alike);
  }
  for (size_t request = 0; request < kept.size(); ++request) {
    if (!kept[request]) gathering.ledger.in_graphs += gathering.events[request];
  }
  for (auto* members : {&gathering.roots, &gathering.others})
    std::erase_if(*members, [&](const Member& member) { return !kept[member.request]; });
  return alike;
}

}  // namespace

void AddTasks(Gathering gathering, const Surroundings& surroundings, const TaskRules& rules,
              Plan& plan) {
  std::vector<Member>& roots = gathering.roots;
  std::vector<Place> places(roots.size());
  const std::vector<Origin> origins = OriginsOf(gathering, surroundings);
  std::vector<std::vector<Nanos>> alike;
  if (rules.preview && roots.size() > rules.preview->whole &&
      surroundings.window >= rules.preview->from)
    alike = KeepSample(gathering, origins, rules.preview->whole);
  for (const auto* members : {&roots, &gathering.others}) {
    for (const Member& member : *members) places[member.request].bytes += member.bytes;
  }
  size_t task_bytes = rules.bytes;
  if (rules.hands > 1) {
    size_t all = 0;
    for (const Place& place : places) all += place.bytes;
    for (const Held& hop : gathering.open_hops) all += hop->bytes;
    task_bytes = std::min(task_bytes, std::max(kLeastSharedBytes, all / rules.hands + 1));
  }
  const size_t first_task = plan.size();
  TaskWriter tasks(surroundings.window, task_bytes, plan);
  plan.back().ledger = gathering.ledger;
  std::ranges::sort(gathering.open_hops, {}, &Held::name);
  for (const Held& hop : gathering.open_hops) {
    const uint32_t task = tasks.TaskWithRoom();
    tasks.OrderOf(task, *hop.lot).open.push_back({hop->id});
    plan[task].bytes += hop->bytes;
  }
  std::ranges::sort(gathering.tagged, {}, [](const auto& one) { return one.first.name(); });
  for (const auto& [hop, tag] : gathering.tagged) {
    const uint32_t task = tasks.TaskWithRoom();
    tasks.OrderOf(task, *hop.lot).open.push_back({hop->id, tag});
    plan[task].bytes += hop->bytes;
  }

  // The requests of one entry host stay together, so a task needs hops from fewer hosts.
  const auto by_name = [](const Member& a, const Member& b) {
    if (a.hop.lot == b.hop.lot) return a.id < b.id;
    return a.hop.name() < b.hop.name();
  };
  if (!std::ranges::is_sorted(roots, by_name))
    boost::sort::pdqsort(roots.begin(), roots.end(), by_name);
  std::vector<uint64_t> servers;
  if (!roots.empty()) {
    servers = surroundings.servers.AllOf(surroundings.window, surroundings.visible);
    surroundings.doubter.AddUnreadServers(surroundings.window, servers);
  }
  for (const Member& root : roots) {
    Place& place = places[root.request];
    Task& task = plan[place.task = tasks.TaskWithRoom()];
    if (task.requests == 0) {
      task.servers = servers;
      task.untraced = surroundings.doubter.Untraced();
    }
    place.index = task.requests++;
    task.bytes += place.bytes;
    task.events += gathering.events[root.request];
    task.preview = rules.preview.has_value();
    if (!alike.empty()) task.alike.push_back(std::move(alike[root.request]));
    const Origin origin = origins[root.request];
    if (origin != Origin::kOutside) task.origins.emplace_back(place.index, origin);
  }
  for (const auto* members : {&roots, &gathering.others}) {
    for (const Member& member : *members) {
      const Place& place = places[member.request];
      tasks.OrderOf(place.task, *member.hop.lot).of_requests.emplace_back() = {
          member.id, static_cast<uint32_t>(TagOf(place.index, member.role))};
    }
  }
  tasks.SortOrders();
  if (!gathering.apart) return;
  for (Task& task : std::span(plan).subspan(first_task + 1))
    task.apart = {gathering.apart->untraced};
  plan[first_task].apart = std::move(gathering.apart);
  for (const Member& root : roots) {
    const Place& place = places[root.request];
    if (gathering.strangers[root.request]) plan[place.task].apart->strangers.push_back(place.index);
  }
}

}  // namespace stitch::linking
