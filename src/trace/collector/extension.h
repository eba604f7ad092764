// The user-space half of a part of the collector that has kernel code of its own.
#pragma once

#include <cstring>
#include <memory>
#include <span>
#include <vector>

#include "base/core/error.h"
#include "trace/collector/catalog.h"
#include "trace/collector/harvest.h"
#include "trace/collector/options.h"
#include "trace/event/sight.h"

struct trace_bpf;  // See programs.h.

namespace stitch {

// All calls come on the thread that drains the rings, so none may take long.
class Extension {
 public:
  virtual ~Extension() = default;

  // Before the programs are loaded: sets constants and sizes, and chooses programs.
  virtual void Prepare(trace_bpf& /*programs*/) {}

  // They are loaded and attached, and outlive the extension.
  virtual void Start(trace_bpf& /*programs*/) {}

  // Before the rings are read.
  virtual void BeginPoll() {}

  // A record of any kind that the probe does not know. It comes before the events that follow it.
  virtual void Take(uint64_t /*kind*/, std::span<const std::byte> /*record*/) {}

  // Appends the events that it has made of records, in any order, with `shift` added to the
  // kernel's times.
  virtual void AddEvents(Nanos /*shift*/, std::vector<Event>& /*events*/) {}

  // After each poll, when the catalog has its definitions and before its events are batched. It may
  // point `harvest.events` at others, in time order, that last until the next step.
  virtual void Step(Harvest& /*harvest*/) {}

  // What it cannot see at present.
  virtual BlindSet blind() const { return 0; }
};

using Extensions = std::vector<std::unique_ptr<Extension>>;

// Those that `options` call for.
Extensions MakeExtensions(const CollectorOptions& options, Catalog& catalog);

template <typename Record>
Record RecordOf(std::span<const std::byte> bytes) {
  STITCH_CHECK(bytes.size() >= sizeof(Record));
  Record record;
  std::memcpy(&record, bytes.data(), sizeof(Record));
  return record;
}

}  // namespace stitch
