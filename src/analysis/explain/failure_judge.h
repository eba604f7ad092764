// Decides which of a failed request's suspects it failed for, by what successful requests get over.
#pragma once

#include <absl/functional/function_ref.h>

#include "analysis/explain/failures.h"

namespace stitch {

// For one endpoint.
class FailureJudge {
 public:
  struct Origin {
    const Suspect& suspect;
    const TrailSums::Line& line;
    double failures = 0;
    Rival rival{};
    bool second = false;  // They are another's, but would have failed for this too.
  };
  using Visit = absl::FunctionRef<void(const Origin&)>;

  // Faults that overlap seldom begin together, so the `lead_up` may show what one does alone.
  FailureJudge(const Profile::Endpoint& now, const Profile::Endpoint& before,
               const Profile::Endpoint* lead_up = nullptr)
      : now_(now), before_(before), lead_up_(lead_up) {}

  // Hands so many `failures` of one of a trail's suspects to where they began.
  void Trace(const FailureTable::value_type& row, size_t index, double failures, Visit visit);
  // Whether the callee has this trouble more often than before, and not only because it is told of
  // failures or is left sooner.
  bool HasChanged(const CallKey& call);

 private:
  // What is compared of suspects in different requests.
  struct Sign {
    Sign(const Trail& trail, size_t index);
    auto operator<=>(const Sign&) const = default;

    CallKey call;
    uint8_t mended = 0;
    bool passes_on = false;  // One of its own calls has failed for good.
  };
  // Whether a caller's failure may be a suspect's doing.
  struct Guilt {
    bool stands = false;
    bool last_resort = false;  // Only if there is no better suspect.
    Rival::Doubt doubt = Rival::kNone;
    // Hops that had no other error get over it (-1), or fail (1), as they did in the lead-up (2).
    int need = 0;
  };
  // The hops that serve one sort of call, and those of them that had one suspect.
  struct Hops {
    // Whether failing hops meet it more often than sound ones, beyond chance.
    bool StandsOut(double bar) const;

    double failed = 0;
    double failed_with = 0;
    double sound = 0;
    double sound_with = 0;
  };
  enum class Use : uint8_t { kHelps, kHearsOfFailures, kNew };

  void HandDown(const FailureTable::value_type& row, size_t index, double failures, Rival rival,
                Visit visit);
  Guilt Judge(const FailureTable::value_type& row, size_t caller, size_t index);
  Guilt Weigh(const Suspect& caller, const Sign& suspect) const;
  Use UseOf(const CallKey& call) const;
  bool HeedsIt(const CallKey& caller, const CallKey& call) const;
  bool IsNew(const CallKey& call) const;
  bool IsLeftTooSoon(const CallKey& call) const;
  // With `alone`, it leaves out the hops that had another error.
  static Hops Count(const Profile::Endpoint& period, const Suspect& caller, const Sign& suspect,
                    bool alone = false);

  const Profile::Endpoint& now_;
  const Profile::Endpoint& before_;
  const Profile::Endpoint* lead_up_;
  std::map<std::pair<CallKey, Sign>, Guilt> guilts_;
};

}  // namespace stitch
