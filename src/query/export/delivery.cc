#include "query/export/delivery.h"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>

#include "base/core/log.h"
#include "query/answers/words.h"
#include "query/export/spans.h"

namespace stitch {
namespace {

// As in OpenTelemetry's own libraries. A request that is too large is refused for good.
constexpr size_t kBatchSpans = 512;
// Making spans takes several times longer than listing them, so threads share that.
constexpr size_t kLotBytes = 1 << 20;
constexpr size_t kLotsAtOnce = 8;
// A server that takes a connection for each request may have a short queue for those.
constexpr size_t kNewConnectionsAtOnce = 4;
constexpr size_t kLongestReason = 500;
constexpr Nanos kFirstBackoff = 250 * kMillisecond;
constexpr Nanos kLongestBackoff = 30 * kSecond;

struct Refusal {
  uint64_t spans = 0;
  std::string why;
};

// Nothing unless the body is OTLP's reply: empty, in protobuf or, from some receivers, in JSON.
std::optional<Refusal> ReadSuccess(const PostReply& reply) {
  if (reply.type.find("html") != std::string::npos) return std::nullopt;
  if (reply.body.starts_with('{')) {
    otlp::ExportResponse response;
    if (!google::protobuf::util::JsonStringToMessage(reply.body, &response).ok())
      return std::nullopt;
    return ReadSuccess({.body = response.SerializeAsString()});
  }
  otlp::ExportResponse response;
  if (!response.ParseFromString(reply.body)) return std::nullopt;
  // Short text can parse as unknown fields.
  if (!reply.body.empty() && !response.has_partial_success() &&
      reply.type.find("protobuf") == std::string::npos) {
    return std::nullopt;
  }
  return Refusal{static_cast<uint64_t>(response.partial_success().rejected_spans()),
                 response.partial_success().error_message()};
}

// As the OTLP specification lists them.
bool IsPassingFailure(unsigned status) {
  return status == 0 || status == 429 || status == 502 || status == 503 || status == 504;
}

// Whether the reply is about the exporter's credentials or endpoint, and so would be the same for
// any other spans.
bool TurnsExporterAway(const PostReply& reply) {
  // Only a page: some gateways take the spans and answer with a word of their own.
  if (reply.status / 100 == 2)
    return reply.type.find("html") != std::string::npos &&
           reply.body.find('<') != std::string::npos;
  constexpr std::array kStatuses = {401U, 403U, 404U, 405U, 407U, 415U};
  return reply.status / 100 == 3 || std::ranges::count(kStatuses, reply.status) > 0;
}

// An exporter that follows would otherwise skip all spans until somebody corrects its settings.
bool MayRetry(const PostReply& reply, const ExportOptions& options) {
  return IsPassingFailure(reply.status) || (options.follow && TurnsExporterAway(reply));
}

// How many of `spans` the receiver did not take. A sign-in page answers 200 too, and takes none.
Refusal RefusalOf(const PostReply& reply, uint64_t spans) {
  if (reply.status / 100 == 2) {
    if (const auto refusal = ReadSuccess(reply))
      return {std::min(refusal->spans, spans), refusal->why};
    return {spans,
            fmt::format("and a reply of type '{}' that is not OTLP's: is the endpoint right?",
                        reply.type)};
  }
  if (reply.status / 100 == 3)
    return {spans, "and a redirect that is not followed, to " + reply.location};
  otlp::Failure failure;
  return {spans, failure.ParseFromString(reply.body) ? failure.message() : ""};
}

}  // namespace

Delivery::Delivery(const Receiver& receiver, const ExportOptions& options, const Pause& pause,
                   ExportCounts& counts)
    : receiver_(receiver), options_(options), pause_(pause), counts_(counts) {}

void Delivery::Add(std::string_view line) {
  lot_bytes_ += lot_.emplace_back(line).size();
  if (lot_bytes_ < kLotBytes) return;
  EncodeLot();
  if (encoding_.size() == kLotsAtOnce) SendOldestLot();
}

void Delivery::Finish() {
  if (!lot_.empty()) EncodeLot();
  while (!encoding_.empty()) SendOldestLot();
  while (!flights_.empty()) SettleOldestFlight();
}

void Delivery::Abandon() {
  lot_.clear();
  lot_bytes_ = 0;
  encoding_.clear();
  for (Flight& flight : flights_) {
    if (!flight.reply.valid()) continue;
    if (const PostReply reply = flight.reply.get(); !MayRetry(reply, options_))
      Count(reply, flight.body.spans);
  }
  flights_.clear();
}

void Delivery::EncodeLot() {
  lot_bytes_ = 0;
  encoding_.push_back(std::async(std::launch::async, [this, lines = std::exchange(lot_, {})] {
    std::vector<Body> bodies;
    for (auto line = lines.begin(); line != lines.end();) {
      SpanBatch batch(options_.unsampled);
      while (line != lines.end() && batch.spans() < kBatchSpans) batch.Add(*line++);
      bodies.push_back({batch.Encode(), batch.spans(), batch.left_out()});
    }
    return bodies;
  }));
}

void Delivery::SendOldestLot() {
  std::vector<Body> bodies = encoding_.front().get();
  encoding_.pop_front();
  for (Body& body : bodies) {
    counts_.unsampled += body.unsampled;
    if (body.spans == 0) continue;
    while (flights_.size() >= options_.connections ||
           (!keeps_connections_ && flights_.size() >= kNewConnectionsAtOnce))
      SettleOldestFlight();
    if (pause_(0)) throw Stopped();
    if (idle_.empty()) idle_.push_back(std::make_unique<Poster>(receiver_));
    Flight& flight = flights_.emplace_back(Flight{std::move(body), std::move(idle_.back())});
    idle_.pop_back();
    flight.reply = std::async(std::launch::async, [&flight] {
      PostReply reply = flight.poster->Post(flight.body.bytes);
      flight.answered = SteadyClock();
      return reply;
    });
  }
}

void Delivery::SettleOldestFlight() {
  Flight& flight = flights_.front();
  const PostReply reply = Retry(flight, flight.reply.get());
  keeps_connections_ = reply.kept;
  Count(reply, flight.body.spans);
  idle_.push_back(std::move(flight.poster));
  flights_.pop_front();
}

// Nothing else is sent meanwhile, so a receiver in trouble gets one batch at a time. Those that
// failed beside this one have then waited long enough.
PostReply Delivery::Retry(Flight& flight, PostReply reply) {
  const Nanos start = SteadyClock();
  for (Nanos backoff = kFirstBackoff; MayRetry(reply, options_);
       backoff = std::min(2 * backoff, kLongestBackoff)) {
    std::string why = reply.status == 0 ? reply.body : fmt::format("status {}", reply.status);
    if (TurnsExporterAway(reply))
      why += " " + Printable(RefusalOf(reply, 0).why.substr(0, kLongestReason));
    if (reply.status == 0) HangUp();
    const Nanos now = SteadyClock(), waited = now - flight.answered;
    // The last try comes when patience ends, unless the receiver has asked for longer.
    const Nanos left = (options_.follow ? INT64_MAX : options_.patience) - (now - start);
    if (left <= 0 || reply.retry_after > left)
      throw Error("{} takes no spans: {}", receiver_.url, why);
    const Nanos wait = std::min(
        left,
        std::max(std::uniform_int_distribution(backoff / 2, backoff)(random_), reply.retry_after) -
            waited);
    if (wait > 0) Log("{}: {}; trying again in {}", receiver_.url, why, DurationText(wait));
    if (pause_(std::max<Nanos>(wait, 0))) throw Stopped();
    reply = flight.poster->Post(flight.body.bytes);
    flight.answered = SteadyClock();
  }
  return reply;
}

// Our own idle connections may be all that the receiver has room for.
void Delivery::HangUp() {
  idle_.clear();
  for (Flight& flight : flights_) {
    if (flight.reply.valid()) flight.reply.wait();
    flight.poster = std::make_unique<Poster>(receiver_);
  }
}

void Delivery::Count(const PostReply& reply, uint64_t spans) {
  const auto [rejected, why] = RefusalOf(reply, spans);
  if (rejected > 0 || !why.empty()) {
    Log("{} rejected {} spans with status {} {}", receiver_.url, rejected, reply.status,
        Printable(why.substr(0, kLongestReason)));
  }
  counts_.sent += spans - rejected;
  counts_.rejected += rejected;
}

}  // namespace stitch
