#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "analysis/skeleton/linker.h"
#include "cluster/results/assembly/dispatcher.h"
#include "cluster/results/link/post.h"

namespace stitch::results {

// One linker of one era. Its steps are linked one after the other, and assembled and stored
// meanwhile. After any error it answers all that waits, and is of no more use.
class Session {
 public:
  // It responds once it has read its residue.
  Session(Context& context, const wire::StartRequest& request, Network::Respond respond);
  ~Session();

  uint64_t era() const { return start_.era(); }
  Nanos IdleFor() const;
  Post& post() { return post_; }

  // These throw Error.
  void RequireSound() const;
  void Deliver(Letter<wire::DeliverRequest> request, const Network::Respond& respond);
  void Link(const wire::LinkRequest& request, const Network::Respond& respond);
  // Responds once another step would hardly have to wait for those that it has.
  void WhenFree(Network::Respond respond);

 private:
  struct Pushed;
  struct Step;
  using StepPtr = std::shared_ptr<Step>;
  struct Source {
    LotSource source;
    Nanos shelved_until = 0;
  };

  void Restore(const Replies<wire::ReadReply>& replies);
  // Runs `work` off the loop, and unless it fails, `then`. `bytes` is as for Pass.
  void Offload(Demand demand, Task work, Task then);
  void BeginNext();
  void TellIfFree();
  // Sends the step's outbox, and goes on once the others' are here.
  void Exchange(const StepPtr& step, bool lent);
  void Dispatch(const StepPtr& step);
  LotSources TakeSources(const wire::LinkRequest& request);
  void SumHeads(const StepPtr& step);
  void Store(const StepPtr& step, std::vector<Bytes> heads);
  void Charge();
  void Fail(const Setback& setback);

  Context& context_;
  const wire::StartRequest start_;
  Lifetime lifetime_;
  Post post_{context_, start_, [this](const Setback& setback) { Fail(setback); }};
  Network::Respond starting_;
  Network::Respond when_free_;
  Nanos used_at_ = context_.loop.Steady();
  std::string error_;

  const std::shared_ptr<std::optional<linking::Linker>> linker_;  // One job at a time has it.
  Window next_ = start_.window();
  bool linking_ = false;
  std::optional<Dispatcher> dispatcher_;
  std::map<uint64_t, std::map<std::string, std::vector<Pushed>>> delivered_;  // By step and owner.
  uint64_t latest_step_ = 0;
  std::map<linking::LotId, Source> sources_;
  std::deque<StepPtr> steps_;  // Until they are stored.
  uint64_t residue_bytes_ = 0;
  uint64_t charged_ = 0;
};

}  // namespace stitch::results
