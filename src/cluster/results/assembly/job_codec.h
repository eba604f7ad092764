// Jobs and their results as messages. All is for any thread, and throws Error.
#pragma once

#include "cluster/results/assembly/assembly.pb.h"
#include "cluster/results/assembly/job.h"

namespace stitch::results {

// All the jobs of a step share these.
Bytes EncodeOwners(const LotSources& owners);
Letter<wire::AssembleRequest> EncodeJob(const Job& job, Bytes owners);
Job DecodeJob(const Letter<wire::AssembleRequest>& request);

wire::AssembleReply EncodeResult(const JobResult& result);
JobResult DecodeResult(const wire::AssembleReply& reply);

}  // namespace stitch::results
