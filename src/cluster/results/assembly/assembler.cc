#include "cluster/results/assembly/assembler.h"

namespace stitch::results {

Assembler::Assembler(Context& context) : context_(context) {
  Serve(context.network, kAssemble,
        [this](auto request, const auto& respond) { Take(std::move(request), respond); });
  Serve(context.network, kCancelJob, [this](const auto& request, const auto& respond) {
    if (const auto job = jobs_.find(request.head.job()); job != jobs_.end()) *job->second = true;
    respond({});
  });
}

void Assembler::Take(Letter<wire::AssembleRequest> request, const Network::Respond& respond) {
  context_.RequireOpen();
  const uint64_t id = request.head.job();
  const Cancelled cancelled = jobs_[id] = std::make_shared<std::atomic<bool>>();
  context_.loop.After(request.head.timeout_ns(), [cancelled] { *cancelled = true; });
  const auto finish = [this, id, respond](const JobResult& result) {
    jobs_.erase(id);
    respond(Pack(EncodeResult(result)));
  };
  const auto job = std::make_shared<Job>();
  Transcode(
      context_.loop, request.head.weight(), RankOf(request.head),
      [job, request] { *job = DecodeJob(request); },
      [=, this](const std::string& error) {
        error.empty() ? DoJob(context_, std::move(*job), cancelled, finish) : finish({{error}});
      });
}

}  // namespace stitch::results
