// Reads stored series from whoever holds them, without blocking the loop.
#pragma once

#include <memory>
#include <vector>

#include "cluster/results/store/inventory.h"

namespace stitch::results {

class SeriesReader : public std::enable_shared_from_this<SeriesReader> {
 public:
  struct Source {
    Series series;
    WindowRange unread;
    Field field = Field::kHead;
    std::vector<Entry> entries;
  };

  // `turn` chooses among the nodes that hold a series.
  SeriesReader(Network& network, std::shared_ptr<const Inventory> inventory, uint64_t turn)
      : network_(network), inventory_(std::move(inventory)), turn_(turn) {}

  // All partitions of each span.
  void Add(std::span<const EraSpan> spans, Category category, Field field);

  // One call for each source, so that all together give about `bytes`.
  void ReadSome(Window until, uint64_t bytes, Finished done);
  void ReadAll(Window until, Finished done);

  const std::vector<Source>& sources() const { return sources_; }
  // Every source has been read up to this window.
  Window read_before() const;
  // It skips the windows that no node holds. This is the end of the last of those, or 0.
  Window missing_before() const { return missing_before_; }

 private:
  Network& network_;
  const std::shared_ptr<const Inventory> inventory_;
  const uint64_t turn_;
  std::vector<Source> sources_;
  Window missing_before_ = 0;
};

}  // namespace stitch::results
