// For ordered protocols in which each message begins with its length.
#pragma once

#include "trace/collector/framing/ordered_framer.h"

namespace stitch::framing {

// It finds the messages, and shows the protocol the start of each.
class SizedFramer : public OrderedFramer {
 public:
  uint32_t Order(Side side) const override;
  bool in_exchange() const override { return reply_owed() || reply_.start.size() != 0; }
  size_t Footprint() const override { return OrderedFramer::Footprint() + sizeof *this; }

 protected:
  enum class Asks : uint8_t { kRequest, kIncidental, kNothing, kMalformed };

  struct Question {
    Asks asks = Asks::kMalformed;
    uint32_t kind = 0;  // As for OweReply.
    Operation operation;
  };

  struct Answer {
    Status status = Status::kUnknown;
    Code code = 0;
    bool pushes_follow = false;
  };

  SizedFramer(Framing framing, Side client) : OrderedFramer(framing, client) {}

  static constexpr uint32_t kLengthBytes = 4;

  // Of the whole message, from its first four bytes. 0 if no message has those.
  virtual uint32_t LengthOf(std::string_view bytes) const = 0;
  virtual Question ReadQuestion(std::string_view start) = 0;
  // Nothing if it does not answer a request of that kind. The kind is 0 if that is not known.
  virtual std::optional<Answer> ReadAnswer(std::string_view start, uint32_t kind) = 0;

 private:
  struct Message {
    Gathered<255> start;
    uint32_t position = 0;
    std::optional<uint32_t> left;  // Once `start` is whole.
  };

  void Restart() final { request_ = reply_ = {}; }
  bool StepRequest(Cursor& cursor, Report& report) final;
  bool StepReply(Cursor& cursor, Report& report) final;
  Got ReadStart(Message& message, Cursor& cursor) const;

  Message request_;
  Message reply_;
  Question question_;
  uint32_t awaited_ = 0;
  Answer answer_;
};

Recogniser RecogniseKafka, RecogniseMongo;

}  // namespace stitch::framing
