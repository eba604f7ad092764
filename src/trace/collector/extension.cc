#include "trace/collector/extension.h"

#include "trace/collector/agents.h"
#include "trace/collector/calls/calls.h"
#include "trace/collector/claims.h"
#include "trace/collector/delays/survey.h"
#include "trace/collector/framing/framing.h"
#include "trace/collector/links/tasks.h"
#include "trace/collector/runtimes/runtimes.h"
#include "trace/collector/stacks/sampler.h"

namespace stitch {

Extensions MakeExtensions(const CollectorOptions& options, Catalog& catalog) {
  Extensions all;
  all.push_back(CompleteCalls(catalog));
  all.push_back(MakeSampler(options, catalog));
  all.push_back(SurveyRegularly());
  if (!options.kernel_only) all.push_back(MakeFraming(options, catalog));
  if (!options.kernel_only) all.push_back(ProbeRuntimes(options, catalog));
  if (!options.kernel_only) all.push_back(links::ReadTasks());
  if (!options.agents.empty()) all.push_back(HideWhatAgentsServe(catalog));
  if (options.claims) all.push_back(ClaimProcesses(options.pid));
  return all;
}

}  // namespace stitch
