#pragma once

#include <mutex>
#include <set>

#include "analysis/graph/request.h"
#include "base/core/throttle.h"
#include "cluster/results/calls.h"
#include "cluster/results/context.h"
#include "cluster/results/cpu_meter.h"
#include "cluster/results/store/age_clock.h"
#include "cluster/results/store/question_queue.h"
#include "cluster/results/store/retention.h"
#include "cluster/results/store/scrubber.h"
#include "cluster/results/store/thin_keeper.h"

namespace stitch::results {

// Serves a node's stored results, and looks after them: roll-ups, retention and scrubbing.
class Holder {
 public:
  explicit Holder(Context& context);

  // Blocks, and comes after the store is opened.
  void Load();
  // For a context that is open.
  void Start();
  // Syncs the blocks that `parts` encode, for seal number `seal`.
  void Put(Parts parts, uint64_t seal, BlockStore::Reason reason, Finished done, Nanos age = 0);
  // Removes the stand-ins that have no other windows than these.
  void DropStandIns(Holdings surplus);
  const wire::Survey::Fullness& fullness() const { return usage_.fullness; }
  // For how long the disk has kept some job waiting.
  Nanos DiskWait() const { return jobs_.empty() ? 0 : context_.loop.Steady() - *jobs_.begin(); }
  // The disk has given an error lately, or hangs.
  bool Failing() const;
  // It changes with whatever may call for a repair.
  uint64_t Condition() const;

 private:
  struct Usage {
    uint64_t bytes = 0;
    uint64_t final = 0;
    uint64_t kept = 0;
    uint64_t free = UINT64_MAX;
    wire::Floors wanted;
    Thinning thin;
    wire::Survey::Fullness fullness;
    Forecast forecast;
  };

  bool Unwilling() const {
    return Failing() || context_.disk.Exhausted() || context_.budget.cramped() ||
           usage_.bytes >= allowance_.limit();
  }
  bool PreviewsGiveWay() const {
    return previews_give_way_ && context_.loop.Steady() < short_until_;
  }
  bool HasRoomFor(uint64_t bytes) const;
  // Puts a step's blocks once there is room, or no more can be made.
  void Admit(Letter<wire::PutRequest> request, Nanos deadline, Finished done);
  void Survey(const wire::SurveyRequest& request, const Network::Respond& respond) const;
  void SurveyAfterRefresh(const wire::SurveyRequest& request, const Network::Respond& respond);
  void Read(const wire::ReadRequest& request, const Network::Respond& respond);
  void Find(RequestId id, const Network::Respond& respond);
  // Attempts `work` off the loop, and keeps track of how long that takes.
  void UseDisk(Task work, Finished done);
  // Replies with what `read` returns off the loop.
  void ReplyFromDisk(std::function<Message()> read, const Network::Respond& respond);
  // Runs `work` on the store off the loop, and then takes note of what the store uses, or of the
  // error.
  void Change(Task work, Finished done);
  void Upkeep();
  // For writes that --disk keeps refusing.
  void MakeRoom();
  // Blocks.
  void RollUpCopy(const Block& copy, const Catalogs& catalogs);
  // The wall clock, of which `ages_` takes note.
  Nanos Date();
  void SaveAges();

  Context& context_;
  CpuMeter meter_;
  Allowance allowance_;
  Reprieve reprieve_;
  AgeClock ages_;
  Nanos saved_lead_ = 0;  // The wall clock less the steady one, as the saved ages have it.
  Usage usage_;
  std::multiset<Nanos> jobs_;  // When each that is not done began.
  uint64_t arriving_ = 0;      // Bytes that are being put.
  Nanos failing_until_ = 0;
  Nanos short_since_ = 0;  // Of room within --disk, like the next.
  Nanos short_until_ = 0;
  Throttle shortage_complaints_{60 * kSecond};
  Throttle failure_complaints_{10 * kSecond};
  bool previews_give_way_ = false;  // In this shortage.
  uint64_t read_errors_ = 0;
  Catalogs settled_;  // As of the last upkeep, so that a reader has time to use what it was told.
  bool unwritable_ = false;  // As of the last try to save the ages.
  std::mutex rolling_up_;
  Scrubber scrubber_{context_};
  QuestionQueue questions_{context_};
  ThinKeeper thin_keeper_{context_};
};

}  // namespace stitch::results
