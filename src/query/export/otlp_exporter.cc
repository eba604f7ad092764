#include "query/export/otlp_exporter.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/core/log.h"
#include "query/answers/results.h"
#include "query/answers/typed_range.h"
#include "query/answers/words.h"
#include "query/export/delivery.h"
#include "query/export/previews.h"
#include "query/export/resume_point.h"

namespace stitch {
namespace {

// A range that ends now is stored within a second or two, unless a host is late.
constexpr Nanos kSealPatience = 10 * kSecond;

// Why a range is read.
struct Errand {
  bool awaited = false;  // What has expired or is lost of it is missed.
  bool stored = true;
  bool last = true;  // It will not be read again.
};

class Exporter {
 public:
  Exporter(Answerer& answerer, const Receiver& receiver, const ExportOptions& options,
           const Pause& pause)
      : answerer_(answerer), delivery_(receiver, options, pause, counts_) {
    if (options.provisional) previews_.emplace();
  }

  void Send(Question question, WindowRange range, Errand errand) {
    if (range.begin >= range.end) return;
    question.parameters["range"] = RangeText(range);
    if (errand.stored) question.parameters["stored"] = "true";
    if (previews_) previews_->Conclude(false);
    const absl::Cleanup if_it_fails = [&] { delivery_.Abandon(); };
    const auto add = [&](std::string_view line) {
      if (!previews_ || previews_->Admit(line, errand.stored, errand.last)) delivery_.Add(line);
    };
    try {
      ForEachLine(answerer_, question, add, [&](std::string_view note) {
        if (errand.last) Note(note, errand.awaited);
      });
    } catch (const Incomplete& error) {
      if (errand.last) Miss(error.what());
    }
    delivery_.Finish();
    if (!previews_) return;
    previews_->Conclude(true);
    if (errand.stored) previews_->Forget(range.end);
  }

  void Note(std::string_view note, bool awaited) {
    const bool missed =
        awaited && (note.find("expired") != note.npos || note.find(kLostInARestore) != note.npos);
    missed ? Miss(note) : LogLine(note);
  }

  void Miss(std::string_view what) {
    LogLine(what);
    counts_.whole = false;
  }

  const ExportCounts& counts() const { return counts_; }
  bool provisional() const { return previews_.has_value(); }
  uint64_t held_back() const { return previews_ ? previews_->held_back() : 0; }

 private:
  Answerer& answerer_;
  ExportCounts counts_;
  Delivery delivery_;
  std::optional<Previews> previews_;
};

// What the cluster has of the question's range.
struct Stretch {
  WindowRange Stored() const { return {windows.begin, std::min(windows.end, stored_before)}; }

  WindowRange windows;
  Window stored_before = 0;
  Window sampled_from = 0;  // Previews list only some of their requests from here on.
  bool growing = false;     // More results will come.
  std::string note;
};

Stretch StretchOf(Answerer& answerer, const Question& question) {
  Question extent{"extent"};
  if (question.parameters.contains("range"))
    extent.parameters["range"] = question.parameters.at("range");
  const auto answer = nlohmann::json::parse(answerer.Ask(extent).lines);
  return {{WindowOf(answer["from_ns"]), WindowOf(answer["to_ns"])},
          WindowOf(answer["stored_before_ns"]),
          WindowOf(answer.value("sampled_from_ns", answer["newest_ns"])),
          answer["live"] == true || answer.value("draining", false),
          answer["note"].is_null() ? "" : answer["note"]};
}

// Where only stored requests are exported, a seal that stands still would look like no traffic.
void SayWhyNothingIsStored(Answerer& answerer) {
  const auto status = nlohmann::json::parse(answerer.Ask({"status"}).lines);
  if (status["meta_store_writable"] == false) {
    LogLine("nothing is stored, and so nothing is exported: etcd is unreachable or full");
  } else if (const auto& late = status["waiting_for"]; !late.empty()) {
    Log("the export waits for {} late hosts, such as {}; --provisional would not", late.size(),
        late[0].dump());
  } else if (status["overloaded"] == true) {
    LogLine("the export waits for stitchers that do not keep up");
  }
}

// A stitcher that is only down may come back with what the others lack.
bool AreLostForGood(Answerer& answerer) {
  const auto status = nlohmann::json::parse(answerer.Ask({"status"}).lines);
  return status["results_lost"] == true &&
         std::ranges::all_of(status["nodes"],
                             [](const auto& node) { return node["live"] == true; });
}

// Sends what there is of `range` from its beginning, and moves that past what is sent or lost.
void SendAroundLosses(Answerer& answerer, const Question& question, Exporter& exporter,
                      Window& begin, Window end, bool awaited) {
  for (Window until = end; begin < end;) {
    try {
      exporter.Send(question, {begin, until}, {awaited});
      begin = std::exchange(until, end);
    } catch (const ResultsUnknown& unknown) {
      const WindowRange lost{std::max(unknown.windows.begin, begin),
                             std::min(unknown.windows.end, until)};
      if (lost.begin >= lost.end || !AreLostForGood(answerer)) throw;
      if (lost.begin > begin) {
        until = lost.begin;
        continue;
      }
      exporter.Miss(fmt::format("the results of {} are lost, and were not sent", RangeText(lost)));
      begin = lost.end;
      until = end;
    }
  }
}

void ExportOnce(Answerer& answerer, const Question& question, Exporter& exporter, Nanos patience,
                const Pause& pause) {
  Stretch stretch = StretchOf(answerer, question);
  const auto end_of_ready = [&](const Stretch& known) {
    return exporter.provisional() ? std::max(known.stored_before, known.sampled_from)
                                  : known.stored_before;
  };
  Window ready = end_of_ready(stretch);
  const bool bounded = question.parameters.contains("range");
  if (!stretch.note.empty()) exporter.Note(stretch.note, bounded);
  if (bounded && stretch.growing) {
    // Its end may have no results yet.
    const Nanos now = nlohmann::json::parse(answerer.Ask({"status"}).lines)["now_ns"];
    const WindowRange asked =
        ParseRange("range", question.parameters.at("range"), now, StretchOf(answerer, {}).windows);
    stretch.windows.end = std::max(stretch.windows.end, asked.end);
  }
  const auto waits = [&] { return std::max(ready, stretch.windows.begin) < stretch.windows.end; };
  for (Nanos waited = 0; bounded && waits() && waited < patience; waited += kWindowLength) {
    if (pause(kWindowLength)) throw Stopped();
    const Stretch all = StretchOf(answerer, {});
    ready = std::max(ready, end_of_ready(all));
    if (!all.growing) stretch.windows.end = std::min(stretch.windows.end, all.windows.end);
  }
  exporter.Send(question, {stretch.windows.begin, std::min(stretch.windows.end, ready)},
                {.awaited = bounded, .stored = !exporter.provisional()});
  const auto leave = [&](const std::string& rest) {
    bounded ? exporter.Miss(rest) : LogLine(rest);
  };
  if (const uint64_t held = exporter.held_back(); held > 0)
    leave(fmt::format("{} requests are not whole yet, and were not sent", held));
  if (!waits()) return;
  leave(fmt::format("requests from {} on are not final yet, and were not sent",
                    TimeText(StartOf(std::max(ready, stretch.windows.begin)))));
}

// Reads each provisional window when it is new, and again whenever a late host has changed it.
class Lookout {
 public:
  void Look(Answerer& answerer, const Question& question, Exporter& exporter, WindowRange range) {
    digests_.erase(digests_.begin(), digests_.lower_bound(range.begin));
    if (looks_++ % kLookBackOneIn != 0)
      range.begin = std::max(range.begin, std::min(read_before_, range.end - kRecentWindows));
    if (range.begin >= range.end) return;
    std::map<Window, std::string> changed;
    ForEachLine(
        answerer, {"windows", {{"range", RangeText(range)}}},
        [&](std::string_view line) {
          const auto info = nlohmann::json::parse(line);
          const Window window = WindowOf(info["start_ns"]);
          if (info["digest"] != digests_[window]) changed[window] = info["digest"];
        },
        [](std::string_view) {});
    for (auto& [window, digest] : changed) {
      exporter.Send(question, {window, window + 1}, {.stored = false, .last = false});
      digests_[window] = std::move(digest);
    }
    read_before_ = range.end;
  }

 private:
  // A dead host leaves some thousand windows provisional, and the old ones seldom change.
  static constexpr Window kRecentWindows = 20;
  static constexpr int kLookBackOneIn = 10;

  std::map<Window, std::string> digests_;
  Window read_before_ = 0;
  uint64_t looks_ = 0;
};

ResumePoint PlaceOf(Answerer& answerer, Question question, const Receiver& receiver,
                    const ExportOptions& options) {
  question.parameters.erase("range");
  const auto status = nlohmann::json::parse(answerer.Ask({"status"}).lines);
  const auto errand = [&](const std::string& cluster) {
    return fmt::format("{} {} {} {} {}", cluster, receiver.url, options.unsampled,
                       options.provisional, question.parameters);
  };
  // A cluster that is started anew has a new id at the same addresses.
  const bool named = !options.id.empty();
  const std::string id = named ? options.id : fmt::format("{}", receiver.headers);
  const auto name = [&](const std::string& cluster) { return named ? cluster : errand(cluster); };
  return {answerer,
          named ? id : errand(""),
          id,
          options.places,
          {name(status.value("cluster_id", "")), name(options.cluster)}};
}

// Fails each question that another cluster answers than the first. A stranger may have its address.
class OneCluster : public Answerer {
 public:
  explicit OneCluster(Answerer& any) : any_(any) {}

  Page Ask(const Question& question) override {
    Page page = any_.Ask(question);
    if (id_ == 0) id_ = page.cluster;
    if (page.cluster != 0 && page.cluster != id_) {
      throw Error("another cluster answers, with the id {:016x}. To export that one, start again",
                  page.cluster);
    }
    return page;
  }

 private:
  Answerer& any_;
  uint64_t id_ = 0;
};

std::optional<ResumePoint::Place> AwaitPlace(const ResumePoint& place, const Pause& pause) {
  for (bool said = false;; said = true) {
    try {
      return place.Read();
    } catch (const NotFound& error) {
      if (!said) Log("waiting: {}", error.what());
    }
    if (pause(kSecond)) throw Stopped();
  }
}

void Follow(Answerer& answerer, const Question& question, Exporter& exporter,
            const Receiver& receiver, const ExportOptions& options, const Pause& pause) {
  constexpr Window kStep = 1024;  // A restart repeats no more than this.
  constexpr int kStillSeconds = 5;
  constexpr int kRepeatSeconds = 30;
  ResumePoint place = PlaceOf(answerer, question, receiver, options);
  const Stretch first = StretchOf(answerer, question);
  if (!first.note.empty()) LogLine(first.note);
  Window next = question.parameters.contains("range") ? first.windows.begin : first.Stored().end;
  const std::optional<ResumePoint::Place> stopped = AwaitPlace(place, pause);
  if (stopped && (stopped->next < next || stopped->own))
    Log("going on from {}", TimeText(StartOf(next = stopped->next)));
  place.Write(next);
  const Window owed_from = stopped ? stopped->next : first.Stored().end;
  int still_seconds = 0;
  Lookout lookout;
  bool sampled = false;
  do {
    Window oldest = 0;
    try {
      const Stretch all = StretchOf(answerer, {});
      const WindowRange stored = all.Stored();
      oldest = stored.begin;
      still_seconds = stored.end > next ? 0 : still_seconds + 1;
      // Left to the cluster, which says so if a part has expired while the receiver was away.
      while (next < stored.end) {
        const Window end = std::min(std::max(next, oldest) + kStep, stored.end);
        SendAroundLosses(answerer, question, exporter, next, end, next >= owed_from);
        place.Write(next);
      }
      if (exporter.provisional()) {
        lookout.Look(answerer, question, exporter, {std::max(next, oldest), all.windows.end});
        if (!std::exchange(sampled, all.sampled_from < all.windows.end) && sampled)
          LogLine("previews have only a sample of requests: the rest follow when they are stored");
      } else if (still_seconds % kRepeatSeconds == kStillSeconds) {
        SayWhyNothingIsStored(answerer);
      }
    } catch (const NotFound& error) {
      exporter.Miss(error.what());
      next = std::max(next, oldest);
    } catch (const Error& error) {
      LogLine(error.what());
    }
  } while (!pause(kSecond));
}

}  // namespace

ExportCounts ExportOtlp(Answerer& answerer, Question question, const Receiver& receiver,
                        const ExportOptions& options, const Pause& pause) {
  const bool follow = options.follow;
  question.name = "requests";
  question.parameters["links"] = "true";
  // Or each second would bring a note of the others.
  if (follow) question.parameters.emplace("origin", "outside");
  OneCluster cluster(answerer);
  Exporter exporter(cluster, receiver, options, pause);
  try {
    follow
        ? Follow(cluster, question, exporter, receiver, options, pause)
        : ExportOnce(cluster, question, exporter, std::min(options.patience, kSealPatience), pause);
  } catch (const Stopped&) {
    follow ? LogLine("stopped with spans unsent; the same command goes on with them")
           : exporter.Miss("stopped with spans unsent");
  }
  return exporter.counts();
}

}  // namespace stitch
