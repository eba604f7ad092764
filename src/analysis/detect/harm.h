// What a culprit did to the requests. It is measured between two periods that differ in that
// culprit and, as far as can be, in no other.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "analysis/detect/detect.h"

namespace stitch {

class Harm {
 public:
  using Others = std::span<const Incident* const>;

  Harm(const Series& series, const Search& search, std::span<const Incident> signs);

  // The clearest of one trouble's `signs`, with the periods and figures of its requests. Nothing if
  // they came to no harm, or only to that which `others` tell.
  std::optional<Incident> Measure(std::vector<Incident> signs, Others others);

 private:
  std::optional<Incident> MeasureAt(Incident sign, double percentile, Others others);
  std::optional<Incident> Test(Incident sign, double percentile, WindowRange range,
                               TimeBlocks baseline);
  bool Matters(const Incident& harm) const;
  bool RestsOnAGlimpse(const Incident& harm);
  bool WasUsual(const Incident& brief);

  Timeline CalmIn(const Incident& sign, WindowRange within, std::span<const WindowRange> taken);
  const Timeline& TimelineOf(const Incident& sign, const Scale& scale);

  const Series& series_;
  const Search& search_;
  std::span<const Incident> signs_;
  std::vector<Searched> traffics_;
  std::map<std::tuple<const Scale*, Traffic, std::optional<Site>>, Timeline> timelines_;
};

// The baseline of `of`, or if that has one of `signs` that is over, the latest calm within
// those bounds.
WindowRange CalmBetween(std::span<const Incident> signs, const Incident& of, Window earliest,
                        Window latest);

}  // namespace stitch
