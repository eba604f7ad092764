// The one search behind the list of incidents, the `why` of a listed incident, and the stored ones.
#pragma once

#include "query/answers/incident_record.h"
#include "query/answers/parameters.h"
#include "query/answers/results.h"

namespace stitch {

Parameters WhyParameters(const Question& question, Nanos now);

// The incident that the parameter `incident` names, with its `why`. Throws NotFound if the results
// do not show it.
IncidentRecord FindIncident(Results& results, const Question& question, Nanos now);

// An IncidentSearch. It takes the parameters of `incidents`, or else those of FindIncident. With
// `to_store`, each record has its `why`, and the answer tells of unreadable results in or just
// before the range.
Page AnswerIncidentRecords(Results& results, const Question& question, Nanos now);

}  // namespace stitch
