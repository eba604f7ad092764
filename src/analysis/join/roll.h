// The roll call of streams: when each was watching its host, by its own word.
//
// Nobody need tell the join that a stream which makes calls is missing. One that has died, lost
// events or copies, or is only late, has just not said that it was there.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "analysis/join/gaps.h"
#include "analysis/join/looks.h"

namespace stitch::join {

// A stream is remembered for so long after its last word. By then its addresses may be another's.
inline constexpr Window kRememberedWindows = WindowOf(24 * 3600 * kSecond);

// A stream whose processes may have made calls that nobody saw.
struct Absentee {
  StreamId stream = 0;
  std::shared_ptr<const Portrait> portrait;
  std::vector<TimeSpan> unwatched;  // In order. None if other streams stood in for it all the time.
};

class Roll {
 public:
  // With whether any host has containers there.
  using Networks = absl::flat_hash_map<Guise, bool>;

  // All of a window's Attendances. Windows come in order. Returns the streams whose Looks are news.
  // Throws Error.
  std::vector<StreamId> Add(Window window, std::string_view attendances);
  // Of a stream that another join has heard. Until it attends, it has watched nothing.
  // False if the roll knows it as a caller already.
  bool Add(const Looks& looks);

  std::vector<StreamId> Streams() const;
  // Without its sightings. Nothing if it is forgotten.
  std::optional<Looks> LooksOf(StreamId stream) const;

  // For the requests of `window`, once the windows up to `visible` have been added. The `gaps`
  // are by stream.
  std::vector<Absentee> Absentees(Window window, Window visible,
                                  std::span<const Gap> gaps = {}) const;
  // Those of all streams.
  std::shared_ptr<const Networks> AllNetworks();
  // The streams that cannot deny that they serve: those that are silent or have missed some of the
  // window's horizon, and were not stopped on purpose. Also the stopped ones that those took over
  // from, whose servers they may never have seen. Silent ones are told only now and then.
  std::vector<StreamId> Blind(Window window) const;
  void ForEachGuiseOfARunningStream(const auto& visit) const {
    for (const auto& [id, stream] : streams_) {
      if (!stream.gone && !stream.stopped) std::ranges::for_each(stream.portrait->guises, visit);
    }
  }

  // The same bytes for the same state, and none if it is empty.
  std::string Encode() const;
  static Roll Decode(std::string_view bytes);

 private:
  struct Stream {
    // Returns whether its Looks are news.
    bool Add(Window window, Attendance attendance);

    Window heard = 0;
    bool gone = false;
    bool stopped = false;
    std::vector<TimeSpan> watches;
    std::shared_ptr<const Portrait> portrait = std::make_shared<Portrait>();
  };

  void AddSilent(Window window, std::vector<StreamId>& streams) const;
  void ExcuseRelieved(std::vector<Absentee>& absentees) const;
  void Forget(Window now);

  absl::btree_map<StreamId, Stream> streams_;
  // While hosts' clocks are of different epochs, a call and its callee may be in any two windows.
  std::vector<TimeSpan> mixed_;
  std::shared_ptr<const Networks> networks_;  // Null while it is out of date.
};

}  // namespace stitch::join
