// The raw side of a deep audit: batches, and a slicer that stands just before them.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "analysis/slice/slicer.h"
#include "tools/admin/client.h"
#include "trace/event/window.h"

namespace stitch {

struct RawStream {
  std::unique_ptr<Slicer> slicer;
  std::function<std::optional<Bytes>()> next;  // Nothing after the last batch that there is.
  bool truncated = false;                      // The stream was ended there without its consent.
  bool given_up = false;  // Its slicer is parked, and a supplement has what that would end with.
  std::vector<WindowRange> gaps;  // Those for which a supplement is still to come.
  // The cluster time at which the batches stop although the stream goes on, if they do.
  std::optional<Nanos> stops_at;
  bool lost_copies = false;  // It stands for batches that are gone, and may have been of that time.
};

struct RawQuery {
  Nanos from = 0;  // In cluster time. A stream may have more at either end.
  Nanos until = 0;
  std::optional<std::string> host;
  Nanos after_pause = 0;  // So much is wanted behind a pause that began before `until`.
};

// Whether the collector stood still while it made that batch.
inline bool SpansAPause(const BatchHeader& header) {
  return header.progress - header.begin > kSecond;
}

// Calls its argument for each stream. Throws Error.
using RawSource = std::function<void(const RawQuery&, const std::function<void(RawStream)>&)>;

RawSource RecordingsSource(std::vector<std::string> paths);
// Reads the logs of all live stitchers. `client` must outlive it.
RawSource ClusterSource(ClusterClient& client);

}  // namespace stitch
