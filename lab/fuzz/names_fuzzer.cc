// Any symbol, symbol map, stack or cgroup's name gives a label of bounded size, and quickly.
#include <sys/mman.h>

#include <fstream>

#include "lab/fuzz/arbitrary.h"
#include "trace/collector/stacks/frame_names.h"
#include "trace/collector/stacks/stack_label.h"
#include "trace/collector/tiers.h"
#include "trace/collector/unit_names.h"

namespace stitch::fuzz {
namespace {

// Chance alone finds few of these.
std::string Compose(FuzzedDataProvider& input, std::initializer_list<std::string_view> phrases) {
  std::string text;
  for (int count = input.ConsumeIntegralInRange(0, 24); count > 0; --count) {
    const size_t choice = input.ConsumeIntegralInRange<size_t>(0, phrases.size());
    text += choice < phrases.size() ? phrases.begin()[choice] : input.ConsumeRandomLengthString(20);
  }
  return text;
}

// This process plays a runtime that has compiled a page of code, and published a map of it.
std::vector<StackFrame> UnwindCompiled(FuzzedDataProvider& input) {
  static const auto code = reinterpret_cast<uint64_t>(
      mmap(nullptr, 4096, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::string path = fmt::format("/tmp/perf-{}.map", getpid());
  std::ofstream(path) << Compose(
      input, {fmt::format("\n{:x} 10 ", code), fmt::format("\n0x{:x} ffffffffffffffff ", code + 8),
              "py::", "JS:", "*", " ", "(", ")", ":", "/", ".", "?", "data:", "a"});
  std::vector<uint64_t> words(input.ConsumeIntegralInRange(0, 32));
  for (uint64_t& word : words)
    word = (input.ConsumeBool() ? code : 0) + input.ConsumeIntegral<uint8_t>();
  const auto frames = Unwinder().Unwind(
      {1,
       static_cast<uint32_t>(getpid()),
       code + input.ConsumeIntegral<uint8_t>() % 16,
       0,
       input.ConsumeIntegral<uint8_t>(),
       {reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof(uint64_t)}},
      Unwinder::Files::kMayRead);
  std::filesystem::remove(path);
  return frames.value_or(std::vector<StackFrame>());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace std::string_view_literals;
  FuzzedDataProvider input(data, size);
  std::vector<StackFrame> frames;
  if (input.ConsumeIntegral<uint8_t>() > 230) frames = UnwindCompiled(input);
  frames.push_back({Readable(
      "_Z" + Compose(input, {"N", "E", "I", "Z", "1a", "S_", "S0_", "Dp", "T_", "cl", "ls", "4$LT$",
                             "Ul", "v", "_", "17h0123456789abcdef", ".cold", "@"}))});
  STITCH_CHECK(StackLabel(frames).size() <= kMaxStackBytes);
  const std::string cgroups = Compose(input, {"\0"sv, "a.service", "user@", ".slice", "session-",
                                              "..", "-", "0123456789abcdef0123456789abcdef"});
  STITCH_CHECK(UnitNames("/nonexistent").UnitOf(CgroupPaths(cgroups)).name.size() <=
               cgroups.size());
  return 0;
}

}  // namespace stitch::fuzz
