#include "query/export/files.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/core/time.h"

namespace stitch {
namespace {

using Json = nlohmann::ordered_json;

// Each host is a process, renumbered so that pids cannot collide. Each hop is a track of its own,
// since hops overlap on one thread and slices on a track must nest.
class TraceWriter {
 public:
  // A parsed row takes ten times its text, so rows stay text until their turn.
  explicit TraceWriter(const Page& shown) : room_(shown.room) {
    std::string list;
    bool in_segments = false;
    std::vector<std::string> segments;
    const auto take = [&](int depth, Json::parse_event_t event, const Json& value) {
      if (depth == 1 && event == Json::parse_event_t::key) list = value;
      if (depth == 3 && event == Json::parse_event_t::key) in_segments = value == "segments";
      if (event != Json::parse_event_t::object_end) return true;
      if (depth == 4 && in_segments) {
        segments.push_back(value.dump());
        return false;
      }
      if (depth != 2) return true;
      if (list == "path") path_.push_back(value.dump());
      if (list == "hops") hops_.emplace_back(value).segments = std::exchange(segments, {});
      return false;
    };
    const std::string id = Json::parse(shown.lines, take)["id"];
    Name("process_name", {1, 0}, "request " + id);
    Name("thread_name", kPathTrack, "critical path");
  }

  std::string NextPart() {
    const size_t rows = path_.size() + hops_.size();
    for (; next_ <= rows && out_.size() < kPartBytes; ++next_) {
      if (next_ < path_.size()) {
        const Json step = Json::parse(path_[next_]);
        Slice(kPathTrack, step, Title(step, true));
      } else if (next_ < rows) {
        WriteHop(next_ - path_.size());
      } else {
        out_ += "]}\n";
      }
    }
    return std::exchange(out_, {});
  }

 private:
  struct Track {
    size_t pid;
    size_t tid;
  };
  struct Hop {
    explicit Hop(const Json& hop)
        : text(hop.dump()),
          host(hop["host"]),
          offset(hop["offset_ns"]),
          duration(hop["end_mono_ns"].get<Nanos>() - hop["start_mono_ns"].get<Nanos>()) {
      for (const Json& call : hop["calls"]) call_offsets.push_back(call["offset_ns"]);
    }

    std::string text;
    std::string host;
    Nanos offset;
    Nanos duration;
    std::vector<Nanos> call_offsets;
    std::vector<std::string> segments;
  };
  static constexpr Track kPathTrack{1, 1};
  static constexpr size_t kPartBytes = 1 << 20;

  // Microseconds from the request's start; since the epoch, a double would be too coarse.
  static double Micros(Nanos ns) { return static_cast<double>(ns) / kMicrosecond; }

  static std::string Title(const Json& row, bool with_host) {
    std::string title = row["kind"];
    if (!row["lock"].is_null())
      title += " " + row.value("lock_name", row["lock"].get<std::string>());
    if (with_host && !row["host"].is_null()) title += " on " + row["host"].get<std::string>();
    return title;
  }

  void Event(const char* phase, Track track, const std::string& name, const Json& fields) {
    Json event{{"ph", phase}, {"pid", track.pid}, {"tid", track.tid}, {"name", name}};
    event.update(fields);
    out_.append(std::exchange(separator_, ",")).append(event.dump());
  }
  void Name(const char* what, Track track, const std::string& name) {
    Event("M", track, what, {{"args", {{"name", name}}}});
  }
  // Readers round the start and the length apart, so a slice ends two nanoseconds early to be sure
  // that it overlaps neither the next one nor the end of its hop.
  void Slice(Track track, const Json& row, const std::string& name) {
    if (row["ns"] < 4) return;
    Event("X", track, name,
          {{"ts", Micros(row["offset_ns"])},
           {"dur", Micros(row["ns"].get<Nanos>() - 2)},
           {"args", row}});
  }

  Track TrackOf(size_t index) {
    const std::string& host = hops_[index].host;
    const auto [at, added] = pids_.try_emplace(host, pids_.size() + 2);
    if (added) Name("process_name", {at->second, 0}, host);
    // Thread ids must differ from every process id too.
    return {at->second, hops_.size() + 2 + index};
  }

  void WriteHop(size_t index) {
    const Nanos offset = hops_[index].offset;
    Json hop = Json::parse(hops_[index].text);
    const Track track = TrackOf(index);
    hop.erase("segments");
    Name("thread_name", track, fmt::format("hop {}", index));
    Event("X", track, hop["tier"],
          {{"ts", Micros(offset)}, {"dur", Micros(hops_[index].duration)}, {"args", hop}});
    for (const std::string& text : hops_[index].segments) {
      const Json segment = Json::parse(text);
      Slice(track, segment, segment["call"].is_null() ? Title(segment, false) : "call");
    }
    if (hop["parent"].is_null()) return;
    const Hop& parent = hops_.at(hop["parent"]);
    const Nanos sent = parent.call_offsets.at(hop["call"]);
    // An arrow must start in a slice, and a call may follow its caller's reply.
    const Nanos last = parent.offset + std::max<Nanos>(parent.duration - 1, 0);
    Event("s", TrackOf(hop["parent"]), "call",
          {{"cat", "call"}, {"id", index}, {"ts", Micros(std::min(sent, last))}});
    Event("f", track, "call",
          {{"cat", "call"}, {"id", index}, {"bp", "e"}, {"ts", Micros(std::max(offset, sent))}});
  }

  const AnswerRoom::Reservation room_;
  std::vector<std::string> path_;
  std::vector<Hop> hops_;
  size_t next_ = 0;  // Among the path's rows and then the hops.
  std::string out_ = R"({"displayTimeUnit":"ns","traceEvents":[)";
  const char* separator_ = "";
  std::map<std::string, size_t> pids_;
};

void AddFrame(std::string& stack, const char* prefix, const Json& name) {
  if (name.is_null()) return;
  std::string text = name;
  std::ranges::replace(text, ';', ':');
  stack += (stack.empty() ? "" : ";") + (prefix + text);
}

// Functions, and the part of a place's time that was seen in them.
using Frames = std::vector<std::pair<std::string, double>>;

std::string PlaceOf(const Json& tier, const Json& row) {
  return Json{tier, row["host"], row["kind"]}.dump();
}

// Where a holder's stacks were sampled they replace the waiters', which only say that they waited.
std::map<std::string, Frames> SampledFrames(Answerer& answerer, Question question) {
  question.name = "samples";
  std::map<std::string, Frames> of_waiters;
  std::map<std::string, Frames> of_holders;
  const auto add = [&](std::string_view line) {
    const Json sample = Json::parse(line);
    std::string stack = sample["of_holder"] ? "[holder]" : "";
    for (auto name = sample["stack"].rbegin(); name != sample["stack"].rend(); ++name)
      AddFrame(stack, "", *name);
    (sample["of_holder"] ? of_holders : of_waiters)[PlaceOf(sample["tier"], sample)].emplace_back(
        stack, sample["part"]);
  };
  ForEachLine(answerer, question, add, [](std::string_view) {});  // The blame has the same note.
  of_holders.merge(of_waiters);
  return of_holders;
}

}  // namespace

Parts PerfettoTrace(Answerer& answerer, Question question) {
  question.name = "show";
  return std::bind_front(&TraceWriter::NextPart,
                         std::make_shared<TraceWriter>(answerer.Ask(question)));
}

Page FoldedStacks(Answerer& answerer, Question question) {
  question.parameters.try_emplace("from_graphs", "true");
  std::map<std::string, Frames> sampled = SampledFrames(answerer, question);
  std::map<std::string, Nanos> stacks;
  const auto add = [&](std::string stack, Nanos ns) {
    // A number after a space would be read as a second count, which marks a differential graph.
    const size_t last = stack.find_last_not_of("0123456789.");
    if (last + 1 < stack.size() && stack[last] == ' ') stack[last] = '_';
    if (ns > 0) stacks[stack] += ns;
  };
  question.name = "blame";
  const auto add_row = [&](std::string_view line) {
    const Json row = Json::parse(line);
    std::string stack;
    for (const Json& tier : row["route"]) AddFrame(stack, "", tier);
    AddFrame(stack, "[", row["kind"].get<std::string>() + "]");
    AddFrame(stack, "", row["host"]);
    // Samples are kept by host and not by thread or lock, so their frames stand beside those.
    Nanos rest = row["ns"];
    for (const auto& [frames, part] :
         sampled[PlaceOf(row["route"].empty() ? Json() : row["route"].back(), row)]) {
      const Nanos ns = std::min(rest, static_cast<Nanos>(part * row["ns"].get<double>()));
      add(fmt::format("{};{}", stack, frames), ns);
      rest -= ns;
    }
    AddFrame(stack, "", row.value("peer", Json()));
    AddFrame(stack, "lock ", row.value("lock_name", row["lock"]));
    AddFrame(stack, "holder ", row["holder"].is_null() ? Json() : row["holder"]["thread"]);
    AddFrame(stack, "", row["thread"]);
    add(stack, rest);
  };
  Page page;
  ForEachLine(answerer, question, add_row, [&](std::string_view note) { page.note = note; });
  for (const auto& [stack, ns] : stacks) page.lines += fmt::format("{} {}\n", stack, ns);
  return page;
}

}  // namespace stitch
