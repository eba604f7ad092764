// trace, stacks and otlp.
#include <fmt/ranges.h>

#include "base/program/flags.h"
#include "base/program/process.h"
#include "base/program/program.h"
#include "query/export/files.h"
#include "query/export/otlp_exporter.h"
#include "tools/cli/source.h"
#include "trace/ship/sender.h"

namespace stitch {
namespace {

Command::Run DeclareTrace(CLI::App& command) {
  auto source = std::make_shared<Source>(command);
  source->AddId();
  command.footer(
      "Example:\n  stitch trace --cluster 127.0.0.1:7400 d679b6609c41e07a5b3d2f68 > request.json");
  return [source] {
    const Parts next = PerfettoTrace(source->Open(), source->question());
    for (std::string part; !(part = next()).empty();) fmt::print("{}", part);
    return 0;
  };
}

Command::Run DeclareStacks(CLI::App& command) {
  auto source = std::make_shared<Source>(command);
  source->AddRange();
  source->AddEntry();
  source->AddOrigin();
  source->AddSlowerThan();
  command.footer(
      "Example:\n  stitch stacks --input recordings/ --slower-than 20ms | flamegraph.pl "
      "--countname ns > blame.svg");
  return [source] {
    const Page page = FoldedStacks(source->Open(), source->question());
    if (!page.note.empty()) LogLine(page.note);
    fmt::print("{}", page.lines);
    return 0;
  };
}

// The export's own questions take any names. A follower may be waiting for a tier's first request.
void CheckFront(Answerer& answerer, const Question& question, bool follow) {
  const auto front = question.parameters.find("front");
  if (front == question.parameters.end()) return;
  try {
    answerer.Ask({"services", {*front}});
  } catch (const UsageError&) {
    throw;
  } catch (const Error& error) {
    if (!follow) throw;
    LogLine(error.what());
  }
}

Command::Run DeclareOtlp(CLI::App& command) {
  struct Flags : ExportOptions {
    Receiver receiver;
  };
  auto flags = std::make_shared<Flags>();
  auto source = std::make_shared<Source>(command);
  source->AddRange();
  source->AddFront();
  source->AddSlowerThan();
  source->AddOrigin();
  command
      .add_option("--endpoint", flags->receiver.url,
                  "The receiver; with no path, /v1/traces is added")
      ->type_name("URL");
  command
      .add_option("--header", flags->receiver.headers, "A header to send, such as one with a key")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
  command
      .add_option("--ca-file", flags->receiver.ca_file,
                  "For HTTPS, the authority to trust instead of the system's")
      ->check(CLI::ExistingFile.description(""))
      ->type_name("FILE");
  command.add_flag("--follow", flags->follow, "Keep running, and send each window as it is stored")
      ->excludes("--input");
  command
      .add_option("--id", flags->id,
                  "A name for this exporter, by which it resumes where it stopped")
      ->type_name("NAME")
      ->check(NotEmpty())
      ->needs("--follow");
  command.add_flag("--provisional", flags->provisional,
                   "Send requests before they are stored, marked as provisional, so that no late "
                   "host delays them");
  command.add_flag(
      "--unsampled", flags->unsampled,
      "Also send requests that the application did not sample, as traces of their own");
  command.add_option("--connections", flags->connections, "The most batches in flight at once")
      ->check(CLI::Range(1, 256).description(""))
      ->capture_default_str()
      ->type_name("N");
  AddDurationFlag(command, "--patience", flags->patience,
                  "Without --follow, give up on a receiver that fails for this long");
  command.footer(
      "The OTEL_EXPORTER_OTLP_* variables apply where no flag is given.\n\nExample:\n  stitch otlp "
      "--cluster 127.0.0.1:7400 --follow --slower-than 50ms --endpoint http://127.0.0.1:4318");
  return [=] {
    flags->places = StateFolder() / "stitch-otlp";
    flags->cluster = fmt::format("{}", source->addresses());
    flags->receiver.insecure = source->insecure();
    const Receiver receiver = WithStandardVariables(flags->receiver);
    CheckReceiver(receiver);
    Answerer& answerer = source->Open();
    CheckFront(answerer, source->question(), flags->follow);
    CatchStopSignals();
    const ExportCounts counts =
        ExportOtlp(answerer, source->question(), receiver, *flags, WaitForStop);
    if (counts.unsampled > 0) {
      Log("{} requests were left out, as their traces are not sampled; --unsampled sends them",
          counts.unsampled);
    }
    fmt::print("{{\"sent\":{},\"rejected\":{}}}\n", counts.sent, counts.rejected);
    return counts.rejected == 0 && counts.whole ? 0 : 1;
  };
}

const Command kTrace(60, "trace", "Print one request as a trace file for Perfetto", DeclareTrace);
const Command kStacks(61, "stacks", "Print blame as folded stacks for a flame graph",
                      DeclareStacks);
const Command kOtlp(62, "otlp", "Send requests as spans to an OpenTelemetry receiver", DeclareOtlp);

}  // namespace
}  // namespace stitch
