#include "trace/collector/languages/java/loops.h"

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "trace/collector/runtimes/instructions.h"

namespace stitch {

Loops::Step Loops::StepAt(const CodeBlob& blob, uint64_t address) {
  constexpr size_t kMostSteps = 14'000, kLongestInstruction = 15;
  constexpr uint32_t kRunsAgain = 1;  // In a mark's flags: the interpreter takes over there.
  using Flow = Instruction::Flow;
  const std::pair key(blob.compile_id, address);
  if (const auto known = steps_.find(key); known != steps_.end()) return known->second;
  if (steps_.size() >= kMostSteps || address < blob.begin || address >= blob.stubs) return {};
  Step& step = steps_[key];
  const auto one = DecodeOne(memory_.Bytes(address, kLongestInstruction), address);
  if (!one || one->flow == Flow::kReturn) return step;
  const CodeBlob::Mark* mark = one->flow == Flow::kCall ? blob.MarkAt(one->end) : nullptr;
  if (mark != nullptr && (mark->flags & kRunsAgain) != 0) return step = {.trap = one->end};
  return step = {one->flow == Flow::kJump ? one->target : one->end,
                 one->flow == Flow::kBranch ? one->target : 0};
}

const CodeBlob::Mark* Loops::TrapFrom(const CodeBlob& blob, uint64_t address) {
  constexpr int kMostSpills = 24;
  for (int count = 0; count < kMostSpills && address != 0; ++count) {
    const Step step = StepAt(blob, address);
    if (step.trap != 0) return blob.MarkAt(step.trap);
    address = step.branch == 0 && blob.MarkAt(address) == nullptr ? step.next : 0;
  }
  return nullptr;
}

std::optional<Loops::Around> Loops::MarksAround(const CodeBlob& blob, uint64_t address) {
  constexpr size_t kMostVisits = 1500;
  // A long loop is split in two, so that only the outer has a safepoint. A way round that passes
  // no mark therefore does not end the search.
  absl::flat_hash_set<std::pair<uint64_t, bool>> seen;
  for (std::deque<std::pair<uint64_t, Around>> ways = {{address, {}}};
       !ways.empty() && seen.size() < kMostVisits; ways.pop_front()) {
    Around passed = ways.front().second;
    const uint64_t at = ways.front().first;
    if (at == address && passed.after != nullptr) return passed;
    if (!seen.emplace(at, passed.after != nullptr).second) continue;
    const auto pass = [&](const CodeBlob::Mark* mark) {
      if (mark != nullptr) passed = {mark, passed.after != nullptr ? passed.after : mark};
      return mark != nullptr;
    };
    pass(blob.MarkAt(at));
    const Step step = StepAt(blob, at);
    std::array onwards = {step.next, step.branch};
    for (uint64_t& way : onwards) {
      if (step.branch != 0 && pass(TrapFrom(blob, way))) way = 0;
    }
    for (const uint64_t way : onwards) {
      if (way != 0) ways.emplace_back(way, passed);
    }
  }
  return std::nullopt;
}

}  // namespace stitch
