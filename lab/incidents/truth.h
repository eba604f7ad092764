// What a story's record says of its faults.
#pragma once

#include "lab/incidents/record.h"

namespace stitch::stories {

class Truth {
 public:
  Truth(const Story& story, const Record& record);

  // Whether clients were so plainly harmed by the fault within `span` that it is an incident by any
  // reading of the manual. A lesser fault may be told or not.
  bool IsPlain(int fault, Span span) const;
  // From its beginning until the last work that it harmed has ended.
  Span Felt(int fault) const { return felt_[fault]; }
  std::vector<int> FaultsIn(Span span) const;
  // Whether a rate stepped, or a release added a call.
  bool WorkChangedIn(Span span) const;
  // By its name or an address. kNobody if there is none.
  int TierNamed(std::string_view name) const;

  const Story& story;
  const Exchanges requests;
  const Exchanges calls;

 private:
  // A second in which a fault was an endpoint's main trouble.
  struct BadSecond {
    int fault = 0;
    int endpoint = 0;
    Nanos from = 0;
    size_t harmed = 0;
  };

  void FindBadSeconds(int endpoint);
  bool IsPlainOutage(const Fault& fault, Span span) const;
  bool IsPlainHang(int fault, Span span) const;

  std::vector<Span> felt_;
  std::vector<BadSecond> bad_seconds_;
};

}  // namespace stitch::stories
