// For `serve --rejoin`. The stitcher that learns of the drain still uses its folder, so the next
// one empties it.
#pragma once

#include <filesystem>

namespace stitch {

void NoteDrained(const std::filesystem::path& data);

// The note goes last, so a crash leaves nothing half done.
void EmptyIfDrained(const std::filesystem::path& data);

}  // namespace stitch
