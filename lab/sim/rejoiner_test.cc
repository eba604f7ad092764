// The join goes without some hosts for a while, and a Rejoiner then adds their records. The outcome
// must be that of a join which had them all along. No cluster takes part.
#include "analysis/skeleton/rejoiner.h"

#include <gmock/gmock.h>

#include <random>

#include "analysis/skeleton/tangle_test.h"
#include "analysis/skeleton/testing.h"
#include "analysis/slice/slicer.h"
#include "lab/sim/workload.h"

namespace stitch::trials {
namespace {

using linking::Account;
using linking::HostWindows;

class Cut {
 public:
  Cut(uint64_t seed, HostWindows records) : random_(seed), records_(std::move(records)) {}

  void Lack(StreamId stream) {
    const Window length = all_.end - all_.begin;
    const Window begin = all_.begin + (3 + Below(length)) * 3 / 4;
    gaps_.push_back({.stream = stream, .windows = {begin, begin + 1 + Below(length / 2 + 1)}});
  }

  Account Uncut() const { return linking::BySeveral(records_, all_); }

  // With any steps, restarts and numbers of linkers.
  Account Rejoined() {
    JoinWithoutTheGaps();
    std::optional<Bytes> saved;
    for (Window begin = apart_from_, end; begin < all_.end; begin = end) {
      end = std::min(begin + 1 + Below(12), all_.end);
      auto rejoiner = saved ? linking::Rejoiner::FromSaved(begin, *saved)
                            : linking::Rejoiner::FromLinkers(begin, states_);
      for (auto at = loose_.lower_bound(begin); at != loose_.upper_bound(end); ++at)
        rejoiner.AddLoose(at->first, at->second);
      for (auto at = records_.lower_bound({begin}); at != records_.lower_bound({end + 1}); ++at) {
        if (IsLate(at->first)) rejoiner.AddLate(at->first.window, at->second);
      }
      for (const Piece& piece : rejoiner.Settle(end, end == all_.end)) Add(piece);
      saved = rejoiner.Save();
    }
    return account_;
  }

  absl::flat_hash_set<Guise> clients;  // That are known to be untraced.
  uint64_t loose_requests = 0;

 private:
  Window Below(Window bound) { return static_cast<Window>(random_() % bound); }
  bool IsLate(linking::LotId lot) const {
    return std::ranges::any_of(gaps_, [&](const join::Gap& gap) {
      return gap.stream == lot.stream && gap.windows.begin <= lot.window &&
             lot.window < gap.windows.end;
    });
  }
  void Add(const Piece& piece) {
    account_.AddHead(piece);
    account_.AddRequests(piece);
  }

  void JoinWithoutTheGaps() {
    std::optional<LocalJoin> join;
    auto next = records_.begin();
    for (Window begin = all_.begin, end; begin < all_.end; begin = end) {
      end = std::min(begin + 1 + Below(6), all_.end);
      if (!join || Below(3) == 0) {
        join.emplace(1 + Below(3), kSkewWindows, join ? join->Carries() : std::vector<Bytes>());
        next = records_.lower_bound({begin});
      }
      for (; next != records_.end() && next->first.window < end + kSkewWindows; ++next) {
        if (!IsLate(next->first)) join->AddRecords(next->first.window, {&next->second, 1});
      }
      std::vector<join::Gap> read;
      for (join::Gap gap : gaps_) {
        gap.windows.end = std::min(gap.windows.end, end + kSkewWindows);
        if (gap.windows.end > std::max(gap.windows.begin, begin)) read.push_back(gap);
      }
      join->AddGaps(read);
      if (!read.empty()) apart_from_ = std::min(apart_from_, begin);
      if (begin < apart_from_) {
        for (const Piece& piece : join->Settle({begin, end}, end == all_.end)) Add(piece);
        continue;
      }
      const linking::Apartness apart{.clients = clients, .saves_state = begin == apart_from_};
      for (const auto& [window, parted] :
           join->SettleApart({begin, end}, end == all_.end, apart, states_)) {
        if (parted.firm) Add(*parted.firm);
        if (parted.loose) loose_requests += parted.loose->head.requests;
        loose_.emplace(window, parted.records);
      }
    }
  }

  std::mt19937_64 random_;
  const HostWindows records_;
  const WindowRange all_{records_.begin()->first.window, records_.rbegin()->first.window + 1};
  std::vector<join::Gap> gaps_;
  Window apart_from_ = all_.end;
  std::vector<Bytes> states_;
  std::multimap<Window, Bytes> loose_;
  Account account_;
};

HostWindows RecordsOf(const Workload& workload) {
  HostWindows records;
  for (const auto& batches : workload.hosts) {
    const BatchHeader& first = batches[0].header;
    Slicer slicer(WindowOf(first.begin + first.clock_offset));
    std::vector<SlicedWindow> sliced;
    for (const QueuedBatch& batch : batches) slicer.Push(batch.bytes.view(), sliced);
    for (const SlicedWindow& one : sliced) records[{one.window, first.stream}] = one.records;
  }
  return records;
}

absl::flat_hash_set<Guise> ClientsOf(const Workload& workload) {
  absl::flat_hash_set<Guise> clients;
  for (const Bytes& graphs : workload.graphs) {
    ForEachRequest(graphs.view(), [&](const Request& request) {
      const Hop& root = request.nodes[0].hop;
      clients.insert(GuisesOf(root.host, root.client, root.server)[1]);
    });
  }
  return clients;
}

TEST(Rejoiner, GivesWhatAJoinWithAllHostsWouldHave) {
  for (uint64_t variant = 0; variant < 8; ++variant) {
    const Workload& workload = WorkloadOf(variant, 20 * kSecond);
    const HostWindows records = RecordsOf(workload);
    const Account uncut = Cut(0, records).Uncut();
    for (uint64_t seed = 0; seed < 12; ++seed) {
      Cut cut(seed, records);
      if (seed % 4 != 0) cut.clients = ClientsOf(workload);
      for (size_t i = 0; i <= seed % 3; ++i)
        cut.Lack(workload.hosts[(seed + i) % workload.hosts.size()][0].header.stream);
      const Account rejoined = cut.Rejoined();
      ASSERT_THAT(Differences(rejoined, uncut), ::testing::IsEmpty()) << variant << " " << seed;
      ASSERT_EQ(rejoined.Digests(), uncut.Digests()) << variant << " " << seed;
      EXPECT_GT(cut.loose_requests, 0);
    }
  }
}

TEST(Rejoiner, NeedsOnlyTheRequestsThatTouchTheAbsentHost) {
  const Workload& workload = FleetOf(40, 10 * kSecond);
  const HostWindows records = RecordsOf(workload);
  const Account uncut = Cut(0, records).Uncut();
  for (size_t host = 0; host < workload.hosts.size(); host += 7) {
    Cut cut(host, records);
    cut.clients = ClientsOf(workload);
    cut.Lack(workload.hosts[host][0].header.stream);
    EXPECT_EQ(cut.Rejoined().Digests(), uncut.Digests());
    EXPECT_LT(cut.loose_requests, uncut.requests.size() / 4);
  }
}

TEST(Rejoiner, BooksEachEventOnceHoweverTangledTheRecordsAre) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const stitch::testing::RandomRecords tangle(seed);
    HostWindows records;
    for (const auto& [window, hosts] : tangle.records()) {
      for (StreamId host = 0; host < hosts.size(); ++host) records[{window, host}] = hosts[host];
    }
    Cut cut(seed, records);
    cut.Lack(seed % 3);
    Ledger ledger;
    for (const auto& [window, head] : cut.Rejoined().heads) ledger += head.ledger;
    Tally settled = ledger.in_graphs, made;
    for (const Tally& unmatched : ledger.unmatched) settled += unmatched;
    for (const auto& [lot, bytes] : records)
      made += HostWindow::Decode(bytes.view()).ledger.arrived;
    ASSERT_EQ(ledger.arrived, made) << seed;
    ASSERT_EQ(settled, made) << seed;
  }
}

}  // namespace
}  // namespace stitch::trials
