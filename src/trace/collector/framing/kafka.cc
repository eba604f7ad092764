// Kafka. A request has its length, its kind and version, an id that the reply repeats, and the
// client's name.
#include <absl/strings/ascii.h>

#include <utility>

#include "trace/collector/framing/fields.h"
#include "trace/collector/framing/sized_framer.h"
#include "trace/collector/queues/kafka_queues.h"

namespace stitch::framing {
namespace {

constexpr uint32_t kProduce = 0, kFetch = 1, kVersions = 18, kEndTransaction = 26, kMostKinds = 128,
                   kMostVersions = 32;
constexpr uint32_t kShortestMessage = 4, kLongestMessage = 1 << 28;
constexpr uint32_t kNull = 0xffff;
// From these versions of Produce on, lengths are varints, and topics are ids.
constexpr uint32_t kCompact = 9, kTopicIds = 13;

struct Header {
  explicit Header(Fields& fields)
      : kind(fields.Number(2)),
        version(fields.Number(2)),
        id(fields.Number(4)),
        client(fields.String(false)) {}

  bool plausible() const { return kind < kMostKinds && version < kMostVersions; }

  uint32_t kind, version, id;
  std::string_view client;
};

// Small numbers alone could be any protocol's, so the client must have a name. A broker may read
// that apart, and then only the question that opens every connection will do.
bool IsHeader(std::string_view bytes) {
  Fields fields(bytes);
  const Header header(fields);
  constexpr size_t kBeforeName = 8;
  if (bytes.size() == kBeforeName) return header.plausible() && header.kind == kVersions;
  return fields.whole() && header.plausible() && header.client.size() >= 2 &&
         std::ranges::all_of(header.client, absl::ascii_isprint);
}

uint32_t MessageLength(std::string_view bytes) {
  const uint32_t rest = BigEndian(bytes);
  return rest >= kShortestMessage && rest < kLongestMessage ? bytes.size() + rest : 0;
}

bool StartsWithRequest(std::string_view head) {
  return head.size() > 4 && MessageLength(head.substr(0, 4)) != 0 && IsHeader(head.substr(4));
}

// The errors of a broker that is in trouble. The rest blame the client, or send it elsewhere.
Status StatusOfError(uint32_t error) {
  constexpr std::array<uint32_t, 7> kBrokers = {kNull, 5, 7, 8, 19, 20, 56};
  if (error == 0) return Status::kOk;
  return std::ranges::count(kBrokers, error) != 0 ? Status::kFailed : Status::kClientError;
}

// Of a write's partitions, as many as are seen.
std::optional<uint32_t> WorstError(Fields& fields, uint32_t version) {
  const bool compact = version >= kCompact;
  const auto each = [&](const auto& read) { fields.ForEach(compact, read); };
  std::optional<uint32_t> worst;
  const auto read_partition = [&] {
    fields.Number(4);
    const uint32_t error = fields.Number(2);
    if (fields.whole() && (!worst || StatusOfError(error) > StatusOfError(*worst))) worst = error;
    fields.Take(version >= 5 ? 24 : version >= 2 ? 16 : 8);  // Its offsets and time.
    if (version < 8) return;
    each([&] { fields.Number(4), fields.String(compact); });  // The records at fault.
    fields.String(compact);
  };
  if (compact) fields.SkipTags();
  each([&] {
    version >= kTopicIds ? fields.Take(16) : fields.String(compact);
    each(read_partition);
  });
  return worst;
}

std::optional<uint32_t> ErrorOfTransaction(Fields& fields, uint32_t version) {
  if (version >= 3) fields.SkipTags();
  fields.Number(4);  // For how long it was throttled.
  const uint32_t error = fields.Number(2);
  return fields.whole() ? std::optional(error) : std::nullopt;
}

class Kafka : public SizedFramer {
 public:
  explicit Kafka(Side client) : SizedFramer(Framing::kKafka, client) {}

  // A broker reads the length by itself, and only the next read shows that it was one.
  void Take(const Transfer& transfer, Report& report) override {
    if (in_step() || transfer.side != client()) return SizedFramer::Take(transfer, report);
    const std::string_view head = transfer.head();
    if (transfer.size == kLengthBytes) {
      length_ = BigEndian(head);
      return;
    }
    const uint32_t length = std::max(std::exchange(length_, 0), transfer.size);
    if (!StartsWithRequest(head) && IsHeader(head)) {
      const uint32_t sent = __builtin_bswap32(length);
      const Piece piece{0, {reinterpret_cast<const char*>(&sent), kLengthBytes}};
      SizedFramer::Take({client(), transfer.position - kLengthBytes, kLengthBytes, {&piece, 1}},
                        report);
    }
    SizedFramer::Take(transfer, report);
  }

  size_t Footprint() const override { return SizedFramer::Footprint() + queues_.Footprint(); }

 private:
  // A kind has the low bits of the id, a bit that is always set, and above those 1 + the version of
  // a Produce or of the end of a transaction.
  static constexpr uint32_t kIds = 1 << 16, kVersionUnit = 2 * kIds, kOfTransaction = 1 << 30;

  bool BeginsRequest(const Transfer& transfer) const override {
    return transfer.size == kLengthBytes || StartsWithRequest(transfer.head());
  }

  uint32_t LengthOf(std::string_view bytes) const override { return MessageLength(bytes); }

  // All but writes tend the connection or the group, or wait for records.
  Question ReadQuestion(std::string_view start) override {
    Fields fields(start.substr(kLengthBytes));
    const Header header(fields);
    if (!header.plausible()) return {};
    if (client() == kOut) queues_.ReadRequest(header.kind, header.version, header.id, fields);
    if (client() == kOut && header.kind == kFetch) NeedAll();
    const uint32_t kind = kIds + header.id % kIds;
    const uint32_t versioned = kind + (header.version + 1) * kVersionUnit;
    if (header.kind == kEndTransaction)
      return {Asks::kRequest, versioned + kOfTransaction, {{"end transaction"}}};
    if (header.kind != kProduce) return {Asks::kIncidental, kind};
    if (header.version >= kCompact) fields.Varint();
    if (header.version >= 3) fields.String(header.version >= kCompact);  // Its transaction.
    const bool unacknowledged = fields.Number(2) == 0 && fields.whole();
    fields.Number(4);  // Its time limit.
    fields.Count(header.version >= kCompact);
    const std::string topic(header.version < kTopicIds ? fields.String(header.version >= kCompact)
                                                       : "");
    return {unacknowledged ? Asks::kNothing : Asks::kRequest,
            versioned,
            {{"produce"}, fields.whole() ? topic : ""}};
  }

  // Some thirty partitions, unless a client's records are to be counted.
  size_t BytesWanted(std::string_view /*start*/) const override {
    return client() == kOut ? queues::KafkaQueues::kMostBytes : 1024;
  }

  void EndAnswer(Report& report) override { queues_.Tell(report); }

  std::optional<Answer> ReadAnswer(std::string_view start, uint32_t kind) override {
    Fields fields(start.substr(kLengthBytes));
    const uint32_t id = fields.Number(4);
    if (id % kIds != kind % kIds && kind != 0) return std::nullopt;
    queues_.ReadReply(id, fields);
    if (kind < kVersionUnit) return Answer{};
    const uint32_t version = kind % kOfTransaction / kVersionUnit - 1;
    const auto error =
        kind >= kOfTransaction ? ErrorOfTransaction(fields, version) : WorstError(fields, version);
    if (!error) return Answer{};
    return Answer{StatusOfError(*error), error == 0 ? 0 : MakeCode(CodeFamily::kKafka, *error)};
  }

  uint32_t length_ = 0;
  queues::KafkaQueues queues_;  // Of a client.
};

}  // namespace

std::unique_ptr<Framer> RecogniseKafka(const Transfer& transfer, Side client) {
  const bool kafka = transfer.side == client &&
                     (StartsWithRequest(transfer.head()) ||
                      (client == kIn && transfer.position != 0 && IsHeader(transfer.head())));
  return kafka ? std::make_unique<Kafka>(client) : nullptr;
}

}  // namespace stitch::framing
