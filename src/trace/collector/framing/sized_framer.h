// For ordered protocols in which each message begins with its length.
#pragma once

#include "trace/collector/framing/ordered_framer.h"

namespace stitch::framing {

// It finds the messages, and shows the protocol the start of each.
class SizedFramer : public OrderedFramer {
 public:
  uint32_t Order(Side side) const override;
  bool in_exchange() const override { return reply_owed() || !reply_.start.view().empty(); }
  size_t Footprint() const override {
    return OrderedFramer::Footprint() + request_.start.Footprint() + reply_.start.Footprint();
  }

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

  static constexpr uint32_t kLengthBytes = 4, kStartBytes = 255;

  // Of the whole message, from its first four bytes. 0 if no message has those.
  virtual uint32_t LengthOf(std::string_view bytes) const = 0;
  // How much of a message it would like to be shown, given its first kStartBytes. It gets less if
  // the rest was not copied.
  virtual size_t BytesWanted(std::string_view /*start*/) const { return kStartBytes; }
  virtual Question ReadQuestion(std::string_view start) = 0;
  // Nothing if it does not answer a request of that kind. The kind is 0 if that is not known.
  virtual std::optional<Answer> ReadAnswer(std::string_view start, uint32_t kind) = 0;
  // The report's last edge is the end of that reply.
  virtual void EndAnswer(Report& /*report*/) {}

 private:
  struct Message {
    void Clear() {
      start.Clear();
      left.reset();
    }

    BodyStart start;
    uint32_t position = 0;
    std::optional<uint32_t> left;  // Once `start` is whole.
  };

  void Restart() final { request_ = reply_ = {}; }
  bool StepRequest(Cursor& cursor, Report& report) final;
  bool StepReply(Cursor& cursor, Report& report) final;
  Got ReadStart(Message& message, Cursor& cursor);

  Message request_;
  Message reply_;
  Question question_;
  uint32_t awaited_ = 0;
  Answer answer_;
};

Recogniser RecogniseKafka, RecogniseMongo;

}  // namespace stitch::framing
