// Results that are stored and not yet sealed.
//
// Every join follows the rules of final results, with the hosts that are there. So a stretch of
// windows is final as it stands once the hosts that it lacks have nothing for it, and it began with
// the residue that the stretch before it left. Otherwise it is joined again.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/control/view.h"
#include "cluster/results/store/catalog.h"

namespace stitch::results {

// The windows in which a tenure may have records that provisional results are without.
class Lacking {
 public:
  explicit Lacking(const Catalogs& catalogs);

  WindowSet Of(TenureId tenure) const;

 private:
  WindowSet unjoined_;
  std::map<TenureId, WindowSet> lacks_;
  std::map<uint64_t, WindowSet> by_revision_;
};

// The stretches after the seal, as the coordinator knows them.
class Pending {
 public:
  // Windows that need another join.
  struct Stale {
    WindowRange windows;
    bool at_the_seal = false;  // Nothing before them waits for a host.
  };

  // Takes those that the seal lists.
  void Reset(const wire::Catalog& sealed);
  // Forgets what that seal has made final.
  void Trim(const wire::Catalog& sealed);
  // Puts a step in place of what there is for its windows. Stretches that end by `fixed` stay
  // apart.
  void Add(wire::Stretch step, Window fixed);
  // Brings the lacks up to date with the roster and its progress. The calls below go by that.
  // Windows from `stale_from` on are joined again in any case. So is a stretch that waits for a
  // host and begins before `final_before`: its first windows could be final, and it is sealed only
  // whole.
  void Review(const ClusterView& view, Window stale_from, Window final_before);

  // Whether some stretch lacks records that have come.
  bool outdated() const { return outdated_; }
  // How many of the first stretches are final as they stand.
  size_t Sound() const;
  // Where those end.
  Window SoundEnd() const;
  // The first run that begins before `before`.
  std::optional<Stale> FirstStale(Window before) const;

  // The stretch that ends there, or null.
  const wire::Stretch* EndingAt(Window window) const;
  Window end() const { return all_.empty() ? sealed_before_ : WindowsOf(all_.back()).end; }
  const std::vector<wire::Stretch>& all() const { return all_; }

  // These are for the stretch that ends at `end`, if it is still of that era.
  void NoteWhole(uint64_t era, Window end, uint64_t epoch, bool apart);
  void GiveUp(uint64_t era, Window end);

  // It grows with every change.
  uint64_t version() const { return version_; }

 private:
  enum class Verdict : uint8_t { kSound, kWaiting, kStale };

  Verdict ReviewLacks(wire::Stretch& stretch, const ClusterView& view);
  bool CanExtend(size_t index, const wire::Stretch& step) const;
  wire::Stretch* Find(uint64_t era, Window end);

  Window sealed_before_ = 0;
  uint64_t sealed_digest_ = 0;
  std::vector<wire::Stretch> all_;
  std::vector<Verdict> verdicts_;  // One for each, after Review.
  bool outdated_ = false;
  uint64_t version_ = 0;
};

// Adds to the stretch's lacks, beside other tenures that lack the same.
void AddLack(wire::Stretch& stretch, TenureId tenure, WindowRange windows,
             std::optional<uint64_t> presumed_end = std::nullopt);
void SetLedger(wire::Stretch& stretch, const Ledger& ledger);

}  // namespace stitch::results
