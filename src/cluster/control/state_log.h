// How the control state is kept in the meta store. Pure.
//
// Each tenure has a key of its own. Each version also writes one key that lists its changes, which
// is all that a running node reads. That list makes a change atomic however many tenures it
// touches, though a transaction takes only 100 writes: the tenures' own keys follow with later
// versions, and a list is kept until they have.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/control/state.h"

namespace stitch {

inline constexpr std::string_view kControlPrefix = "stitch/control/";

class StateLog {
 public:
  using Writes = std::vector<MetaStore::Transaction::Write>;

  const pb::ControlState& state() const { return state_; }
  // The tenures that the last Catch took off the roster, as they last were on it.
  const std::vector<pb::Tenure>& just_left() const { return just_left_; }
  // The writes to the registry that came with the changes of the last Catch, in order.
  const Writes& just_registered() const { return just_registered_; }
  // Whether some tenure's own key is behind, so that even an empty change would be of use.
  bool has_unstored() const { return !unstored_.empty(); }

  // The key of a version's changes.
  static std::string ChangeKey(uint64_t version);

  // Goes on to `version` by the changes among `entries`, or by all keys if `whole`. Returns false,
  // having done nothing, if one is missing or follows another state than this. Throws Error if one
  // cannot be read.
  bool Catch(const std::vector<MetaStore::Entry>& entries, uint64_t version, bool whole);

  // Adds the writes that make `next` the following version, up to a transaction's limit. Those
  // to the registry must be among them already.
  void Store(pb::ControlState next, Writes& writes) const;

  // All the keys of a store that has that state, and no earlier change.
  static std::map<std::string, std::string> Spread(pb::ControlState state);

 private:
  void Load(const std::vector<MetaStore::Entry>& entries);
  void Apply(pb::StateChange change);

  pb::ControlState state_;
  std::vector<pb::Tenure> just_left_;
  Writes just_registered_;
  // For each tenure whose key is behind, the first version that it lacks.
  std::map<TenureId, uint64_t> unstored_;
  uint64_t hash_ = 0;         // Of the latest change.
  uint64_t oldest_kept_ = 0;  // 0: the store is empty, or has the whole state in one key.
};

}  // namespace stitch
