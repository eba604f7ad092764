#include "trace/collector/command_line.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <vector>

namespace stitch {
namespace {

std::string ScriptIn(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  return ScriptAmong(std::span(words).subspan(1), words[0]);
}

TEST(CommandLine, TheScriptIsWhatTheInterpreterRuns) {
  for (const char* line :
       {"python3.11 APP settings.py", "python3 -u -W ignore -Xdev APP -c settings.py",
        "python3 -uWignore::DeprecationWarning APP", "python3 -- APP",
        "node -r ./settings.js --no-warnings --env-file=a.js APP", "node --import a.mjs APP",
        "deno run --config deno.ts APP", "ruby3.1 -I lib -r ./settings.rb -w APP",
        "ruby -rsettings APP", "php8.2 -c settings.php -d a=b -S :80 -t www APP", "php -f APP",
        "perl5.36.0 -w -Mstrict APP", "bash -eu -o pipefail APP", "java -cp a.jar -Dx=y APP",
        "uwsgi-core --ini settings.py --wsgi-file APP", "uwsgi --file=APP"})
    EXPECT_EQ(ScriptIn(line), "APP") << line;
}

TEST(CommandLine, AnOptionsValueHidesNoScript) {
  for (const char* line :
       {"ruby -W:no-deprecated APP", "ruby -wW:performance APP", "ruby -W APP", "ruby -i.save APP",
        "ruby --backtrace-limit 9 APP", "perl -d:Trace APP", "perl -CE APP",
        "node --max-http-header-size 32768 APP", "node --unhandled_rejections warn APP",
        "node --dns-result-order ipv4first --inspect APP settings.js",
        "java --enable-native-access ALL-UNNAMED APP"})
    EXPECT_EQ(ScriptIn(line), "APP") << line;
}

TEST(CommandLine, SettingsAndInputAreNoScript) {
  for (const char* line :
       {"python3 -m gunicorn -c settings.py", "python3 -mgunicorn settings.py",
        "python3 -um shop settings.py", "python3 -c serve() settings.py", "python3 - settings.py",
        "node -e serve() settings.js", "node --eval=serve() settings.js", "ruby -we serve a.rb",
        "php -S :80 -c settings.php", "php-fpm8.2 -y settings.php", "sh -c exec settings.sh",
        "java -jar shop.jar rules.js", "k6 run settings.js", "shop --config settings.py",
        "uwsgi --ini settings.py"})
    EXPECT_EQ(ScriptIn(line), "") << line;
}

}  // namespace
}  // namespace stitch
