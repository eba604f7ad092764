// Traces a scope, and hands its stream to a sink.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "trace/collector/batcher.h"
#include "trace/collector/labeler.h"
#include "trace/collector/options.h"
#include "trace/collector/probe.h"
#include "trace/collector/watch.h"

namespace stitch {

// The stream has been closed, and unless there is a command, deputy::RunAgain can begin another.
class IdsUsedUp : public Error {
 public:
  using Error::Error;
};

class Collector {
 public:
  // Loads the kernel side and tests it. Make it before any thread. Throws Error.
  explicit Collector(const CollectorOptions& options);
  ~Collector();

  const std::string& host() const { return host_; }
  std::vector<uint64_t> PidNamespaces() const { return probe_->PidNamespaces(); }

  // `source` is asked for the secret of secret.h now and then. Until it has one, only named
  // endpoints are reported.
  void UseSecret(std::function<std::string()> source) { secret_source_ = std::move(source); }

  // `source` gives cluster time less the steady clock's, if that is not the stream's own offset.
  void UseClockOffset(std::function<Nanos()> source) { clock_offset_ = std::move(source); }

  // See statements/book.h.
  void KeepStatementsIn(std::string folder) { harvest_.book_folder = std::move(folder); }

  // `begin` is told of the stream before anything is traced, so that no death goes uncounted.
  void OnBegin(std::function<void(const BatchHeader&)> begin) { begin_ = std::move(begin); }

  // `tracing` is called once no event is missed any more.
  void OnTracing(std::function<void()> tracing) { tracing_ = std::move(tracing); }

  // For the sink: each id is defined again at its next use, as after a drop.
  void DefineAgain();

  // Call Confine first. Traces until a signal comes or the scope's process ends, and closes the
  // stream. Returns the command's exit code, or 0. If the sink throws, tracing stops but the
  // command runs to its end.
  int Run(const BatchSink& sink);

 private:
  int Trace(const BatchSink& sink);
  std::optional<int> AwaitStep(const Batcher& batcher);
  void Step(Batcher& batcher);
  void Dismantle();
  bool FollowCgroup();
  void ReportLoss(const Batcher& batcher);

  bool has_command_;
  Nanos poll_time_;
  std::string host_;
  std::string cgroup_;
  std::shared_ptr<Catalog> catalog_;
  Watch watch_;
  Scope scope_;
  std::shared_ptr<Probe> probe_;
  std::shared_ptr<Labeler> labeler_ = std::make_shared<Labeler>();
  bool abandoned_ = false;
  bool ids_used_up_ = false;
  std::function<std::string()> secret_source_ = [] { return std::string(); };
  std::function<void(const BatchHeader&)> begin_ = [](const BatchHeader&) {};
  std::function<void()> tracing_ = [] {};
  std::function<Nanos()> clock_offset_;
  Harvest harvest_;
  std::optional<int> exit_code_;
  Nanos period_ = 0;  // That the last step's events are of.
  Nanos epoch_began_ = 0;
  Nanos next_loss_report_ = 0;
  uint64_t loss_reported_ = 0;
  Nanos next_shortfall_report_ = 0;
  uint64_t shortfalls_reported_ = 0;
};

}  // namespace stitch
