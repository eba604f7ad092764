// What the coordinator knows of how busy the members are.
//
// Every step waits for its slowest node, and assembly is the one part of it that any node can do.
// So a node that is busier than the rest hands on a growing share of its partitions' jobs, until it
// is level with them.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/runtime/runtime.h"
#include "cluster/results/results.pb.h"
#include "cluster/results/store/copy_count.h"
#include "cluster/store/budget.h"

namespace stitch::results {

wire::Load ReportLoad(Loop& loop, const Budget& budget);

class Loads {
 public:
  // A node that is less busy holds nobody up.
  static constexpr double kAtEase = 0.5;
  static constexpr double kFull = 0.9;

  // Of all live members. One that did not answer has an empty report.
  void Hear(const std::map<std::string, wire::Load>& reports, Nanos steady);

  // These own streams that are catching up. Until they have, every new window needs a repair too.
  void set_backlogged(std::set<std::string> owners) { backlogged_ = std::move(owners); }
  void set_late(bool late) { late_ = late; }  // Whether fresh answers are.

  // The cores that the median member may use. 1 until any is known.
  double UsualCores() const;
  // The share of the time for which fresh work has lately taken all its cores.
  double Busy(const std::string& address) const;
  bool AtEase() const;  // Most members are.
  // Whether that leaves no time on a quarter of the members, or most have a backlog, or most are
  // busy and answers late.
  bool Full() const;
  // Whether all its work does so on this one.
  bool Full(const std::string& address) const;
  // Whether any member is short of memory. A step waits for all that own streams or have its jobs.
  bool AnyTight() const;
  // The least memory for results that any of these has, as far as is known.
  std::optional<uint64_t> LeastMemory(const std::vector<std::string>& addresses) const;
  // An assembler for the job of each of these disks, from among the `fit`.
  std::vector<std::string> Deal(std::vector<std::string> disks, Sites fit, bool yields);

 private:
  // For the lead, or for the repair.
  struct Share {
    double busy = 0;
    double shed = 0;  // Of its own jobs.
    // Parts of a job that it has yet to hand on, and to take.
    double to_give = 0;
    double to_take = 0;
  };
  struct Node {
    wire::Load report;
    std::array<Share, 2> shares;
  };

  void Level(bool yields, double seconds);

  std::map<std::string, Node> nodes_;
  std::set<std::string> backlogged_;
  bool late_ = false;
  Nanos heard_at_ = 0;
};

}  // namespace stitch::results
