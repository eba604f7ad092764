// Jobs and their results as messages. The codecs are for any thread, and throw Error.
#pragma once

#include "cluster/results/assembly/assembly.pb.h"
#include "cluster/results/assembly/job.h"

namespace stitch::results {

Letter<wire::AssembleRequest> EncodeJob(const Job& job);
Job DecodeJob(const Letter<wire::AssembleRequest>& request);

// As Attempt, on the loop, for the encoding or decoding of a job of this weight. A light one takes
// less time than a busy node's wait for a thread.
void Transcode(Loop& loop, uint64_t weight, Rank rank, Task work, Finished done);

wire::AssembleReply EncodeResult(const JobResult& result);
JobResult DecodeResult(const wire::AssembleReply& reply);

}  // namespace stitch::results
