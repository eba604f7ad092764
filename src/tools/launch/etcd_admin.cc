#include "tools/launch/etcd_admin.h"

#include <fmt/format.h>
#include <grpcpp/generic/generic_stub.h>
#include <grpcpp/impl/codegen/proto_utils.h>

#include "base/system/etcd_dialer.h"

namespace stitch {

EtcdAdmin::EtcdAdmin(const std::string& address, const Security& security)
    : channel_(EtcdDialer(security).Dial(address, 1 << 20)) {}

EtcdAdmin::EtcdAdmin(const char* unix_socket)
    : channel_(grpc::CreateChannel(fmt::format("unix:{}", unix_socket),
                                   grpc::InsecureChannelCredentials())) {}

template <typename Response, typename Request>
std::optional<Response> EtcdAdmin::Call(const char* method, const Request& request, Nanos timeout) {
  grpc::CompletionQueue queue;
  grpc::ClientContext context;
  context.set_deadline(gpr_time_from_nanos(timeout, GPR_TIMESPAN));
  const auto call = grpc::TemplatedGenericStub<Request, Response>(channel_).PrepareUnaryCall(
      &context, fmt::format("/etcdserverpb.{}", method), request, &queue);
  Response response;
  grpc::Status status;
  call->StartCall();
  call->Finish(&response, &status, &status);
  void* tag = nullptr;
  bool ok = false;
  queue.Next(&tag, &ok);
  return status.ok() ? std::optional(response) : std::nullopt;
}

std::optional<std::string> EtcdAdmin::Read(const std::string& key) {
  etcd::TxnRequest read;
  read.add_success()->mutable_read()->set_key(key);
  const auto reply = Call<etcd::TxnResponse>("KV/Txn", read, kSecond);
  if (!reply || reply->results().empty()) return std::nullopt;
  const auto& entries = reply->results(0).read().entries();
  return entries.empty() ? "" : entries[0].value();
}

bool EtcdAdmin::Create(const std::string& key, const std::string& value) {
  etcd::TxnRequest write;
  etcd::Compare& absent = *write.add_compare();
  absent.set_target(etcd::Compare::MOD);
  absent.set_key(key);
  absent.set_mod_revision(0);
  etcd::Put& put = *write.add_success()->mutable_put();
  put.set_key(key);
  put.set_value(value);
  return Call("KV/Txn", write, kTimeout).has_value();
}

bool EtcdAdmin::Runs() { return Call("Maintenance/Status", etcd::Ignored(), kSecond).has_value(); }

std::optional<EtcdRoll> EtcdAdmin::List(Nanos timeout) {
  const auto list =
      Call<etcd::MemberListResponse>("Cluster/MemberList", etcd::MemberListRequest(), timeout);
  return list ? std::optional(list->members()) : std::nullopt;
}

std::optional<EtcdRoll> EtcdAdmin::Add(const std::string& peer_url, bool learner) {
  etcd::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_learner(learner);
  const auto added = Call<etcd::MemberAddResponse>("Cluster/MemberAdd", request, kTimeout);
  return added ? std::optional(added->members()) : std::nullopt;
}

bool EtcdAdmin::Move(const etcd::Member& member, const std::string& peer_url) {
  etcd::MemberRequest request;
  request.set_id(member.id());
  request.add_peer_urls(peer_url);
  return Call("Cluster/MemberUpdate", request, kTimeout).has_value();
}

bool EtcdAdmin::Change(const char* method, const etcd::Member& member) {
  etcd::MemberRequest request;
  request.set_id(member.id());
  return Call(method, request, kTimeout).has_value();
}

}  // namespace stitch
