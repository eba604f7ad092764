// Lets the deep audit read the log as it is on the disk, retired segments included.
#pragma once

#include "ingest/storage.h"

namespace stitch {

inline constexpr std::string_view kRawMethod = "peer.raw";

void ServeRaw(Loop& loop, Disk& disk, const Storage& storage, const pb::RawRequest& request,
              Network::Respond respond);

}  // namespace stitch
