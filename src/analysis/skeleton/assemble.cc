#include "analysis/skeleton/assemble.h"

#include "analysis/graph/doubts.h"
#include "analysis/graph/queue_notes.h"
#include "analysis/join/group.h"
#include "analysis/join/leads.h"
#include "analysis/join/traced_servers.h"
#include "base/core/error.h"
#include "base/core/give_way.h"

namespace stitch::linking {
namespace {

void ExpectAsPlanned(bool holds) {
  if (!holds) throw Error("a task was given other hops than those that were linked");
}

// Whether a wait would be followed, if the host that ended it had given its trail.
bool LacksATrail(const join::Tree& tree) {
  size_t leads = 0;
  const auto count = [&](Link, uint32_t) { ++leads; };
  for (const auto& branch : tree.branches) join::ForEachLead(branch.hop.prefix().calls, 0, count);
  std::vector<size_t> depths;
  for (const auto& trail : tree.trails) {
    const size_t branches = tree.branches.size();
    depths.push_back(trail.parent < branches ? 1 : depths[trail.parent - branches] + 1);
    join::ForEachLead(trail.hop.prefix().calls, depths.back(), count);
  }
  return leads > tree.trails.size();
}

std::vector<std::string_view> BundlesOfRequests(std::span<const Parcel> parcels) {
  std::vector<std::string_view> bundles;
  bundles.reserve(parcels.size());
  for (const Parcel& parcel : parcels) bundles.push_back(parcel.of_requests.view());
  return bundles;
}

// Copies hops into the bundles of one LooseRecord.
class RecordWriter {
 public:
  void Add(PackedHop hop, bool open = false) { writer_.Add(hop, open ? 1 : 0); }
  void Finish(LooseRecord::Type type, Window window, WireWriter& records) {
    writer_.End();
    LooseRecord{type, window, bundles_.view()}.Encode(records);
  }

 private:
  WireWriter bundles_;
  BundleWriter writer_{bundles_};
};

class Assembler {
 public:
  // Loose requests go to `loose`, if there is one.
  Assembler(const Task& task, std::span<const Parcel> parcels, join::PieceBuilder& firm,
            join::PieceBuilder* loose = nullptr)
      : task_(task), firm_{&firm}, loose_{loose}, forest_(BundlesOfRequests(parcels)) {}

  void AssembleAll() {
    ExpectAsPlanned(forest_.size() == task_.requests);
    for (uint32_t index = 0; index < task_.requests; ++index) Assemble(index);
    ExpectAsPlanned(task_.preview ? events_.count == task_.events.count : events_ == task_.events);
    for (Side* side : {&firm_, &loose_}) side->group.Store(task_.window, forest_, findings_);
  }

  // By request, if there is a piece for them.
  const std::vector<bool>& are_loose() const { return are_loose_; }

 private:
  struct Side {
    join::PieceBuilder* piece = nullptr;
    join::Group group;
  };

  void Assemble(uint32_t index) {
    GiveWay();
    join::Tree& tree = forest_.Link(index);
    const Request& request = blamer_.DecodeHops(tree);
    tree.origin = OriginOf(index, request.nodes[0].hop);
    if (tree.origin != Origin::kOutside) findings_.origins.emplace_back(index, tree.origin);
    bool loose = task_.apart && MayLackCaller(index, tree.origin);
    blamer_.ForEachWithoutCallee([&](join::CallRef ref, const Hop& caller, const Call& call) {
      const bool lost = MayBeTraced(caller, call);
      loose = loose || lost || (task_.apart && !IsKnownUntraced(caller, call));
      if (!lost) return;
      tree.lost.push_back(ref);
      findings_.unserved.push_back({index, ref});
    });
    if (loose_.piece != nullptr) are_loose_.push_back(loose || LacksATrail(tree));
    auto& [piece, group] = loose_.piece != nullptr && are_loose_.back() ? loose_ : firm_;
    blamer_.Blame(tree, task_.window);
    events_ += request.events;
    for (const PackedHop hop : tree.left_out) {
      piece->Book(hop, Unmatched::kOverLimit);
      events_ += hop.outline().events;
    }
    if (task_.alike.empty()) return group.Add(index, request, tree, *piece);
    group.Add(index, request, tree, *piece, task_.alike[index]);
    findings_.weights.push_back(1 + task_.alike[index].size());
  }

  bool MayLackCaller(uint32_t index, Origin origin) const {
    return origin == Origin::kOutside ? std::ranges::binary_search(task_.apart->strangers, index)
                                      : origin != Origin::kJob;
  }

  bool IsKnownUntraced(const Hop& caller, const Call& call) const {
    return std::ranges::binary_search(task_.apart->untraced,
                                      ServerKey(AsKnownTo(caller.host, call.server)));
  }

  bool MayBeTraced(const Hop& caller, const Call& call) const {
    const auto is_traced = [&](uint64_t key) {
      return std::ranges::binary_search(task_.servers, key);
    };
    const uint64_t server = ServerKey(AsKnownTo(caller.host, call.server));
    return is_traced(server) || is_traced(GuiseOf(caller.host, call.server, kAnyPort)) ||
           (!call.answered && is_traced(join::WhileUnanswered(server))) ||
           (task_.untraced && !std::ranges::binary_search(*task_.untraced, server));
  }

  Origin OriginOf(uint32_t index, const Hop& root) const {
    if (IsJob(root)) return Origin::kJob;
    if (root.doubts.Has(Doubt::kMayBeSetUp)) return Origin::kUnknown;
    const auto told = std::ranges::lower_bound(task_.origins, std::pair(index, Origin::kOutside));
    if (told != task_.origins.end() && told->first == index) return told->second;
    // Its beginning may have been listed already, or have been a call's.
    return root.doubts.Has(Doubt::kStartUnseen) ? Origin::kUnknown : Origin::kOutside;
  }

  const Task& task_;
  Side firm_;
  Side loose_;
  join::Forest forest_;
  join::Blamer blamer_;
  join::Findings findings_;
  std::vector<bool> are_loose_;
  Tally events_;
};

}  // namespace

Piece Assemble(const Task& task, std::span<const Parcel> parcels) {
  join::PieceBuilder piece(task.window);
  piece.ledger() = task.ledger;
  for (const Parcel& parcel : parcels) {
    BundleReader().Read(parcel.open.view(),
                        [&](PackedHop hop, uint64_t) { piece.AddOpenHop(hop); });
  }
  Assembler(task, parcels, piece).AssembleAll();
  return piece.Finish();
}

Parted AssembleApart(const Task& task, std::span<const Parcel> parcels) {
  join::PieceBuilder firm(task.window), loose(task.window);
  firm.ledger() = task.ledger;
  bool has_firm = task.ledger != Ledger(), has_loose = false;
  // A closed hop is filed in its request's window, so that a request comes all at once. Open hops
  // and trails stay in their own, where the requests of absent hosts will look for them too.
  BundleReader reader;
  std::map<Window, RecordWriter> hops, trails;
  for (auto order = task.orders.begin(); const Parcel& parcel : parcels) {
    const Window window = order++->lot.window;
    reader.Read(parcel.open.view(), [&](PackedHop hop, uint64_t tag) {
      if (tag == kTrailTag) return trails[window].Add(hop);
      if (tag == kSetUpTag) {
        has_loose = true;
        loose.Book(hop, Unmatched::kSetUp);
        return hops[task.window].Add(hop);
      }
      has_firm = true;
      firm.AddOpenHop(hop);
      hops[window].Add(hop, true);
    });
  }
  Assembler assembler(task, parcels, firm, &loose);
  assembler.AssembleAll();
  for (const bool is_loose : assembler.are_loose()) (is_loose ? has_loose : has_firm) = true;
  for (const Parcel& parcel : parcels.first(has_loose ? parcels.size() : 0)) {
    reader.Read(parcel.of_requests.view(), [&](PackedHop hop, uint64_t tag) {
      if (assembler.are_loose()[join::RequestOfTag(tag)] &&
          join::RoleOfTag(tag) != join::Role::kOpen)
        hops[task.window].Add(hop);
    });
  }
  WireWriter records;
  records.Raw(task.apart->records);
  for (auto& [window, writer] : hops) writer.Finish(LooseRecord::kHops, window, records);
  for (auto& [window, writer] : trails) writer.Finish(LooseRecord::kTrails, window, records);
  return {has_firm ? std::optional(firm.Finish()) : std::nullopt,
          has_loose ? std::optional(loose.Finish()) : std::nullopt, Bytes(records.Take())};
}

}  // namespace stitch::linking
