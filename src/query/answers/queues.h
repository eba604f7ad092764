// The question `queues`, and what the other questions say of queues.
#pragma once

#include "query/answers/incident_record.h"
#include "query/answers/question.h"
#include "query/answers/service_sums.h"

namespace stitch {

Page AnswerQueues(Results& results, const Question& question, Nanos now);

// These two add the backlogs to the answer of a question that is about all requests, or about a
// queue or its workers' tier.
void AddBacklogsToWhy(Results& results, const Question& question, Nanos now, Page& page);
void AddBacklogsToIncidents(Results& results, const Question& question, Nanos now, bool with_why,
                            IncidentSearch& search);
// As FindIncident, for the id of a backlog.
IncidentRecord FindBacklog(Results& results, const Question& question, Nanos now);
// The whole answer of `why`, whose `incident` may be a backlog.
Page AnswerWhyWithBacklogs(Results& results, const Question& question, Nanos now);

// As a callee, it has the puts, and their latencies are their waits. As a caller it has the jobs.
inline std::string QueueAsService(std::string_view queue) { return "queue " + std::string(queue); }
void AddPutsAsCalls(Results& results, const Extent& extent, WindowRange range, ServiceTable& table);

}  // namespace stitch
