#pragma once

#include <fmt/format.h>
#include <zlib.h>

#include "trace/collector/framing/layer.h"

namespace stitch::framing {

// A server's end. What it reports is written as words: B, E, M and R for begins, ends, more and
// reset, with the stream if any, and ! or ? after an end that failed or was the client's fault.
class Server {
 public:
  std::string Reads(std::string_view bytes) { return Take(kIn, bytes); }
  std::string Writes(std::string_view bytes) { return Take(kOut, bytes); }

  // As the kernel copies a long one.
  std::string WritesHeadAndTail(std::string_view bytes) {
    const uint32_t tail = bytes.size() - TAIL_BYTES;
    return Take(kOut, bytes.size(), {{0, bytes.substr(0, HEAD_BYTES)}, {tail, bytes.substr(tail)}});
  }

  // One that the kernel has read.
  std::string WritesWholeReply(uint16_t status, uint32_t size) {
    whole_reply_ = status;
    return Take(kOut, size, {});
  }

  std::string ReadsHead(std::string_view bytes) {
    return Take(kIn, bytes.size(), {{0, bytes.substr(0, HEAD_BYTES)}});
  }

  // The edges of messages, if each byte is a transfer.
  std::string ByteByByte(Side side, std::string_view bytes) {
    std::string words;
    for (size_t at = 0; at < bytes.size(); ++at) {
      if (const std::string found = Take(side, bytes.substr(at, 1)); found != "control")
        words += found;
    }
    return words;
  }

  std::string Take(Side side, uint32_t size, const std::vector<Piece>& pieces,
                   std::optional<uint32_t> written = {}) {
    layer.Take({side, layer.next_position(side) + missed, size, pieces, false, false, time, crowded,
                std::exchange(whole_reply_, 0)},
               written, report);
    std::vector<std::string> words;
    words.reserve(report.edges.size());
    for (const Edge& edge : report.edges) {
      if (edge.flags != 0 || edge.stream != 0) words.push_back(Word(edge));
      if (edge.operation >= 0) operation = TextOf(report.operations.at(edge.operation));
      if (edge.status != Status::kUnknown) outcome = TextOf(edge.status, edge.code);
    }
    return fmt::format("{}", fmt::join(words, " "));
  }

  Layer layer{kIn};
  Report report;
  std::string operation;  // The last one that was reported,
  std::string outcome;    // and the last status.
  uint32_t missed = 0;    // Before each transfer.
  Nanos time = 0;
  bool crowded = false;

 private:
  std::string Take(Side side, std::string_view bytes) {
    return Take(side, bytes.size(), {{0, bytes}});
  }

  static std::string TextOf(const Operation& operation) {
    const auto& [statement, subject] = operation;
    if (!statement.shape.empty()) return statement.shape;
    return fmt::format("{}{}{}", statement.verb, subject.empty() ? "" : " ", subject);
  }

  static std::string TextOf(Status status, Code code) {
    if (status == Status::kOk) return "ok";
    return (status == Status::kFailed ? "failed: " : "refused: ") + CodeText(code);
  }

  static std::string Word(const Edge& edge) {
    if (edge.framing == Framing::kPush) return "push";
    if ((edge.flags & kFrameLost) != 0) return "lost";
    if ((edge.flags & kFrameControl) != 0)
      return (edge.flags & kFrameGoodbye) != 0 ? "goodbye" : "control";
    std::string word;
    for (const auto& [bit, letter] :
         {std::pair{kFrameBegins, 'B'}, {kFrameEnds, 'E'}, {kFrameMore, 'M'}, {kFrameReset, 'R'}}) {
      if ((edge.flags & bit) != 0) word += letter;
    }
    if (edge.stream != 0) word += std::to_string(edge.stream);
    if ((edge.flags & kFrameEnds) == 0) return word;
    return word + (edge.status == Status::kFailed        ? "!"
                   : edge.status == Status::kClientError ? "?"
                                                         : "");
  }

  uint16_t whole_reply_ = 0;
};

inline std::string Number(uint32_t number, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(number >> 8 * bytes);
  return text;
}

inline std::string Little(uint64_t number, size_t bytes = 4) {
  return {reinterpret_cast<const char*>(&number), bytes};
}

inline std::string Deflated(const std::string& plain) {
  uLongf size = compressBound(plain.size());
  std::string packed(size, '\0');
  compress(reinterpret_cast<Bytef*>(packed.data()), &size,
           reinterpret_cast<const Bytef*>(plain.data()), plain.size());
  return packed.substr(0, size);
}

// PostgreSQL's.
inline std::string Message(char letter, const std::string& body = "") {
  return letter + Number(4 + body.size(), 4) + body;
}

// MySQL's.
inline std::string Packet(char number, const std::string& body) {
  return std::string{static_cast<char>(body.size()), 0, 0, number} + body;
}

}  // namespace stitch::framing
