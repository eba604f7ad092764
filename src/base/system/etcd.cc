#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include <map>
#include <set>
#include <thread>

#include "base/core/error.h"
#include "base/core/log.h"
#include "base/core/throttle.h"
#include "base/system/connection.h"
#include "base/system/etcd.pb.h"
#include "base/system/etcd_addresses.h"
#include "base/system/etcd_dialer.h"
#include "base/system/etcd_name.h"
#include "base/system/expiry.h"
#include "base/system/system.h"

namespace stitch {
namespace {

constexpr Nanos kDeadline = 1900 * kMillisecond;
// A read can be asked again, so it gives up on a stalled member early enough to try another.
constexpr Nanos kReadAttempt = 900 * kMillisecond;
constexpr Nanos kListPeriod = 2 * kSecond;
constexpr const char* kTxnMethod = "/etcdserverpb.KV/Txn";
constexpr int kMaxResponseBytes = 64 << 20;

// etcd reads a lone zero byte as the lowest key, and as no end.
etcd::Range PrefixRange(std::string prefix) {
  etcd::Range range;
  range.set_key(prefix.empty() ? std::string(1, '\0') : prefix);
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) ++prefix.back();
  range.set_range_end(prefix.empty() ? std::string(1, '\0') : prefix);
  return range;
}

etcd::TxnRequest Encode(const MetaStore::Transaction& transaction) {
  etcd::TxnRequest request;
  for (const auto& [key, revision] : transaction.conditions) {
    etcd::Compare& compare = *request.add_compare();
    compare.set_target(etcd::Compare::MOD);
    compare.set_key(key);
    compare.set_mod_revision(revision);
  }
  for (const auto& [key, value] : transaction.writes) {
    etcd::Operation& operation = *request.add_success();
    if (value) {
      operation.mutable_put()->set_key(key);
      operation.mutable_put()->set_value(*value);
    } else {
      operation.mutable_erase()->set_key(key);
    }
  }
  for (const std::string& prefix : transaction.reads) {
    *request.add_success()->mutable_read() = PrefixRange(prefix);
    *request.add_failure()->mutable_read() = PrefixRange(prefix);
  }
  return request;
}

MetaStore::Outcome Decode(const etcd::TxnResponse& response) {
  MetaStore::Outcome outcome{response.succeeded(), response.header().revision()};
  for (const etcd::OperationResult& result : response.results()) {
    for (const etcd::KeyValue& entry : result.read().entries()) {
      outcome.entries.push_back({entry.key(), entry.value(), entry.mod_revision()});
    }
  }
  return outcome;
}

class Etcd final : public MetaStore {
 public:
  Etcd(Loop& loop, const ClusterAccess& access)
      : loop_(loop), access_(access), members_(Connect(access)), name_(access.addresses.size()) {
    thread_ = std::thread([this] { Complete(); });
  }

  ~Etcd() override {
    for (grpc::ClientContext* call : calls_) call->TryCancel();
    queue_.Shutdown();
    thread_.join();
  }

  void Run(Transaction transaction, Finished done) override {
    Job job{Encode(transaction), transaction.writes.empty(), loop_.Steady() + kDeadline,
            access_.addresses.size(), std::move(done)};
    if (answered_ || !name_.own().empty() || access_.addresses.size() == 1)
      return Begin(std::move(job));
    held_.push_back(std::move(job));
    AskName();
  }

  std::string Whereabouts() const override { return listed_.SerializeAsString(); }

  void NoteWhereabouts(const std::string& whereabouts) override {
    if (etcd::MemberListResponse list; list.ParseFromString(whereabouts)) FollowMoves(list);
  }

 private:
  using Channels = std::vector<std::shared_ptr<grpc::Channel>>;

  struct Job {
    etcd::TxnRequest request;
    bool repeatable = false;  // A write that was applied unseen would fail its own conditions.
    Nanos deadline = 0;
    size_t tries_left = 0;
    Finished done;
    std::string guard;  // The name of the only cluster that may answer, if any.
  };
  template <typename Response>
  struct Attempt {
    size_t member = 0;
    grpc::ClientContext context;
    std::unique_ptr<grpc::ClientAsyncResponseReader<Response>> call;
    Response response;
    grpc::Status status;
  };

  static Channels Dial(const ClusterAccess& access) {
    // gRPC would take a key that does not fit its certificate, and fail at every call.
    if (const TlsContext checked = MakeTlsContext(access.security))
      NoteExpiry("etcd", ExpiryOf(checked->native_handle()));
    const EtcdDialer dialer(access.security);
    Channels members;
    members.reserve(access.addresses.size());
    for (const std::string& address : access.addresses)
      members.emplace_back(dialer.Dial(address, kMaxResponseBytes));
    return members;
  }

  static Reloading<Channels> Connect(const ClusterAccess& access) {
    return {access.security.certs, [access] { return Dial(access); }};
  }

  // `done` runs on the loop.
  template <typename Response, typename Request>
  void Call(size_t member, const char* method, const Request& request, Nanos timeout,
            std::function<void(Attempt<Response>&)> done) {
    const auto attempt = std::make_shared<Attempt<Response>>();
    attempt->member = member;
    attempt->context.set_deadline(gpr_time_from_nanos(timeout, GPR_TIMESPAN));
    attempt->context.AddMetadata("hasleader", "true");  // A member that is cut off fails at once.
    attempt->call = grpc::TemplatedGenericStub<Request, Response>(members_.Current()[member])
                        .PrepareUnaryCall(&attempt->context, method, request, &queue_);
    calls_.insert(&attempt->context);
    attempt->call->StartCall();
    attempt->call->Finish(&attempt->response, &attempt->status,
                          new Task([this, attempt, done = std::move(done)] {
                            calls_.erase(&attempt->context);
                            done(*attempt);
                          }));
  }

  void FollowMoves(const etcd::MemberListResponse& list) try {
    ClusterAccess moved = access_;
    moves_.Extend(list, moved.addresses);
    if (moved.addresses == access_.addresses) return;
    members_ = Connect(moved);
    access_ = std::move(moved);
    Log("etcd has a new member at {}", access_.addresses.back());
  } catch (const Error& error) {
    if (complaints_.Due(loop_.Steady())) Log("cannot follow etcd's members: {}", error.what());
  }

  // Asks all members, until a majority agree or all have answered. The first jobs wait for that.
  void AskName() {
    if (std::exchange(asking_, true)) return;
    struct Poll {
      size_t waiting = 0;  // 0 once it is over.
      std::map<std::string, size_t> votes;
    };
    const auto poll = std::make_shared<Poll>(Poll{access_.addresses.size()});
    const auto count = [this, poll](Attempt<etcd::TxnResponse>& attempt) {
      if (poll->waiting == 0) return;
      const std::string name = EtcdName::Take(attempt.response);
      if (attempt.status.ok() && name_.IsMajority(++poll->votes[name])) {
        name_.Learn(name);
        poll->waiting = 0;
      } else if (--poll->waiting > 0) {
        return;
      }
      asking_ = false;
      for (Job& job : std::exchange(held_, {})) Begin(std::move(job));
    };
    etcd::TxnRequest request;
    EtcdName::Ask(request);
    for (size_t member = 0; member < access_.addresses.size(); ++member)
      Call<etcd::TxnResponse>(member, kTxnMethod, request, kReadAttempt, count);
  }

  void Begin(Job job) {
    job.guard = name_.own();
    if (!job.guard.empty()) name_.Guard(job.request);
    Try(std::move(job));
  }

  void Try(Job job) {
    const Nanos left = job.deadline - loop_.Steady();
    const Nanos timeout =
        job.repeatable && job.tries_left > 1 ? std::min(left, kReadAttempt) : left;
    const auto kept = std::make_shared<Job>(std::move(job));
    Call<etcd::TxnResponse>(current_, kTxnMethod, kept->request, timeout,
                            [this, kept](auto& attempt) { Finish(*kept, attempt); });
  }

  // gRPC needs a thread that waits in its queue.
  void Complete() {
    pthread_setname_np(pthread_self(), "stitch-etcd");
    void* tag = nullptr;
    for (bool ok = false; queue_.Next(&tag, &ok);) {
      loop_.Post(std::move(*std::unique_ptr<Task>(static_cast<Task*>(tag))));
    }
  }

  void Finish(Job& job, Attempt<etcd::TxnResponse>& attempt) {
    const Nanos now = loop_.Steady();
    if (attempt.status.ok() && !job.guard.empty()) {
      const bool stranger = EtcdName::Take(attempt.response) != job.guard;
      if (job.guard == name_.own()) name_.Note(attempt.member, stranger);
      if (stranger) attempt.status = {grpc::StatusCode::ABORTED, "it is of another etcd cluster"};
    }
    if (attempt.status.ok()) {
      answered_ = true;
      if (lists_.Due(now)) {
        if (name_.own().empty() && access_.addresses.size() > 1) AskName();
        Call<etcd::MemberListResponse>(attempt.member, "/etcdserverpb.Cluster/MemberList",
                                       etcd::MemberListRequest(), kReadAttempt,
                                       [this](const auto& list) {
                                         if (list.status.ok()) FollowMoves(listed_ = list.response);
                                       });
      }
      return job.done(Decode(attempt.response));
    }
    if (complaints_.Due(now)) {
      Log("etcd at {} failed: {}", access_.addresses[attempt.member], Describe(attempt.status));
    }
    if (attempt.member == current_) current_ = (current_ + 1) % access_.addresses.size();
    if (job.repeatable && --job.tries_left > 0 && now < job.deadline) return Try(std::move(job));
    job.done(std::nullopt);
  }

  Loop& loop_;
  grpc::CompletionQueue queue_;
  ClusterAccess access_;
  EtcdAddresses moves_;
  etcd::MemberListResponse listed_;
  Reloading<Channels> members_;
  size_t current_ = 0;
  EtcdName name_;
  bool asking_ = false;
  bool answered_ = false;  // Whether any job has had its answer.
  std::vector<Job> held_;
  std::set<grpc::ClientContext*> calls_;
  Throttle lists_{kListPeriod};
  Throttle complaints_{10 * kSecond};
  std::thread thread_;
};

}  // namespace

std::unique_ptr<MetaStore> OpenEtcd(SystemLoop& loop, const ClusterAccess& members) {
  PrepareGrpc();
  return std::make_unique<Etcd>(loop, members);
}

}  // namespace stitch
