#include "trace/collector/command_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace stitch {
namespace {

// Each list has a blank after each of its words.
struct Interpreter {
  std::string_view names;       // Without their versions.
  std::string_view valued;      // Options that take a value.
  std::string_view instead;     // Those that give it something to run in place of a script.
  bool joins_letters = true;    // As in "-uWignore".
  std::string_view verbs{};     // Those that may come before the script.
  std::string_view attached{};  // Letters whose value, if any, is the rest of their word.
};

constexpr auto kInterpreters = std::to_array<Interpreter>({
    {"python pypy platform-python ", "-W -X --check-hash-based-pycs ", "-c -m "},
    {"node nodejs bun deno ",
     "-C -c -r --allow-fs-read --allow-fs-write --build-snapshot-config --cert --conditions "
     "--config --cpu-prof-dir --cpu-prof-interval --cpu-prof-name --cwd --debug-port --define "
     "--diagnostic-dir --disable-proto --disable-warning --dns-result-order --env-file "
     "--env-file-if-exists --es-module-specifier-resolution --experimental-config-file "
     "--experimental-default-type --experimental-loader --experimental-policy "
     "--experimental-sea-config --experimental-specifier-resolution --heap-prof-dir "
     "--heap-prof-interval --heap-prof-name --heapsnapshot-near-heap-limit --heapsnapshot-signal "
     "--http-parser --icu-data-dir --import --import-map --input-type --inspect-port "
     "--inspect-publish-uid --loader --localstorage-file --location --log-level "
     "--max-http-header-size --max-old-space-size-percentage "
     "--network-family-autoselection-attempt-timeout --openssl-config --policy-integrity --port "
     "--preload --redirect-warnings --report-dir --report-directory --report-filename "
     "--report-signal --require --secure-heap "
     "--secure-heap-min --security-revert --security-reverts --seed --snapshot-blob --title "
     "--tls-cipher-list --tls-keylog --trace-event-categories --trace-event-file-pattern "
     "--trace-require-module --tsconfig-override --unhandled-rejections --use-largepages "
     "--v8-pool-size --watch-kill-signal --watch-path ",
     "-e --eval -p --print --run ", false, "run serve "},
    {"ruby ",
     "-r -I -C -X -E --encoding --external-encoding --internal-encoding --enable --disable "
     "--backtrace-limit --crash-report --dump --parser ",
     "-e ", true, "", "-W -F -i -x "},
    {"php ", "-c -d -S -t -z --php-ini --define --server --docroot ", "-r -B -R -E --run "},
    {"perl ", "-I -M -m ", "-e -E ", true, "", "-C -D -F -i -x "},
    {"sh bash dash ash ksh zsh busybox ", "-o -O --rcfile --init-file ", "-c -s ", true, "sh ash "},
    {"java ",
     "-cp -classpath --class-path -p --module-path --upgrade-module-path --add-modules "
     "--add-opens --add-exports --add-reads --patch-module --source --limit-modules "
     "--enable-native-access ",
     "-jar -m --module ", false},
});

bool Lists(std::string_view list, std::string_view word) {
  return fmt::format(" {}", list).find(fmt::format(" {} ", word)) != std::string::npos;
}

std::string ScriptOf(const Interpreter& interpreter, std::span<const std::string> arguments) {
  for (size_t at = 0; at < arguments.size(); ++at) {
    const std::string& word = arguments[at];
    if (Lists(interpreter.verbs, word)) continue;
    if (word == "-") return "";
    if (!word.starts_with('-')) return word;
    std::string option = word.substr(0, word.find('='));
    bool has_value = option != word;
    std::ranges::replace(option, '_', '-');  // Node.js takes either.
    if (interpreter.joins_letters && !word.starts_with("--")) {
      const auto letter = std::find_if(word.begin() + 1, word.end() - 1, [&](char one) {
        const std::string alone = {'-', one};
        // A colon starts a value too, as in "-d:Trace".
        return one == ':' || Lists(interpreter.valued, alone) ||
               Lists(interpreter.instead, alone) || Lists(interpreter.attached, alone);
      });
      option = {'-', *letter};
      has_value = letter + 1 != word.end();
    }
    if (Lists(interpreter.instead, option)) return "";
    if (Lists(interpreter.valued, option) && !has_value) ++at;
  }
  return "";
}

// uWSGI has many options and no operand.
std::string ScriptOfUwsgi(std::span<const std::string> arguments) {
  for (size_t at = 0; at < arguments.size(); ++at) {
    const std::string& word = arguments[at];
    const size_t equals = word.find('=');
    if (!Lists("--wsgi-file --file --rack --psgi ", word.substr(0, equals))) continue;
    if (equals != word.npos) return word.substr(equals + 1);
    if (at + 1 < arguments.size()) return arguments[at + 1];
  }
  return "";
}

}  // namespace

std::string ScriptAmong(std::span<const std::string> arguments, std::string_view program) {
  if (program.starts_with("uwsgi")) return ScriptOfUwsgi(arguments);
  const std::string_view name = program.substr(0, program.find_first_of("0123456789. "));
  for (const Interpreter& interpreter : kInterpreters) {
    if (Lists(interpreter.names, name)) return ScriptOf(interpreter, arguments);
  }
  return "";
}

}  // namespace stitch
