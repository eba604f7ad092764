#include "trace/collector/framing/header_decoder.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <nghttp2/nghttp2.h>

#include <new>
#include <utility>

namespace stitch::framing {
namespace {

constexpr size_t kLargestTable = 1 << 16;  // As browsers ask for.
constexpr size_t kTraceparentBytes = 55;

// Fills the usual table of 4,096 bytes with fields that have no name and no value. They are the
// smallest there are, so one stands for each that the sender can still refer to.
const std::string& UnknownFields() {
  static const std::string block = [] {
    std::string bytes;
    for (int count = 0; count < 4096 / 32; ++count) bytes.append("\x40\0\0", 3);
    return bytes;
  }();
  return block;
}

std::string_view Text(const uint8_t* bytes, size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

std::optional<int> SmallNumber(std::string_view text, size_t digits) {
  int number = 0;
  if (text.size() > digits || !absl::SimpleAtoi({text.data(), text.size()}, &number)) return {};
  return number;
}

// Up to eight digits, and a letter for their unit.
std::optional<Nanos> DeadlineOf(std::string_view value) {
  constexpr std::string_view kLetters = "numSMH";
  constexpr std::array<Nanos, 6> kUnits = {1,       1000,         kMillisecond,
                                           kSecond, 60 * kSecond, 3600 * kSecond};
  const size_t unit = value.empty() ? kLetters.npos : kLetters.find(value.back());
  if (unit == kLetters.npos) return std::nullopt;
  const std::optional<int> count = SmallNumber(value.substr(0, value.size() - 1), 8);
  if (!count || *count > INT64_MAX / 16 / kUnits[unit]) return std::nullopt;
  return *count * kUnits[unit];
}

}  // namespace

// Trailers always have a status, so a lone field is that. Among others it takes two signs.
std::optional<int> HeaderFields::GrpcStatus(bool after_data) const {
  // gRPC sends its status only with HTTP's 200 and its own content type.
  if (grpc_status || !candidate || (status != 0 && status != 200) || request.is_grpc == false)
    return grpc_status;
  const int signs = (candidate->place == 0) + candidate->explained + !after_data;
  return unnamed == 1 || signs >= 2 ? std::optional(candidate->number) : std::nullopt;
}

HeaderDecoder::HeaderDecoder() : inflater_(nullptr, nghttp2_hd_inflate_del) {}

void HeaderDecoder::StartAtFirstBlock() {
  nghttp2_hd_inflater* inflater = nullptr;
  if (nghttp2_hd_inflate_new(&inflater) != 0) throw std::bad_alloc();
  inflater_.reset(inflater);
  nghttp2_hd_inflate_change_table_size(inflater, kLargestTable);
}

void HeaderDecoder::BeginBlock() {
  if (!inflater_) {
    StartAtFirstBlock();
    Inflate(UnknownFields(), true);
  }
  fields_.request.method.clear();
  fields_.request.target.clear();
  fields_.request.traceparent.clear();
  fields_.request.is_grpc.reset();
  fields_.request.marks = {};
  fields_.request.client.Clear();
  fields_.status = 0;
  fields_.grpc_status.reset();
  fields_.length.reset();
  fields_.deadline.reset();
  fields_.events = false;
  fields_.partly_unknown = false;
  fields_.unnamed = 0;
  fields_.candidate.reset();
}

const HeaderFields& HeaderDecoder::EndBlock() {
  Inflate({}, true);
  if (!inflater_) fields_.partly_unknown = true;
  if (!fields_.partly_unknown && !fields_.request.is_grpc) fields_.request.is_grpc = false;
  return fields_;
}

void HeaderDecoder::Inflate(std::string_view fragment, bool last) {
  while (inflater_) {
    nghttp2_nv field{};
    int flags = 0;
    const ssize_t used = nghttp2_hd_inflate_hd2(inflater_.get(), &field, &flags,
                                                reinterpret_cast<const uint8_t*>(fragment.data()),
                                                fragment.size(), last);
    if (used < 0) return Forget();
    fragment.remove_prefix(used);
    if ((flags & NGHTTP2_HD_INFLATE_EMIT) != 0) {
      Note(Text(field.name, field.namelen), Text(field.value, field.valuelen));
    } else if ((flags & NGHTTP2_HD_INFLATE_FINAL) != 0) {
      nghttp2_hd_inflate_end_headers(inflater_.get());
      return;
    } else if (fragment.empty()) {
      return;
    }
  }
}

// A new value often comes under a name that was sent long ago. It is then known by its form.
void HeaderDecoder::Note(std::string_view name, std::string_view value) {
  if (name.empty()) NoteUnnamed(value);
  if (name == ":method") fields_.request.method = value.substr(0, LineReader::kLongest);
  if (name == ":path") fields_.request.target = value.substr(0, LineReader::kLongest);
  if (name == "content-type") {
    fields_.request.is_grpc = value.starts_with("application/grpc");
    fields_.events = value.starts_with("text/event-stream");
  }
  if (name == "content-length") fields_.length = SmallNumber(value, 9);
  if (name == ":status") fields_.status = SmallNumber(value, 3).value_or(0);
  if (name == "grpc-status") fields_.grpc_status = SmallNumber(value, 2);
  if (name == "grpc-timeout" || name.empty()) {
    if (const std::optional<Nanos> deadline = DeadlineOf(value)) fields_.deadline = deadline;
  }
  if (name == "grpc-message" && !value.empty() && fields_.candidate)
    fields_.candidate->explained = true;
  if (value.size() == kTraceparentBytes &&
      (name == "traceparent" || (name.empty() && value.starts_with("00-")))) {
    fields_.request.traceparent = value;
    name = "traceparent";
  }
  fields_.request.marks.NoteHeader(name, value);
  fields_.request.client.Note(name, value);
}

void HeaderDecoder::NoteUnnamed(std::string_view value) {
  const bool first = !std::exchange(fields_.partly_unknown, true);
  if (first && fields_.status != 0 && !fields_.request.is_grpc) return;  // The content type.
  const int place = fields_.unnamed++;
  std::optional<Unnamed>& candidate = fields_.candidate;
  if (const std::optional<int> number = SmallNumber(value, 2)) {
    if (!candidate || (candidate->place != 0 && !candidate->explained))
      candidate = {*number, place};
  } else if (candidate && candidate->place == place - 1) {
    candidate->explained |= std::ranges::any_of(value, absl::ascii_isalpha);
  }
}

size_t HeaderDecoder::Footprint() const {
  constexpr size_t kFixed = 2048, kForEachField = 160;
  if (!inflater_) return 0;
  return kFixed + nghttp2_hd_inflate_get_dynamic_table_size(inflater_.get()) +
         nghttp2_hd_inflate_get_num_table_entries(inflater_.get()) * kForEachField;
}

}  // namespace stitch::framing
