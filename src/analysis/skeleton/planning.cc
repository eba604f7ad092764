#include "analysis/skeleton/planning.h"

#include "analysis/join/tree_builder.h"
#include "analysis/skeleton/tier_blamer.h"

namespace stitch::linking {
namespace {

// How many requests before their turn a request's skeletons are fetched.
constexpr size_t kRequestsAhead = 3;

class RequestPlanner {
 public:
  explicit RequestPlanner(const Surroundings& surroundings) : around_(surroundings) {}

  void Add(const Member& root, std::span<const Member> others, const join::RootNote& note,
           Task& task) {
    builder_.Begin();
    for (const Member& member : others) builder_.Add(member);
    Tree& tree = builder_.Link(
        root, [](const Member& of) { return std::pair(of.hop->precedence(), of.hop.name()); });
    ListHops(tree, task);

    const Skeleton& first = *root.hop.skeleton;
    const Skeleton::Traits& traits = first.traits;
    tree.origin = around_.suspects.OriginOfRoot(blamer_.AddHops(tree), first.guises, note);
    blamer_.ForEachWithoutCallee([&](join::CallRef ref, const auto&, const Skeleton::Call& call) {
      if (!around_.servers.Contains(call.server, around_.window, around_.visible)) return;
      tree.lost.push_back(ref);
      task.unserved.push_back({static_cast<uint32_t>(task.requests.size()), ref});
    });

    PlannedRequest& request =
        task.requests.emplace_back() = {.hash = join::HashOfRequest(first.link, first.start),
                                        .endpoint = traits.endpoint,
                                        .outcome = traits.outcome,
                                        .status = traits.status,
                                        .followed = !tree.trails.empty()};
    for (const TierTime& time : blamer_.Blame(tree, request)) task.tiers.push_back(time);
    request.hops_end = task.hops.size();
    request.tiers_end = task.tiers.size();
  }

 private:
  void ListHops(const Tree& tree, Task& task) {
    for (const auto& [hop, parent, call, open] : tree.branches) {
      using enum join::Role;
      task.hops.emplace_back() = {hop.name(),
                                  parent == kNone ? kRoot
                                  : open          ? kOpen
                                                  : kCallee,
                                  parent, call};
      task.bytes += hop->bytes;
    }
    builder_.ForEachOther([&](const Member& member) {
      task.hops.push_back({member.hop.name(), member.role});
      task.bytes += member.bytes();
    });
  }

  const Surroundings& around_;
  join::TreeBuilder<Member> builder_;
  TierBlamer blamer_;
};

void Prefetch(const Member& member) {
  const char* record = reinterpret_cast<const char*>(member.hop.skeleton);
  for (int offset = 0; offset < 256; offset += 64) __builtin_prefetch(record + offset);
}

}  // namespace

void AddTasks(Gathering gathering, const Surroundings& surroundings, size_t task_bytes,
              Plan& plan) {
  plan.push_back({.window = surroundings.window, .ledger = gathering.ledger});
  const auto task_with_room = [&]() -> Task& {
    if (plan.back().bytes >= task_bytes) plan.push_back({surroundings.window});
    return plan.back();
  };
  std::ranges::sort(gathering.open_hops, {}, &Held::name);
  for (const Held& hop : gathering.open_hops) {
    Task& task = task_with_room();
    task.open_hops.push_back(hop.name());
    task.bytes += hop->bytes;
  }

  // The requests of one entry host stay together, so a task needs hops from fewer hosts. Within a
  // lot, the order of addresses is that of ids.
  std::vector<Member>& roots = gathering.roots;
  std::ranges::sort(roots, {}, [](const Member& root) {
    return std::tuple(root.hop.lot->window, root.hop.lot->origin.lot, root.hop.skeleton);
  });
  const join::Buckets<Member> others(gathering.others, roots.size(),
                                     [](const Member& member) { return member.request; });
  RequestPlanner planner(surroundings);
  for (size_t index = 0; const Member& root : roots) {
    const Member& ahead = roots[std::min(index++ + kRequestsAhead, roots.size() - 1)];
    Prefetch(ahead);
    std::ranges::for_each(others[ahead.request], Prefetch);
    planner.Add(root, others[root.request], gathering.notes[root.request], task_with_room());
  }
}

}  // namespace stitch::linking
