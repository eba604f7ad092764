#include "analysis/join/gaps.h"

#include <algorithm>

namespace stitch::join {

std::string EncodeGaps(std::span<const Gap> gaps) {
  WireWriter out;
  for (const Gap& gap : gaps) {
    out.Fixed(gap.stream);
    for (const Window window :
         {gap.windows.begin, gap.windows.end, gap.given_up_from, gap.watched_from})
      out.Signed(window);
    out.Fixed<uint8_t>(gap.told);
    for (const auto* guises : {&gap.addresses, &gap.networks, &gap.machines}) {
      out.Varint(guises->size());
      for (const Guise guise : *guises) out.Fixed(guise);
    }
  }
  return out.Take();
}

std::vector<Gap> DecodeGaps(std::string_view bytes) {
  constexpr Window kLast = WindowOf(INT64_MAX) - kSkewWindows;
  std::vector<Gap> gaps;
  for (WireReader in(bytes); !in.done();) {
    Gap& gap = gaps.emplace_back(in.Fixed<StreamId>());
    for (Window* window :
         {&gap.windows.begin, &gap.windows.end, &gap.given_up_from, &gap.watched_from})
      *window = std::clamp(in.Signed(), -kLast, kLast);
    gap.told = in.Fixed<uint8_t>() != 0;
    for (auto* guises : {&gap.addresses, &gap.networks, &gap.machines}) {
      guises->resize(in.Count());
      for (Guise& guise : *guises) guise = in.Fixed<Guise>();
    }
  }
  return gaps;
}

void Gaps::Add(std::vector<Gap> told) {
  std::ranges::sort(told, {}, &Gap::stream);
  std::erase_if(all_, [&](const Gap& known) {
    const auto overlaps = [&](const Gap& gap) {
      return gap.windows.begin < known.windows.end && known.windows.begin < gap.windows.end;
    };
    return std::ranges::any_of(std::ranges::equal_range(told, known.stream, {}, &Gap::stream),
                               overlaps);
  });
  std::ranges::move(told, std::back_inserter(all_));
  std::ranges::sort(all_, {},
                    [](const Gap& gap) { return std::pair(gap.stream, gap.windows.begin); });
}

void Gaps::Forget(Window frontier) {
  std::erase_if(all_, [&](const Gap& gap) { return gap.IsLongBefore(frontier); });
}

}  // namespace stitch::join
