#include "analysis/slice/stored/untagged.h"

#include "base/core/error.h"

namespace stitch::slice::carry {
namespace {

constexpr size_t kUnmatchedReasons = 8, kLossReasons = 6;

}  // namespace

void Untagged::Read(Skip skip) {
  for (size_t left = skip.numbers; left > 0; --left) in_.Varint();
}
void Untagged::Read(SkipList list) { Read(Skip{in_.Count() * list.numbers}); }
void Untagged::Read(RefTo ref) { (*this)(Skip{1}, ref.serial); }
void Untagged::Read(RefsTo refs) {
  Each([&] { Read(RefTo{refs.serials.emplace_back()}); });
}
void Untagged::Read(std::string& text) {
  Each([&] { text += static_cast<char>(in_.Varint()); });
}
void Untagged::Read(std::array<uint8_t, 16>& bytes) {
  for (uint8_t& byte : bytes) Read(byte);
}
void Untagged::Read(Tally& tally) { (*this)(tally.count, tally.checksum); }
void Untagged::Read(Endpoint& endpoint) { (*this)(endpoint.address, endpoint.port); }
void Untagged::Read(ObjectInfo& info) {
  (*this)(info.id, info.kind, info.accepted, info.paired, info.key, info.process, info.local,
          info.remote, info.label);
}
void Untagged::Read(std::vector<Arrival>& arrivals) {
  arrivals.resize(in_.Count());
  for (Arrival& arrival : arrivals) (*this)(arrival.time, arrival.end);
}

void Untagged::ReadInputs(size_t thread) {
  Each([&] {
    Input& input = inputs_.emplace_back(Input{thread});
    (*this)(RefTo{input.job}, input.ticket);
  });
}

void Untagged::ReadSpans(std::vector<Span>& spans) {
  spans.resize(in_.Count());
  for (Span& span : spans) {
    (*this)(span.start, span.other, span.object, span.syscall, span.state);
    if (Since(5)) {
      (*this)(span.reason, Skip{2});
    } else {
      span.state = StateOfVersion4(span.state);
    }
  }
}

void Untagged::ReadLock(Lock& lock) {
  ReadSpans(lock.holders);
  ReadSpans(lock.long_holders);
  (*this)(lock.released, Skip{1}, lock.waiters, lock.acquirer, lock.sleeper, Skip{4}, lock.twin,
          lock.shared, lock.counter, Skip{4}, lock.feed, lock.offset);
}

void Untagged::ReadWork(Job& job) {
  (*this)(job.events, RefsTo{job.children});
  job.slices.resize(in_.Count());
  for (Slice& slice : job.slices) (*this)(slice.start, slice.end, slice.thread, slice.aside);
  Read(RefsTo{job.calls});
}

void Untagged::ReadGapsAndWindows(Carry& carry) {
  carry.gaps.resize(in_.Count());
  for (Gap& gap : carry.gaps) (*this)(gap.begin, gap.end);
  (*this)(carry.last_gap, carry.arrived, carry.in_graphs);
  carry.unmatched.resize(kUnmatchedReasons);
  for (Tally& tally : carry.unmatched) Read(tally);
  carry.lost.resize(kLossReasons);
  for (uint64_t& count : carry.lost) Read(count);
  Read(carry.next_window);
  Each([&] { carry.windows.emplace_back(in_.String()); });
  (*this)(carry.host, carry.clock_offset, Skip{2});
}

void Untagged::ReadEnd(Carry& carry) {
  Read(carry.first);
  carry.lost_so_far.resize(kLossReasons);
  for (uint64_t& count : carry.lost_so_far) Read(count);
  (*this)(carry.next_tick, carry.ended);
  if (!in_.done()) throw Error("the checkpoint is damaged");
  for (const Input& input : inputs_) {
    if (tickets_[input.job] == input.ticket)
      carry.threads[input.thread].inputs.push_back(input.job);
  }
}

Carry ReadUntagged(uint8_t version, std::string_view state) {
  Untagged in(version, state);
  Carry carry;
  version == 4 ? ReadVersion4(in, carry) : ReadVersions5To8(in, carry);
  return carry;
}

}  // namespace stitch::slice::carry
