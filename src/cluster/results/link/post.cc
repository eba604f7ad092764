#include "cluster/results/link/post.h"

namespace stitch::results {

Post::Post(Context& context, const wire::StartRequest& start, std::function<void(Setback)> fail)
    : context_(context),
      era_(start.era()),
      seat_(start.seat()),
      linkers_(start.linkers().begin(), start.linkers().end()),
      fail_(std::move(fail)) {}

void Post::Send(Round round, uint32_t seat, Bytes letter, bool asks, Rank rank, Nanos timeout) {
  wire::LetterRequest head;
  head.set_era(era_);
  head.set_step(round.step);
  head.set_round(round.number);
  head.set_seat(seat_);
  head.set_asks(asks);
  ++sent_[round.step].under_way;
  CallOne(context_.network, linkers_[seat], Ranked(kLetter, rank), {head, {std::move(letter)}},
          timeout, lifetime_.Guard([=, this](const Letter<wire::Status>& reply) {
            if (!reply.head.error().empty()) return fail_({reply.head.error(), {linkers_[seat]}});
            if (--sent_[round.step].under_way > 0) return;
            if (const Task next = std::move(sent_.extract(round.step).mapped().next)) next();
          }));
}

void Post::WhenDelivered(uint64_t step, Task next) {
  sent_.contains(step) ? void(sent_[step].next = std::move(next)) : next();
}

void Post::Await(Round round, Nanos timeout, std::function<void(Inbox)> next) {
  Box& box = boxes_[round];
  box.next = std::move(next);
  if (box.letters.size() + 1 == linkers_.size()) return Open(round);
  context_.loop.After(timeout, lifetime_.Guard([this, round] {
    const auto late = boxes_.find(round);
    if (late == boxes_.end() || !late->second.next) return;
    Setback setback{"letters from other linkers did not come"};
    for (uint32_t seat = 0; seat < linkers_.size(); ++seat) {
      if (seat != seat_ && !late->second.letters.contains(seat))
        setback.silent.push_back(linkers_[seat]);
    }
    fail_(setback);
  }));
}

void Post::Receive(const Letter<wire::LetterRequest>& letter) {
  const auto& [head, parts] = letter;
  if (parts.size() != 1 || head.seat() >= linkers_.size() || head.seat() == seat_)
    throw Error("a letter is malformed");
  const Round round{head.step(), head.round()};
  Box& box = boxes_[round];
  box.letters[head.seat()] = parts[0];
  box.asks |= head.asks();
  if (box.next && box.letters.size() + 1 == linkers_.size()) Open(round);
}

void Post::Open(Round round) {
  const Box box = std::move(boxes_.extract(round).mapped());
  Inbox inbox{.asks = box.asks};
  for (const auto& [seat, letter] : box.letters) inbox.letters.push_back(letter);
  box.next(std::move(inbox));
}

}  // namespace stitch::results
