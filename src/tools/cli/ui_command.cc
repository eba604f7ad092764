#include "base/core/log.h"
#include "base/program/process.h"
#include "base/program/program.h"
#include "query/answers/local_answerer.h"
#include "query/offline/offline.h"
#include "tools/cli/http_flags.h"

namespace stitch {
namespace {

Command::Run Declare(CLI::App& command) {
  struct Flags {
    std::vector<std::string> inputs;
    HttpOptions http;
  };
  auto flags = std::make_shared<Flags>();
  command.add_option("--input", flags->inputs, "A recording or a folder of them")
      ->type_name("PATH")
      ->required();
  AddHttpFlags(command, flags->http);
  command.add_flag("--insecure", flags->http.insecure,
                   "Allow an address beyond loopback with no token or TLS");
  command.footer("Example:\n  stitch ui --input recordings/");
  return [flags] {
    const std::unique_ptr<Results> results = StitchRecordings(flags->inputs);
    LocalAnswerer answerer(*results);
    CatchStopSignals();
    const HttpServer server(flags->http, answerer, [] { return true; });
    Log("serving on {}/", server.url());
    while (!WaitForStop(60 * kSecond)) {
    }
    return 0;
  };
}

const Command kUi(7, "ui", "Serve the web page and the API for recordings", Declare);

}  // namespace
}  // namespace stitch
