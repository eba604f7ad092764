// Any transfers give edges that lie in them, in bounded memory, and routes that are plain text. The
// walk of HTTP/2's frames is the source that the kernel runs too.
#include "base/core/error.h"
#include "lab/fuzz/arbitrary.h"
#include "trace/collector/framing/layer.h"
#include "trace/collector/framing/routes.h"
#include "trace/collector/lookups/dns.h"
#include "trace/collector/queues/queue_name.h"

namespace stitch::fuzz {
namespace {

using namespace framing;
using namespace std::string_view_literals;

// For each protocol, how a client begins and then parts of messages. Chance alone finds few.
const std::vector<std::vector<std::string_view>> kPhrases = {
    {"id\1\0\0\1\0\0\0\0\0\1"sv, "id\x81\x80\0\1\0\0\0\0\0\0"sv, "\3pay", "\0\0\1\0\1"sv,
     "\0\0\x29\4\0\0\0\0\0\0\0"sv},
    {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "\0\0\3\1\4\0\0\0\1\x83\x86\x84"sv,
     "\0\0\7\1\5\0\0\0\3\x82\x44\4/a/b"sv, "\0\0\1\1\4\0\0\0\1\x88"sv, "\0\0\1\1\5\0\0\0\3\xbe"sv,
     "\0\0\7\0\0\0\0\0\1\0\0\0\0\2ab"sv, "\0\0\3\0\x09\0\0\0\1\2\0\0"sv,
     "\0\0\x08\1\x28\0\0\0\5\1\0\0\0\0\0\x82\0"sv, "\0\0\1\x09\4\0\0\0\5\x84"sv,
     "\0\0\4\3\0\0\0\0\1\0\0\0\x08"sv, "\0\0\x08\7\0\0\0\0\0\0\0\0\1\0\0\0\0"sv,
     "\0\0\5\5\4\0\0\0\1\0\0\0\2\x82"sv, "\0\0\x08\6\0\0\0\0\0pingping"sv},
    {"GET /a/b HTTP/1.1\r\n", "\r\n", "HTTP/1.1 200 OK\r\n", "HTTP/1.1 101 S\r\n",
     "HTTP/1.1 100 C\r\n", "CONNECT a:1 HTTP/1.1\r\n", "HEAD http://a/b;c?d HTTP/1.0\r\n",
     "Content-Length: 3\r\n", "Transfer-Encoding: chunked\r\n", "2\r\nab\r\n", "0\r\n\r\n",
     "Content-Type: text/event-stream\r\n", "Upgrade: h2c\r\n", "\x81\2ab"},
    {"Q\0\0\0\6a\0"sv, "\0\0\0\x08\0\3\0\0"sv, "\0\0\0\x08\4\xd2\x16\x2f"sv, "N", "P\0\0\0\5a"sv,
     "E\0\0\0\x13SFATAL\0C57P01\0\0"sv, "S\0\0\0\4"sv, "H\0\0\0\4"sv, "X\0\0\0\4"sv, "1\0\0\0\4"sv,
     "P\0\0\0\x0f"
     "a\0select 1\0"sv,
     "B\0\0\0\7\0a\0"sv, "E\0\0\0\5\0"sv, "Z\0\0\0\5I"sv, "G\0\0\0\4"sv, "W\0\0\0\4"sv,
     "A\0\0\0\4"sv, "D\0\0\0\6ab"sv},
    {"*1\r\n$4\r\nPING\r\n", "*2\r\n", "$9\r\nSUBSCRIBE\r\n", "$6\r\nCLIENT\r\n", "$5\r\nREPLY\r\n",
     "+OK\r\n", "-OOM a\r\n", "$-1\r\n", "%1\r\n", "|1\r\n", ">1\r\n", "*2147483647\r\n", "*0\r\n",
     "*3\r\n$7\r\nmessage\r\n", "PING\r\n", "MSG a 1\r\n"},
    {"\x16\3\1\0\1a"sv, "\x16\3\3\0\x29ssssssssssssssssssssssssssssssssssssss\0\x13\1"sv,
     "\x14\3\3\0\1\1"sv, "\x15\3\3\0\2ab"sv, "\x17\3\3\0\x13sssssssssssssssssss"sv,
     "\x17\3\3\0\1s"sv, "\x17\3\3\0\x35"sv},
    {"\2\0\0\0\3a"sv, "\x22\0\0\0\n8.0.0-ssssssssssssssssssssssssssss"sv,
     "\x20\0\0\1ssssssssssssssssssssssssssssssss"sv, "\7\0\0\1\0\0\0\2\0\0\0"sv, "\1\0\0\0\1"sv,
     "\5\0\0\0\x19\1\0\0\0"sv, "\7\0\0\0\x18\1\0\0\0\0\0"sv, "\x0b\0\0\0\x12ssssssssss"sv,
     "\x09\0\0\0\x16select 1"sv, "\x0c\0\0\1\0\1\0\0\0\0\0\0\0\0\0\0"sv, "\5\0\0\0\x17\1\0\0\0"sv,
     "\4\0\0\1\xff\xb5\4#"sv, "\0\0\0\3"sv, "\x16\3\1\0\1a"sv},
    {"\x30\0\0\0\1\0\0\0\0\0\0\0\xdd\7\0\0"sv, "\x30\0\0\0\2\0\0\0\1\0\0\0\xdd\7\0\0"sv,
     "\0\0\0\0\0\x1b\0\0\0"sv, "\2\0\0\0\1\4\0\0\0"sv, "\x12getMore\0"sv,
     "\1ok\0\0\0\0\0\0\0\0\0"sv, "\3cursor\0\x20\0\0\0"sv, "\4writeErrors\0"sv, "\x10\x63ode\0"sv},
    {"\1\1\0\1\0\x08\0\0\0\1\0\0\0\0\0\0"sv, "\1\4\0\1\0\x11\0\0"sv, "\x0e\1CONTENT_LENGTH2",
     "\x0b\4REQUEST_URI/a/b", "\1\4\0\1\0\0\0\0"sv, "\1\5\0\1\0\2\1\0abc"sv, "\1\5\0\1\0\0\0\0"sv,
     "\1\6\0\1\0\x0d\0\0"sv, "Status: 500\n\n", "Status:\n",
     "\1\3\0\1\0\x08\0\0\0\0\0\0\2\0\0\0"sv},
    {"get a\r\n", "set a 0 0 1 noreply\r\nx\r\n", "mg a q\r\n", "ms a 4294967295\r\n", "mn\r\n",
     "VALUE a 0 1\r\nx\r\n", "END\r\n", "VA 1\r\n", "MN\r\n", "SERVER_ERROR\r\n", " \r\n"},
    {"\x80\0\0\1\0\0\0\0\0\0\0\1oooocccccccca"sv, "\x80\x0d\0\0\0\0\0\0\0\0\0\0oooocccccccc"sv,
     "\x81\0\0\0\0\0\0\x82\0\0\0\0oooocccccccc"sv, "\x81\x11\0\0\0\0\0\2\0\0\0\0oooocccccccc"sv},
    {"\0\0\0\x10\0\0\0\3\0\0\0\1\0\2ab\xff\xff\0\1"sv, "\0\0\0\x10"sv,
     "\0\0\0\x09\0\0\0\1\0\2ab\0\0\0\0"sv, "\0\0\0\x18\0\0\0\1"sv, "\0\0\0\1\0\1t"sv,
     "\x80\x80\x80"},
    {"*1\r\n$5\r\nMULTI\r\n", "*1\r\n$4\r\nEXEC\r\n", "*3\r\n$5\r\nLPUSH\r\n",
     "*3\r\n$5\r\nBRPOP\r\n", "*4\r\n$5\r\nXREAD\r\n$7\r\nSTREAMS\r\n", "*4\r\n$4\r\nXACK\r\n",
     "*3\r\n$5\r\nLMPOP\r\n", "*2\r\n$6\r\nXCLAIM\r\n", "$1\r\n1\r\n", "*1\r\n", "*2\r\n", "%1\r\n",
     ":1\r\n", "$-1\r\n"},
    {"AMQP\0\0\x09\1"sv, "\1\0\1\0\0\0\x0a\0\x3c\0\x28\0\0\0\1q\0\xce"sv,
     "\1\0\1\0\0\0\x11\0\x3c\0\x3c\0\0\0\0\0\0\0\0\1\0\0\1q\xce"sv,
     "\2\0\1\0\0\0\x0e\0\x3c\0\0\0\0\0\0\0\0\0\1\0\0\xce"sv, "\3\0\1\0\0\0\1a\xce"sv,
     "\1\0\1\0\0\0\x0d\0\x3c\0\x50\0\0\0\0\0\0\0\1\1\xce"sv},
    {"\0\0\0\x0c\0\1\0\4\0\0\0\1\0\2ab"sv, "\0\0\0\x10\0\1\0\4\0\0\0\1\0\2ab\xff\xff\xff\xff"sv,
     "\0\0\0\x60\0\0\0\1\0\0\0\0"sv, "\0\0\0\1\0\1t\0\0\0\1"sv, "\0\0\0\0\0\0\0\0"sv,
     "\0\0\0\x20"sv, "\0\0\0\0\2"sv}};

std::string Compose(FuzzedDataProvider& input, const std::vector<std::string_view>& phrases) {
  std::string bytes;
  for (int count = input.ConsumeIntegralInRange(1, 4); count > 0; --count) {
    const size_t choice = input.ConsumeIntegralInRange<size_t>(0, phrases.size());
    bytes += choice < phrases.size() ? phrases[choice] : input.ConsumeRandomLengthString(40);
  }
  if (input.ConsumeIntegral<uint8_t>() > 230) Damage(input, bytes);
  return bytes;
}

void Feed(FuzzedDataProvider& input, Layer& layer, Side side, std::string_view bytes,
          Routes& routes) {
  std::vector<Piece> pieces;
  std::vector<std::vector<char>> copies;  // Apart, so that a read past a piece's end is seen.
  for (uint32_t at = 0; at < bytes.size();) {
    const auto dice = input.ConsumeIntegral<uint8_t>();
    const std::string_view part = bytes.substr(at, dice < 128 ? bytes.npos : dice % 16 + 1);
    const auto& copy = copies.emplace_back(part.begin(), part.end());
    if (dice < 248) pieces.push_back({at, {copy.data(), copy.size()}});
    at += part.size();
  }
  const auto dice = input.ConsumeIntegral<uint8_t>();
  if (dice == 255) layer.NoteHole(input.ConsumeBool());
  if (dice == 254) layer.Evict();
  const uint32_t position = layer.next_position(side) + (dice == 253 ? 7 : dice == 252 ? -1 : 0);
  Report report;
  const Transfer transfer = {side, position, static_cast<uint32_t>(bytes.size()), pieces};
  lookups::MessagesIn(transfer);
  layer.Take(transfer, layer.next_position(kOut) + (dice == 251 ? 1 : 0), report);
  STITCH_CHECK(layer.Footprint() < 4 << 20);
  for (const queues::Talk& talk : report.talks) {
    STITCH_CHECK(talk.edges <= report.edges.size());
    STITCH_CHECK(queues::QueueName(talk.queue, routes).pattern.size() < 256);
  }
  for (const Edge& edge : report.edges) {
    STITCH_CHECK(edge.flags != 0 || edge.operation >= 0 || edge.status != Status::kUnknown);
    STITCH_CHECK(edge.stream == 0 || edge.framing == Framing::kHttp2);
    if (edge.head < 0) continue;
    const RequestHead& head = report.heads.at(edge.head);
    const std::string_view name = routes.Name(head.method, head.target, input.ConsumeBool());
    STITCH_CHECK(name.size() < 256 && std::ranges::all_of(name, [](unsigned char letter) {
                   return std::isalnum(letter) != 0 || " /*._-"sv.find(letter) != ""sv.npos;
                 }));
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const auto& phrases = kPhrases[input.ConsumeIntegralInRange<size_t>(0, kPhrases.size() - 1)];
  const Side client = input.ConsumeBool() ? kOut : kIn;
  Layer layer(client);
  Routes routes;
  if (!input.ConsumeBool()) Feed(input, layer, client, phrases[0], routes);
  while (input.remaining_bytes() != 0) {
    const Side side = input.ConsumeBool() ? kIn : kOut;
    const std::string whole = Compose(input, phrases);
    const std::string_view bytes = whole;
    const size_t cut = std::min<size_t>(input.ConsumeIntegral<uint8_t>(), bytes.size());
    for (const std::string_view part : {bytes.substr(0, cut), bytes.substr(cut)}) {
      if (!part.empty()) Feed(input, layer, side, part, routes);
    }
  }
  return 0;
}

}  // namespace stitch::fuzz
