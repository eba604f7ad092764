#include "base/core/error.h"
#include "base/program/flags.h"
#include "base/program/program.h"
#include "trace/event/recording.h"

namespace stitch {
namespace {

constexpr Nanos kStart = 1'767'225'600 * kSecond;
constexpr Nanos kBatchTime = 100 * kMillisecond;
constexpr Nanos kStep = 4 * kTick;
constexpr int32_t kMessageBytes = 100;

struct Flags {
  std::filesystem::path output;
  int hosts = 6;
  int threads = 1000;
  int calls = 1;
  Nanos request = 5 * kSecond;
  Nanos length = 30 * kSecond;
};

// Each thread has a client's connection, a lock and a connection to the host's one back end. It
// reads a request, calls the back end at even intervals, waits on its lock in between, and replies.
class Crowd {
 public:
  Crowd(const Flags& flags, int host)
      : flags_(flags), host_(host), turns_(flags.threads), defined_in_(flags.threads, -1) {
    batch_.header = {.stream = static_cast<StreamId>(host + 1) << 48,
                     .progress = kStart,
                     .host = fmt::format("crowd-{}", host)};
  }

  void Record() {
    RecordingWriter file(flags_.output / (batch_.header.host + ".stitch"));
    const Nanos spacing = flags_.request / flags_.calls / flags_.threads;
    BatchHeader& header = batch_.header;
    for (int64_t turn = 0; !header.last; ++header.sequence) {
      batch_ = {header, {{kBackEnd, kBackEnd, 1, 1, true, "back", "back"}}};
      header.begin = header.progress;
      header.progress += kBatchTime;
      header.last = header.progress >= kStart + flags_.length;
      now_ = header.begin;
      for (; kStart + turn * spacing < header.progress; ++turn) {
        now_ = std::max(now_, kStart + turn * spacing);
        Turn(static_cast<int>(turn % flags_.threads));
      }
      header.progress = std::max(header.progress, now_);
      const std::string bytes = EncodeBatch(batch_);
      file.Append(bytes);
      header.first_event += ReadBatchHeader(bytes).events;
    }
  }

 private:
  static constexpr Id kBackEnd = 1;
  static constexpr Id kFrontEnd = 2;
  enum Part : uint8_t { kThread, kClient, kLock, kCalling, kCalled, kParts };

  static Id IdOf(int thread, Part part) { return 10 + thread * kParts + part; }

  void Define(int thread) {
    const auto key = [&](Part part) {
      return uint64_t{1} * (host_ + 1) << 32 | IdOf(thread, part);
    };
    const Id id = IdOf(thread, kThread);
    batch_.threads.push_back({id, kFrontEnd, id, kFrontEnd, true, "front", "front"});
    batch_.objects.insert(
        batch_.objects.end(),
        {{IdOf(thread, kClient), ObjectKind::kTcp, true, false, key(kClient)},
         {IdOf(thread, kLock), ObjectKind::kFutex, false, false, key(kLock), kFrontEnd},
         {IdOf(thread, kCalling), ObjectKind::kTcp, false, false, key(kCalling)},
         {IdOf(thread, kCalled), ObjectKind::kTcp, true, false, key(kCalling)}});
  }

  void Turn(int thread) {
    const int64_t period = now_ / kDefinitionPeriod;
    if (std::exchange(defined_in_[thread], period) != period) Define(thread);
    const Id id = IdOf(thread, kThread);
    const uint32_t turn = turns_[thread]++;
    const uint32_t request = turn / flags_.calls;
    if (turn > 0) Add({.object = id, .type = Type::kWake});
    Add({.thread = id, .type = Type::kSwitchIn});
    if (turn > 0) Add({0, id, IdOf(thread, kLock), 0, 0, Type::kExit, Op::kFutexWait});
    if (turn % flags_.calls == 0) {
      if (turn > 0) Move(Op::kWrite, id, IdOf(thread, kClient), request - 1);
      Move(Op::kRead, id, IdOf(thread, kClient), request);
    }
    Move(Op::kWrite, id, IdOf(thread, kCalling), turn);
    Move(Op::kRead, kBackEnd, IdOf(thread, kCalled), turn);
    Move(Op::kWrite, kBackEnd, IdOf(thread, kCalled), turn);
    Move(Op::kRead, id, IdOf(thread, kCalling), turn);
    Add({0, id, IdOf(thread, kLock), 0, 2, Type::kEnter, Op::kFutexWait});
    Add({.thread = id, .type = Type::kSwitchOut, .flags = static_cast<uint8_t>(Off::kSleeping)});
  }

  void Move(Op op, Id thread, Id socket, uint32_t message) {
    const uint32_t position = message * kMessageBytes;
    if (op == Op::kRead) Add({0, 0, socket, position + kMessageBytes, 0, Type::kArrive});
    Add({0, thread, socket, 0, 0, Type::kEnter, op});
    Add({0, thread, socket, position, kMessageBytes, Type::kExit, op});
  }

  void Add(Event event) {
    event.time = now_ += kStep;
    batch_.events.push_back(event);
  }

  const Flags& flags_;
  const int host_;
  Batch batch_;
  Nanos now_ = 0;
  std::vector<uint32_t> turns_;
  std::vector<int64_t> defined_in_;
};

Command::Run Declare(CLI::App& command) {
  const auto flags = std::make_shared<Flags>();
  command.add_option("--output", flags->output, "Folder for a recording per host")->required();
  command.add_option("--hosts", flags->hosts, "Hosts")->check(CLI::Range(1, 1000));
  command
      .add_option("--threads", flags->threads, "Of each host, each with a lock and two connections")
      ->check(CLI::Range(1, 100'000));
  command.add_option("--calls", flags->calls, "Of each request")->check(CLI::Range(1, 1000));
  AddDurationFlag(command, "--request", flags->request, "How long a request takes");
  AddDurationFlag(command, "--length", flags->length, "Of the recordings");
  return [flags] {
    if (flags->request / flags->calls / flags->threads < 32 * kStep) {
      throw UsageError("that is more calls than a host has time for");
    }
    std::filesystem::create_directories(flags->output);
    for (int host = 0; host < flags->hosts; ++host) Crowd(*flags, host).Record();
    return 0;
  };
}

const Command kCrowd(11, "crowd", "Record hosts with very many slow requests at once", Declare);

}  // namespace
}  // namespace stitch
