"""It stays in four functions. A fifth is made at run time, and is named for a customer."""

import json
import threading
import time

ROWS = [{"id": number} for number in range(20000)]


class Basket:
    def discount(self):
        return sum(price * 31 % 1009 for price in range(100000))


def größe():
    return json.dumps(ROWS)


def back_off():
    while True:
        time.sleep(0.1)


def apply_rules():
    rules = {}
    exec("def check_zofia_kowalska():\n for _ in range(300000): pass", rules)
    rules["check_zofia_kowalska"]()


threading.Thread(target=back_off).start()
while True:
    Basket().discount()
    größe()
    apply_rules()
