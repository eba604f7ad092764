// Sees one job through: gives it to an assembler, and to another if that one fails or is late.
#pragma once

#include <list>
#include <optional>

#include "base/runtime/lifetime.h"
#include "cluster/results/assembly/crew.h"
#include "cluster/results/assembly/job_codec.h"

namespace stitch::results {

// Destroying it cancels the job.
class Assignment {
 public:
  // `done` is called in a later task, and may destroy it.
  Assignment(Context& context, Crew& crew, Job job, std::string favourite,
             std::function<void(JobResult)> done);
  ~Assignment() { CancelAll(); }

  // Call it often. It gives the job out again if its assemblers are down, or late and `may_hedge`.
  void Check(bool may_hedge);
  bool hedged() const { return tries_.size() > 1; }

 private:
  struct Try {
    std::string address;
    uint64_t id = 0;
    Nanos began = 0;
    Cancelled cancelled;  // If it is on this node.
  };

  void GiveOut();
  void GiveTo(const std::string& address);
  void Send(const Try& one);
  void Ended(uint64_t id, JobResult result);
  void Doubt(const std::string& address, JobResult result);
  void Finish(JobResult result);
  void CancelAll();

  Context& context_;
  Crew& crew_;
  const std::shared_ptr<const Job> job_;
  const std::string favourite_;
  const uint64_t weight_;
  const std::function<void(JobResult)> done_;
  std::list<Try> tries_;  // Those under way, oldest first.
  std::vector<std::string> tried_;
  Lifetime lifetime_;
};

}  // namespace stitch::results
