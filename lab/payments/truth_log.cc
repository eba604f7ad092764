#include "lab/payments/truth_log.h"

#include <nlohmann/json.hpp>
#include <utility>

#include "base/core/error.h"

namespace stitch::payments {

TruthLog::TruthLog(const std::string& folder, std::string host, std::string tier)
    : host_(std::move(host)), tier_(std::move(tier)), enabled_(!folder.empty()) {
  if (!enabled_) return;
  const std::string path = fmt::format("{}/{}.truth.jsonl", folder, host_);
  file_.open(path);
  if (!file_) throw Error("cannot write {}", path);
  Add({{"type", "truth"}, {"version", 1}});
}

void TruthLog::AddHop(const Payment& payment, const std::string& client, Nanos start) {
  const uint64_t parent = payment.hop / kHopBase;
  Add({{"type", "hop"},
       {"request", payment.request},
       {"hop", payment.hop},
       {"parent", parent == 0 ? nlohmann::json() : nlohmann::json(parent)},
       {"client", client},
       {"start_mono_ns", start},
       {"end_mono_ns", SteadyClock()}});
}

void TruthLog::Add(nlohmann::json line) {
  if (!enabled_) return;
  line.emplace("host", host_);
  line.emplace("tier", tier_);
  const std::string text = line.dump() + '\n';
  const std::lock_guard lock(mutex_);
  pending_ += text;
}

void TruthLog::Flush() {
  std::string lines;
  {
    const std::lock_guard lock(mutex_);
    lines.swap(pending_);
  }
  if (!lines.empty() && !(file_ << lines << std::flush)) throw Error("cannot write the truth");
}

}  // namespace stitch::payments
