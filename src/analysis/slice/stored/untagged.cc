#include "analysis/slice/stored/untagged.h"

#include "base/core/error.h"

namespace stitch::slice::carry {
namespace {

constexpr size_t kUnmatchedReasons = 8, kLossReasons = 6;

}  // namespace

void Untagged::Read(Skip skip) {
  for (size_t left = skip.numbers; left > 0; --left) in_.Varint();
}

// Version 4 lacks kStalled.
void Untagged::Read(State& state) {
  const uint64_t number = in_.Varint();
  state = static_cast<State>(Since(5) || number < 7 ? number : number + 1);
}

void Untagged::Read(ObjectInfo& info) {
  (*this)(info.id, info.kind, info.accepted, info.paired, info.key, info.process, info.local,
          info.remote, info.label);
}

void Untagged::Read(Timeline& timeline) {
  ReadList(timeline, [&](Span& span) {
    Activity& activity = span.activity;
    (*this)(span.start, activity.other, activity.object, activity.syscall, activity.state);
    if (Since(5)) (*this)(activity.reason, Skip{2});
  });
}

void Untagged::Read(Futex& lock) {
  (*this)(lock.holders, lock.long_holders, lock.released, Skip{1}, lock.waiters, lock.acquirer,
          lock.sleeper, Skip{4}, lock.twin, lock.shared, lock.counter, Skip{4}, lock.feed,
          lock.offset);
}

void Untagged::ReadGapsAndWindows() {
  Host& host = state_.host;
  Ledger& ledger = host.ledger;
  const auto [name, clock_offset, next_window, windows] = Filing::Carried(state_.filing);
  (*this)(host.gaps, host.last_gap, ledger.arrived, ledger.in_graphs,
          std::span(ledger.unmatched).first<kUnmatchedReasons>(),
          std::span(ledger.lost).first<kLossReasons>(), next_window);
  ReadList(windows, [&](HostWindowWriter& window) { window.Load(in_); });
  (*this)(name, clock_offset, Skip{2});
}

void Untagged::ReadEnd() {
  (*this)(state_.first, std::span(state_.lost).first<kLossReasons>(), state_.next_tick,
          state_.ended);
  if (!in_.done()) throw Error("the checkpoint is damaged");
  state_.host.calls.ForEach([](OpenCall& open) { open.call.outcome = Outcome::kUnknown; });
  takeover_.Finish();
}

void ReadUntagged(uint8_t version, std::string_view bytes, StreamState& state) {
  Untagged in(version, bytes, state);
  version == 4 ? ReadVersion4(in, state.host) : ReadVersions5To8(in, state.host);
}

}  // namespace stitch::slice::carry
