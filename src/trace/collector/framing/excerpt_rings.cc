#include "trace/collector/framing/excerpt_rings.h"

#include <cstring>

#include "trace/collector/framing/bpf/excerpt_records.h"

namespace stitch::framing {

static_assert(SPILL_EXCERPT_BYTES + sizeof(excerpt) + LONGEST_SPILLED_EXCERPT <=
              sizeof(spill_block));

ExcerptRings::ExcerptRings(int excerpts_fd, int states_fd, size_t rings, size_t ring_bytes,
                           size_t own_bytes, Spills spills)
    : rings_(rings),
      ring_bytes_(ring_bytes),
      own_bytes_(own_bytes),
      excerpts_(excerpts_fd, 0, rings * (own_bytes + EXCERPT_RING_SLACK), false),
      states_(states_fd, 0, rings * sizeof(cpu_state), true),
      spills_(spills),
      polled_(rings) {}

void ExcerptRings::BeginPoll() {
  for (size_t ring = 0; ring < rings_; ++ring)
    polled_[ring] = std::atomic_ref(states_.as<cpu_state>()[ring].excerpts_head);
}

const char* ExcerptRings::Find(uint16_t ring, uint32_t place) {
  if ((place & EXCERPT_SPILLED) != 0) [[unlikely]] {
    place -= EXCERPT_SPILLED;
    const spill_key key = {SPILLED_EXCERPTS, ring, place / SPILL_EXCERPT_BYTES};
    const auto [block, added] = blocks_.try_emplace({ring, key.number});
    if (added) spills_.Read(key, block->second);  // If it is gone, no header there is sound.
    return reinterpret_cast<const char*>(&block->second) + place % SPILL_EXCERPT_BYTES;
  }
  // Room that has been given back is the last to be used.
  cpu_state& state = states_.as<cpu_state>()[ring];
  const bool kept =
      own_bytes_ < ring_bytes_ && static_cast<int32_t>(place - state.excerpts_read) >= 0;
  if (!kept && std::atomic_ref(state.excerpts_head) - place > own_bytes_) return nullptr;
  return InOwnMemory(ring, place);
}

const char* ExcerptRings::InOwnMemory(uint16_t ring, uint32_t place) const {
  return excerpts_.as<char>() + ring * (own_bytes_ + EXCERPT_RING_SLACK) +
         (place & (own_bytes_ - 1));
}

void ExcerptRings::Prefetch(const Event& event) const {
  const bool copied = event.type == Type::kFrame && (event.flags & EXCERPT_NONE) == 0;
  const char* at = InOwnMemory(copied ? event.syscall : 0, copied ? event.value : 0);
  for (size_t line = 0; line < 256; line += 64) __builtin_prefetch(at + line);
}

std::optional<ExcerptRings::Taken> ExcerptRings::Take(const Event& event, const Event& before) {
  Taken taken{{event.op == Op::kRead ? kIn : kOut, event.position}};
  Transfer& transfer = taken.transfer;
  if ((event.flags & EXCERPT_WHOLE_REPLY) != 0) {
    if (before.type != Type::kExit || before.object != event.object) return std::nullopt;
    transfer.size = before.value;
    transfer.whole_reply = event.syscall;
    if (event.value != 0) taken.written = event.value;
    return taken;
  }
  if ((event.flags & EXCERPT_NONE) != 0) {
    transfer.size = event.value;
    return taken;
  }
  pieces_.clear();
  for (uint32_t place = event.value, end = 0;;) {
    const char* at = Find(event.syscall, place);
    if (at == nullptr) return std::nullopt;
    const uint32_t longest = place & EXCERPT_SPILLED ? LONGEST_SPILLED_EXCERPT : LONGEST_EXCERPT;
    excerpt header{};
    std::memcpy(&header, at, sizeof(header));
    if (pieces_.empty()) {
      end = transfer.size = header.transfer_bytes;
      if (header.written != 0) taken.written = header.written;
    }
    if (header.bytes - 1 >= longest || uint64_t{header.offset} + header.bytes > end)
      return std::nullopt;
    pieces_.emplace_back() = {header.offset, {at + sizeof(header), header.bytes}};
    if (header.previous == place) break;
    place = header.previous;
    end = header.offset;
  }
  std::ranges::reverse(pieces_);
  transfer.pieces = pieces_;
  return taken;
}

bool ExcerptRings::Release() {
  bool filling = false;
  const std::span states(states_.as<cpu_state>(), rings_);
  for (size_t ring = 0; ring < rings_; ++ring) {
    cpu_state& state = states[ring];
    // The events of the last ones before the poll may have come after it.
    const uint32_t read = polled_[ring] - 2 * MOST_BYTES;
    if (read != state.excerpts_read) std::atomic_ref(state.excerpts_read) = read;
    const uint32_t head = std::atomic_ref(state.excerpts_head);
    filling |= head - state.excerpts_tail > ring_bytes_ / 16;
    if (head != state.excerpts_tail) std::atomic_ref(state.excerpts_tail) = head;
  }
  blocks_.clear();
  spills_.FreeIf([&](spill_key key) {
    const uint32_t end = (key.number + 1) * SPILL_EXCERPT_BYTES;
    return key.kind == SPILLED_EXCERPTS &&
           static_cast<int32_t>(states[key.ring].excerpts_read - end) >= 0;
  });
  return filling;
}

}  // namespace stitch::framing
