// Finds when a queue's messages wait longer than they did, those that still wait included.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "analysis/explain/entry_latencies.h"

namespace stitch {

// The heads of some windows. A series has them in order, and may leave out empty ones.
struct QueueSpan {
  WindowRange windows;
  const EntryLatencies* heads = nullptr;
  bool stored = true;
  bool partial = false;  // Some host has yet to report it.
};

// What went on in one queue, for the tiers that share its messages.
class QueueHistory {
 public:
  // Sums over some time.
  struct Flow {
    double PerSecond(double count) const;
    double PerWindow(double sum) const;

    Window length = 0;
    Window partial = 0;  // Of `length`, as in a QueueSpan.
    uint64_t made = 0;
    uint64_t started = 0;
    uint64_t again = 0;  // These two as in a Crew.
    MessageSample repeated;
    uint64_t workers = 0;  // These two as in a Crew.
    uint64_t busy = 0;
    std::optional<uint64_t> usual_workers;  // The median over the time that is not partial.
    Histogram waits;                        // Of messages' first jobs, estimated from a sample.
    Nanos longest_wait = 0;
    // These three are as of its end.
    uint64_t waiting = 0;
    Nanos oldest = 0;
    std::optional<uint64_t> queue_length;
    std::map<std::string, uint64_t> writers;
    std::map<std::pair<std::string, std::string>, uint64_t> producers;
  };

  struct Backlog {
    WindowRange range;
    Window worst = 0;  // The end of the span in which it was at its worst.
    bool ended = false;
    Nanos peak = 0;        // The longest that most jobs waited, or the oldest had.
    WindowRange baseline;  // Empty if there was no calm before.
  };

  // One for each queue that has had workers, or for each of their tiers if all get every message.
  static std::vector<QueueHistory> AllOf(std::span<const QueueSpan> series);

  const std::string& name() const { return name_; }
  const std::vector<std::string>& tiers() const { return tiers_; }  // The busiest first.

  // Of the spans that begin in it.
  Flow FlowIn(WindowRange range) const;
  // In order. With a `baseline`, all are measured against that.
  std::vector<Backlog> Backlogs(std::optional<WindowRange> baseline = {}) const;

 private:
  struct Step {
    Nanos Delay() const;

    WindowRange windows;
    const QueueCounts::Queue* queue = nullptr;
    Flow flow;
    Nanos job_time = 0;  // The mean of its tiers' jobs that ended.
    uint64_t held = 0;
    uint64_t paired = 0;  // Sampled starts whose puts are in a sample too.
    bool stored = true;
  };

  QueueHistory(uint64_t id, std::vector<std::string> tiers, std::span<const QueueSpan> series);
  std::vector<const QueueCounts::Crew*> CrewsOf(const Step& step) const;
  void FollowMarks();
  void FollowLengths();

  std::string name_;
  std::vector<std::string> tiers_;
  std::vector<Step> steps_;
};

}  // namespace stitch
