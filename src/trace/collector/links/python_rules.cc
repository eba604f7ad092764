#include "trace/collector/links/python_rules.h"

#include <algorithm>
#include <span>

namespace stitch::links {
namespace {

using Names = std::pair<std::string_view, std::string_view>;

// An object's first attribute of these is followed, whatever its class.
constexpr std::string_view kTowardWaiter[] = {"_parent_task",  "cancel_scope",      "_host_task",
                                              "_app_protocol", "_stream_reader_wr", "_waiter",
                                              "read_event",    "_protocol",         "__self__"};
constexpr std::string_view kTowardSocket[] = {"_sock_fd", "transport", "_transport",
                                              "_ssl_protocol"};
// These mean that only in one class. A lock's waiters do not await its holder's call.
constexpr Names kOwnAttributes[] = {{"Event", "_waiters"},
                                    {"functools.partial", "args"},
                                    {"_WorkItem", "future"},
                                    {"Future", "_done_callbacks"}};
// Uvicorn's task goes on after its reply, when the connection may have another request.
constexpr std::string_view kOver = "response_complete";
// A transport keeps the number of its descriptor, which the next connection gets.
constexpr std::string_view kClosed = "_closing";
// Where the protocols of aiohttp and Sanic keep requests that their task has yet to take.
constexpr std::string_view kInputs[] = {"_messages", "recv_buffer"};
// From those, or from a StreamWriter.
constexpr std::string_view kTowardServer[] = {"_task_handler", "_task", "_protocol"};
// The callbacks by which tasks are joined, and the variable that leads on.
constexpr Names kClosures[] = {{"gather.<locals>._done_callback", "outer"},
                               {"shield.<locals>._inner_done_callback", "outer"},
                               {"shield.<locals>._clear_awaited_by_callback", "cur_task"},
                               {"_wait.<locals>._on_completion", "waiter"},
                               {"TaskGroup._spawn.<locals>.task_done", "self"},
                               {"_chain_future.<locals>._call_set_state", "destination"}};
// The loops of pools' threads, and the variable that has the job: concurrent.futures and AnyIO.
constexpr Names kWorkers[] = {{"_worker", "work_item"}, {"WorkerThread.run", "future"}};

python_step Field(int32_t offset) { return {0, offset, LEADS_BY_FIELD}; }

python_step Attribute(const CPython& python, uint64_t type, uint64_t example,
                      std::string_view name) {
  if (const int32_t offset = python.Member(type, name)) return Field(offset);
  CPython::Entry entry = python.SharedKey(type, name);
  if (entry.key == 0 && python.TypeOf(example) == type)
    entry.key = python.Item(python.memory().Read(example - 24), name).key;
  return entry.key != 0 ? python_step{entry.key, entry.index, LEADS_BY_ATTRIBUTE} : python_step{};
}

python_step FirstAttribute(const CPython& python, uint64_t type, uint64_t example,
                           std::span<const std::string_view> names) {
  for (const std::string_view name : names) {
    const python_step step = Attribute(python, type, example, name);
    if (step.kind != LEADS_NOWHERE) return step;
  }
  return {};
}

// Where the first of so many words points to an object of a type that passes `test`, or 0.
template <typename Test>
uint64_t FindPointer(const CPython& python, uint64_t from, size_t words, Test test) {
  for (const uint64_t word : python.memory().Words(from, words)) {
    if (test(python.TypeOf(word))) return from;
    from += sizeof word;
  }
  return 0;
}

python_step StepOfClosure(const CPython& python, uint64_t code) {
  const std::string name = python.QualifiedName(code);
  for (const auto& [function, variable] : kClosures) {
    const int32_t place = name == function ? python.FreeVariable(code, variable) : -1;
    if (place >= 0) return {0, place, LEADS_BY_CLOSURE};
  }
  return {};
}

// Its fields have no table. The protocol is the first that is not one of uvloop's own objects.
std::optional<python_rule> RuleOfUvTransport(const CPython& python, uint64_t own_type,
                                             uint64_t transport) {
  const uint64_t field = FindPointer(
      python, transport, 24, [&](uint64_t type) { return python.Base(type, "BaseProtocol") != 0; });
  if (field == 0 || python.TypeOf(transport) != own_type) return std::nullopt;
  return python_rule{Field(static_cast<int32_t>(field - transport))};
}

python_step TowardWaiter(const CPython& python, uint64_t type, uint64_t example) {
  if (python.NameOf(python.TypeOf(type)) == "code") return StepOfClosure(python, type);
  const std::string name = python.NameOf(type);
  const auto size = [&](uint64_t of) { return static_cast<int32_t>(python.SizeOf(of)); };
  if (name == "function") return {.kind = LEADS_BY_CODE};
  if (name == "tuple") return Field(size(type));
  if (name == "builtin_function_or_method") return Field(24);
  if (name == "weakref.ReferenceType") return Field(16);
  if (name == "list") return {.kind = LEADS_TO_ITEM};
  if (name == "collections.deque") return {.kind = LEADS_TO_FIRST};
  if (const uint64_t future = python.Base(type, "_asyncio.Future")) {
    const bool task = python.Base(type, "_asyncio.Task") != 0;
    return {0, size(future), task ? LEADS_TO_AWAITER : LEADS_TO_CALLBACK};
  }
  // After the fields of its base come a table of methods, the value, the arguments and the spawner.
  if (python.Base(type, "gevent._gevent_cgreenlet.Greenlet") != 0)
    return {0, size(python.Base(type, "greenlet.greenlet")) + 32, LEADS_TO_SPAWNER};
  for (const auto& [owner, attribute] : kOwnAttributes) {
    if (name == owner) return Attribute(python, type, example, attribute);
  }
  return FirstAttribute(python, type, example, kTowardWaiter);
}

python_step TowardServer(const CPython& python, uint64_t type, uint64_t example) {
  if (python.NameOf(type) == "cell") return Field(16);
  return FirstAttribute(python, type, example, kTowardServer);
}

python_rule TowardSocket(const CPython& python, uint64_t type, uint64_t example) {
  if (python.NameOf(type) == "cell") return {Field(16)};
  if (python.Base(type, "uvloop.loop.UVStream") != 0) return {{0, 24, LEADS_TO_UV_SOCKET}};
  for (const std::string_view attribute : kTowardSocket) {
    const python_step step = Attribute(python, type, example, attribute);
    if (step.kind == LEADS_NOWHERE) continue;
    const auto own = [&](std::string_view name) { return Attribute(python, type, example, name); };
    if (attribute == kTowardSocket[0])
      return {.step = step, .unless = own(kClosed), .gives_descriptor = true};
    if (python.NameOf(type) == "StreamReader")
      return {.step = step, .unless = own("_buffer"), .serves = SERVES_IF_NEXT_NAMES};
    if (const python_step over = own(kOver); over.kind != LEADS_NOWHERE)
      return {.step = step, .unless = over, .serves = SERVES_SURELY};
    const python_step input = FirstAttribute(python, type, example, kInputs);
    return {.step = step,
            .unless = input,
            .serves = input.kind != LEADS_NOWHERE ? SERVES_IF_NAMED : SERVES_UNKNOWN};
  }
  return {};
}

// The library's thread-local storage points to its main and running greenlets, side by side.
uint64_t PlaceOfRunningGreenlet(const CPython& python, uint64_t thread_pointer) {
  const ProcessMemory& memory = python.memory();
  const auto is_greenlet = [&](uint64_t at) {
    return python.Base(python.TypeOf(memory.Read(at)), "greenlet.greenlet") != 0;
  };
  for (const uint64_t storage : memory.Words(memory.Read(thread_pointer + 8), 128)) {
    for (const uint64_t state : memory.Words(storage, 4)) {
      if (is_greenlet(state) && is_greenlet(state + 8)) return state + 8;
    }
  }
  return 0;
}

// Where the thread's state points to its running loop, or 0.
uint64_t PlaceOfLoop(const CPython& python, uint64_t state) {
  return FindPointer(python, state, 128,
                     [&](uint64_t type) { return python.Base(type, "AbstractEventLoop") != 0; });
}

// Before 3.13 that is in the thread's dict.
uint64_t LoopInDict(const CPython& python, uint64_t state) {
  const uint64_t dict = python.memory().Read(state + (python.minor() == 11 ? 128 : 112));
  const uint64_t loop = python.Item(dict, "__asyncio_running_event_loop__").value;
  return python.minor() == 11 ? python.memory().Read(loop + 16) : loop;
}

}  // namespace

std::optional<python_thread> DescribeHub(const CPython& python, uint64_t thread_pointer) {
  const uint64_t greenlet = PlaceOfRunningGreenlet(python, thread_pointer);
  return greenlet != 0 ? std::optional(python_thread{greenlet}) : std::nullopt;
}

std::optional<python_thread> DescribeLoop(const CPython& python, uint64_t state) {
  const ProcessMemory& memory = python.memory();
  const uint64_t place = python.minor() >= 13 ? PlaceOfLoop(python, state) : 0;
  const uint64_t loop = python.minor() >= 13 ? memory.Read(place) : LoopInDict(python, state);
  if (python.Base(python.TypeOf(loop), "AbstractEventLoop") == 0) return std::nullopt;
  python_thread thread = {.loop = loop,
                          .frame = python.PlaceOfFrame(state),
                          .coroutine_type = python.addresses().coroutine_type,
                          .coroutine_size = python.SizeOf(python.addresses().coroutine_type),
                          .true_object = python.addresses().true_object,
                          .minor = python.minor()};
  if (python.minor() >= 14) {
    thread.running_task = place + 8;
  } else {
    thread.current_tasks = python.Global("_asyncio", "_current_tasks");
  }
  if (python.Base(python.TypeOf(loop), "uvloop.loop.Loop") != 0)
    thread.watchers = memory.Read(loop + 24) + 104;
  return thread;
}

// The outermost frames of a thread stay where they are for as long as it lives.
std::optional<python_thread> DescribeWorker(const CPython& python, uint64_t state, uint64_t id) {
  for (const auto& [function, variable] : kWorkers) {
    if (const uint64_t job = python.Local(state, function, variable)) {
      return python_thread{.running_task = job,
                           .coroutine_type = python.addresses().coroutine_type,
                           .coroutine_size = python.SizeOf(python.addresses().coroutine_type),
                           .true_object = python.addresses().true_object,
                           .minor = python.minor(),
                           .worker = id};
    }
  }
  return std::nullopt;
}

std::optional<python_rule> RuleFor(const CPython& python, const task_question& question,
                                   uint64_t example) {
  const uint64_t type = question.subject;
  if (question.asked == ASK_FOR_SERVER)
    return python_rule{.step = TowardServer(python, type, example), .serves = SERVES_IF_NAMED};
  const bool of_uv = python.Base(type, "uvloop.loop.UVStream") != 0;
  std::optional<python_rule> rule = question.asked == ASK_FOR_SOCKET
                                        ? TowardSocket(python, type, example)
                                    : of_uv ? RuleOfUvTransport(python, type, example)
                                            : python_rule{TowardWaiter(python, type, example)};
  if (rule) rule->lasts = of_uv || rule->gives_descriptor || python.NameOf(type) == "StreamReader";
  return rule;
}

}  // namespace stitch::links
