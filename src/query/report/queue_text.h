// What the reports say of queues and jobs.
#pragma once

#include "query/report/table.h"

namespace stitch {

// Of `why`, if it has any.
std::string BacklogsText(const Json& why);
// Of `show`: where a job came from, and the jobs that a request has made.
std::string LinksText(const Json& request);

}  // namespace stitch
