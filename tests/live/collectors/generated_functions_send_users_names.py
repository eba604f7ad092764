"""By default, users' names leave a host in the names of Ruby's and PHP's generated code.

Ruby defines a method for each customer with `class_eval(text, __FILE__, __LINE__)`, the form that
Rails and RuboCop prescribe. PHP compiles each customer's template into a file of its cache.
CONTROL=1: Ruby gives `class_eval` no file, and PHP uses `eval`. Needs ruby and php-cli.
"""

import os
import time

from tests.live.support.recorded import (
    CONTROL,
    DIR,
    finish,
    get,
    host,
    need,
    stitch,
    verdict,
    write,
)

place = "" if CONTROL else ", __FILE__, __LINE__ + 1"
write(
    "app.rb",
    """require "socket"
class Rules; end
def define_rule(name)
  Rules.class_eval <<~RUBY%s
    def discount_for_#{name}
      n = 0
      n += 1 while n < 3_000_000
    end
  RUBY
end
server = TCPServer.new("127.0.0.1", 8001)
loop do
  client = server.accept
  name = client.readpartial(4000)[/customer=(\\w+)/, 1]
  define_rule(name) unless Rules.method_defined?("discount_for_#{name}")
  Rules.new.send("discount_for_#{name}")
  client.write "HTTP/1.1 200 OK\\r\\nContent-Length: 0\\r\\n\\r\\n"
  client.close
end
"""
    % place,
)
write(
    "www/index.php",
    """<?php
$code = 'for ($n = 0, $sum = 0; $n < 5000000; $n++) $sum += $n; echo $sum;';
$file = dirname(__DIR__) . "/cache/invoice_" . $_GET["customer"] . ".php";
if (!is_file($file)) file_put_contents($file, "<?php $code");
"""
    + ("eval($code);" if CONTROL else "include $file;"),
)
os.mkdir("cache")
host("ruby", ["ruby", f"{DIR}/app.rb"], 8001)
host("php", ["php", "-S", "127.0.0.1:8002", "-t", "www"], 8002)
time.sleep(1)
for _ in range(40):
    need(b" 200 " in get(8001, "/report?customer=marguerite"), "no reply from Ruby")
    need(b" 200 " in get(8002, "/?customer=ottoline.dupont"), "no reply from PHP")
finish()
answer = stitch("stacks", "--input=recordings")
need("app.rb" in answer and "index.php" in answer, "no frames were read")
sent = stitch("dump", "recordings/ruby.stitch") + stitch("dump", "recordings/php.stitch")
leaked = [name for name in ("marguerite", "ottoline.dupont") if name in sent]
for name in leaked:
    print(next((row for row in answer.splitlines() if name in row), ""))
verdict(not leaked, "no customer's name in the recordings", leaked or "none")
