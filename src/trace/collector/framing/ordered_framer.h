// For protocols in which the nth reply answers the nth request.
#pragma once

#include <optional>
#include <vector>

#include "trace/collector/framing/framer.h"

namespace stitch::framing {

// It reports from the start of a request on, for as long as it can follow both sides. A reply to no
// request shows that older requests were open when it began, and it then begins again.
class OrderedFramer : public Framer {
 public:
  void Take(const Transfer& transfer, Report& report) override;
  void Lose(Side side, Report& report) override;
  void Realign(Report& report) override;
  bool HasMovedOn(Side side) const override { return moved_on_ && side != client_; }
  Framing framing() const override { return pushing_ ? Framing::kPush : framing_; }
  bool reply_owed() const final { return static_cast<int32_t>(requests_ - replies_) > 0; }
  size_t Footprint() const override { return 1024 + kinds_.capacity() * sizeof(Kind); }

 protected:
  OrderedFramer(Framing framing, Side client) : framing_(framing), client_(client) {}

  virtual bool BeginsRequest(const Transfer& transfer) const = 0;
  // Whether it may follow another request with no reply between, as some have none.
  virtual bool MayFollowRequest(const Transfer& /*transfer*/) const { return false; }
  // Forgets any message in progress.
  virtual void Restart() = 0;
  // Each reads on from `cursor`, by a byte at least. False if it cannot follow.
  virtual bool StepRequest(Cursor& cursor, Report& report) = 0;
  virtual bool StepReply(Cursor& cursor, Report& report) = 0;

  // Adds an edge. An end in the transfer that has the begin is merged with that.
  void Mark(uint32_t position, uint8_t flags, Status status, Report& report) const;

  // A reply is owed. `kind` is what the protocol needs to know to read it, and mostly 0.
  void OweReply(uint32_t kind = 0);
  // The kind of the next reply's request, or nothing if there is none.
  std::optional<uint32_t> TakeRequest(const Transfer& reply);

  // The same, but it stays owed.
  std::optional<uint32_t> NextKind() const;

  // Reports that neither end answers the other from here on, until StopPushing.
  void StartPushing(Cursor& cursor, Report& report);
  void StopPushing() { pushing_ = after_request_ = false; }

  Side client() const { return client_; }
  bool pushing() const { return pushing_; }
  bool in_step() const { return in_step_; }
  // A transfer's head and tail have not been enough, or may not be.
  bool needs_all() const { return needs_all_; }
  void NeedAll() { needs_all_ = true; }

 private:
  struct Kind {
    uint32_t request;
    uint32_t kind;
  };

  Framing framing_;
  Side client_;
  bool in_step_ = false;
  bool pushing_ = false;
  bool needs_all_ = false;
  bool after_request_ = false;
  bool after_hole_ = false;  // No transfer has been seen since events were lost.
  bool moved_on_ = false;    // The first one began a request, which has had no reply yet.
  uint32_t position_ = 0;
  uint32_t requests_ = 0;
  uint32_t replies_ = 0;
  std::vector<Kind> kinds_;  // Those that are not 0.
};

}  // namespace stitch::framing
