// For the commands that measure the join on records that were sliced beforehand.
#pragma once

#include <ctime>

#include "analysis/skeleton/testing.h"
#include "analysis/slice/slicer.h"
#include "query/offline/inputs.h"
#include "trace/event/recording.h"

namespace stitch {

inline linking::HostWindows SliceRecordings(const std::vector<std::string>& paths) {
  linking::HostWindows lots;
  for (const auto& path : DistinctRecordings(paths)) {
    RecordingReader reader(path);
    std::optional<Bytes> batch = reader.Next();
    Slicer slicer(WindowOf(reader.header().begin + reader.header().clock_offset));
    std::vector<SlicedWindow> windows;
    for (; batch; batch = reader.Next()) slicer.Push(batch->view(), windows);
    for (const SlicedWindow& one : windows)
      lots[{one.window, reader.header().stream}] = one.records;
  }
  return lots;
}

inline double CpuNanos() { return static_cast<double>(std::clock()) * kSecond / CLOCKS_PER_SEC; }

}  // namespace stitch
