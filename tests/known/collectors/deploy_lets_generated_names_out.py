"""PHP writes a file for each customer while it runs. Later a deploy replaces index.php alone.

The customer's file was not deployed, so its name must stay masked.

CONTROL=1: there is no deploy. Needs php-cli.
"""

import os
import re
import time

from tests.live.support.named import Recorded
from tests.live.support.script import CONTROL, need, verdict, write

INDEX = """<?php $file = __DIR__ . "/pages/invoice_" . $_GET["customer"] . ".php";
if (!is_file($file)) file_put_contents($file, '<?php for ($n = 0; $n < 5000000; $n++);');
include $file;
"""
os.makedirs("www/pages")
write("www/index.php", INDEX)
time.sleep(0.1)
php = Recorded("php", "-S", "127.0.0.1:8001", "-t", "www")
for second in range(40):
    php.get("/?customer=ottoline", 2)
    if second == 15 and not CONTROL:
        write("www/index.php", INDEX + "// The next version.\n")
    time.sleep(1)
names = set(re.findall(r"invoice_[^; ]*", php.stacks()))
need(names, "no frames were read")
verdict("invoice_ottoline.php" not in names, f"the generated file left the host as {names}")
