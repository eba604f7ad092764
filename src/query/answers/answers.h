// One function for each question of docs/api.md.
#pragma once

#include "query/answers/question.h"
#include "query/answers/results.h"

namespace stitch {

class Bookmarks;
class RejoinedWindows;
namespace pb {
class ClusterStatus;
}

Page AnswerWhy(Results& results, const Question& question, Nanos now);
// Once the last collector has ended, what `why` would say if one had lived on. Else no line.
Page AnswerSilence(Results& results, const Question& question, Nanos now);
Page AnswerIncidents(Results& results, const Question& question, Nanos now);
Page AnswerProfile(Results& results, const Question& question, Nanos now);
Page AnswerServices(Results& results, const Question& question, Nanos now);
inline constexpr Nanos kPageTime = 2 * kSecond;
// A page of a list ends when it is full, or soon after `page_time`.
Page AnswerRequests(Results& results, Bookmarks& bookmarks, const Question& question, Nanos now,
                    Nanos page_time = kPageTime);
// It follows calls into supplements.
Page AnswerShow(Results& results, RejoinedWindows& rejoined, AnswerRoom& room,
                const Question& question, Nanos now);
Page AnswerBlame(Results& results, const Question& question, Nanos now);
Page AnswerSamples(Results& results, const Question& question, Nanos now);
Page AnswerWindows(Results& results, const Question& question, Nanos now);
Page AnswerExtent(Results& results, const Question& question, Nanos now);
Page AnswerHeatmap(Results& results, const Question& question, Nanos now);
// Recordings have no `status`.
Page AnswerAudit(Results& results, const Question& question, Nanos now,
                 const std::function<pb::ClusterStatus()>& status = {});
Page AnswerStatus(const pb::ClusterStatus& status, const Question& question);

}  // namespace stitch
