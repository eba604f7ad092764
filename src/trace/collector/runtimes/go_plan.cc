#include "trace/collector/runtimes/go_plan.h"

#include <algorithm>

#include "trace/collector/runtimes/go_places.h"
#include "trace/collector/runtimes/go_types.h"
#include "trace/event/task.h"

namespace stitch {
namespace {

static_assert(STEP_UNWATCHED == static_cast<int>(TaskStep::kUnwatched));

// A value that a probe reads: an argument, or a field that can be reached from one.
struct Source {
  uint16_t argument = 0;  // Counted in words from 1, with the receiver. An interface has two.
  std::string_view type;
  std::string_view fields;
};

struct Rule {
  std::string_view function;
  uint16_t handler = GO_STEP;
  TaskStep step = TaskStep::kRun;
  Source handle;
  Source value;
};

// Probes that make sense only together. Each slot lists the forms that it has had, the newest
// first. A program that has a function of the first slot has the feature, understood or not.
struct Feature {
  std::string_view name;
  std::vector<std::vector<Rule>> slots;
};

Rule Step(std::string_view function, TaskStep step, Source handle = {}, Source value = {}) {
  return {function, GO_STEP, step, handle, value};
}

#define GRPC_TRANSPORT "google.golang.org/grpc/internal/transport."

// The first is the one that all others need.
std::vector<Feature> Features() {
  using enum TaskStep;
  constexpr std::string_view kHandleStream = "google.golang.org/grpc.(*Server).handleStream";
  return {
      {"the scheduler", {{{"runtime.execute", GO_EXECUTE}}, {{"runtime.runqput", GO_QUEUE}}}},
      {"the garbage collector",
       {{Step("runtime.stopTheWorldWithSema", kPause)},
        {Step("runtime.startTheWorldWithSema", kResume)}}},
      {"other stops of the world", {{{"runtime.stopTheWorld", GO_STOP}}}},
      {"crypto/tls",
       {{{"crypto/tls.(*halfConn).encrypt", GO_ENCRYPT}},
        {{"crypto/tls.(*Conn).readRecordOrCCS", GO_DECRYPTED}}}},
      {"sync.Mutex",
       {{{"internal/sync.runtime_SemacquireMutex", GO_LOCK_WAIT},
         {"sync.runtime_SemacquireMutex", GO_LOCK_WAIT}}}},
      {"sync.RWMutex", {{{"sync.runtime_SemacquireRWMutex", GO_LOCK_WAIT}}}},
      {"sync.RWMutex", {{{"sync.runtime_SemacquireRWMutexR", GO_LOCK_WAIT}}}},
      {"net/http's client",
       {{Step("net/http.(*persistConn).roundTrip", kOffer,
              {2, "http.transportRequest", "Request"})},
        {Step("net/http.(*Request).write", kTake, {1})}}},
      {"net/http's HTTP/2 server",
       {{Step("net/http.(*http2serverConn).runHandler", kServe,
              {1, "http.http2serverConn", "framer"},
              {2, "http.http2responseWriter", "rws.stream.id"})},
        {Step("net/http.(*http2Framer).readMetaFrame", kReadsFor, {1})}}},
      {"x/net's HTTP/2 server",
       {{Step("golang.org/x/net/http2.(*serverConn).runHandler", kServe,
              {1, "http2.serverConn", "framer"}, {2, "http2.responseWriter", "rws.stream.id"})},
        {Step("golang.org/x/net/http2.(*Framer).readMetaFrame", kReadsFor, {1})}}},
      {"gRPC's server",
       {{Step(GRPC_TRANSPORT "(*http2Server).operateHeaders", kReadsFor, {1})},
        {Step(kHandleStream, kServe, {3}, {4, "transport.ServerStream", "Stream.id"}),
         Step(kHandleStream, kServe, {3}, {4, "transport.Stream", "id"})}}},
      {"gRPC's client",
       {{Step(GRPC_TRANSPORT "(*http2Client).operateHeaders", kReadsFor, {1})},
        {Step(GRPC_TRANSPORT "(*http2Client).write", kCall, {1},
              {2, "transport.ClientStream", "Stream.id"}),
         Step(GRPC_TRANSPORT "(*http2Client).Write", kCall, {1}, {2, "transport.Stream", "id"})},
        {Step(GRPC_TRANSPORT "(*http2Client).handleSettings", kReadsFor, {1})}}},
  };
}

class Planner {
 public:
  explicit Planner(const GoProgram& program)
      : program_(program), features_(Features()), types_(program, TypeNames()) {
    ForEachRule([&](const Rule& rule) { functions_[rule.function]; });
    for (uint32_t number = 0; number < program.function_count(); ++number) {
      const GoProgram::Function function = program.FunctionNumber(number);
      // A wrapper for calls from assembly has the same name, and comes later.
      const auto wanted = functions_.find(function.name);
      if (wanted != functions_.end() && wanted->second.entry == 0) wanted->second = function;
    }
  }

  GoPlan Plan() {
    if (!Add(features_.front())) throw Error("its scheduler is of an unknown version");
    plan_.settings.goid = Offset("runtime.g", "goid");
    plan_.settings.m = Offset("runtime.g", "m");
    plan_.settings.curg = Offset("runtime.m", "curg");
    plan_.settings.start_pc = Offset("runtime.g", "startpc");
    plan_.settings.stack_top = Offset("runtime.g", "stack.hi");
    plan_.settings.saved_sp = Offset("runtime.g", "sched.sp");
    plan_.settings.saved_pc = Offset("runtime.g", "sched.pc");
    plan_.settings.saved_bp = Offset("runtime.g", "sched.bp");
    for (const Feature& feature : std::span(features_).subspan(1)) {
      if (!Add(feature) && IsLinked(feature)) plan_.unknown.emplace_back(feature.name);
    }
    return plan_;
  }

 private:
  template <typename Visit>
  void ForEachRule(Visit visit) const {
    for (const Feature& feature : features_) {
      for (const std::vector<Rule>& slot : feature.slots) std::ranges::for_each(slot, visit);
    }
  }

  std::vector<std::string_view> TypeNames() const {
    std::vector<std::string_view> names = {"runtime.g", "runtime.m", "tls.Conn", "net.netFD"};
    ForEachRule([&](const Rule& rule) {
      for (const Source& source : {rule.handle, rule.value}) {
        if (!source.type.empty()) names.push_back(source.type);
      }
    });
    return names;
  }

  uint32_t Offset(std::string_view type, std::string_view fields) const {
    const auto path = types_.Path(type, fields);
    if (!path || path->size() != 1) throw Error("it has no field {}.{}", type, fields);
    return path->front();
  }

  bool FindTlsFields() {
    try {
      go_process& settings = plan_.settings;
      settings.tls_inner = Offset("tls.Conn", "conn");
      settings.tls_input = Offset("tls.Conn", "rawInput.buf");
      settings.tls_out = Offset("tls.Conn", "out");
      settings.fd_family = Offset("net.netFD", "family");
      settings.fd_number = Offset("net.netFD", "pfd.Sysfd");
      return Offset("net.netFD", "sotype") == settings.fd_family + 8;
    } catch (const Error&) {
      return false;
    }
  }

  bool IsLinked(const Feature& feature) const {
    return std::ranges::any_of(feature.slots.front(), [&](const Rule& rule) {
      return functions_.at(rule.function).entry != 0;
    });
  }

  std::optional<go_path> PathOf(const Source& source) const {
    go_path path{.argument = source.argument};
    if (source.type.empty()) return path;
    const auto offsets = types_.Path(source.type, source.fields);
    if (!offsets || offsets->size() > GO_PATH_STEPS) return std::nullopt;
    path.steps = offsets->size();
    std::ranges::copy(*offsets, path.offsets);
    return path;
  }

  bool Add(const Rule& rule) {
    const GoProgram::Function& function = functions_.at(rule.function);
    if (function.entry == 0) return false;
    if (rule.handler == GO_ENCRYPT && !FindTlsFields()) return false;
    const std::optional<uint64_t> place =
        rule.handler == GO_DECRYPTED
            ? FindReturnFrom(program_, function, "crypto/tls.(*halfConn).decrypt")
            : FindStackCheck(program_, function);
    const std::optional<go_path> handle = PathOf(rule.handle);
    const std::optional<go_path> value = PathOf(rule.value);
    if (!place || !handle || !value) return false;
    STITCH_CHECK(plan_.site_count < GO_SITES);
    plan_.settings.sites[plan_.site_count++] = {*place, rule.handler,
                                                static_cast<uint16_t>(rule.step), *handle, *value};
    return true;
  }

  bool Add(const Feature& feature) {
    const size_t before = plan_.site_count;
    for (const std::vector<Rule>& slot : feature.slots) {
      if (std::ranges::none_of(slot, [&](const Rule& rule) { return Add(rule); })) {
        plan_.site_count = before;
        return false;
      }
    }
    return true;
  }

  const GoProgram& program_;
  const std::vector<Feature> features_;
  const GoTypes types_;
  absl::flat_hash_map<std::string_view, GoProgram::Function> functions_;
  GoPlan plan_;
};

}  // namespace

GoPlan PlanProbes(const GoProgram& program) { return Planner(program).Plan(); }

}  // namespace stitch
