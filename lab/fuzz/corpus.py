"""Writes the inputs that the tests give each fuzzer: the same ones every time.

libFuzzer's own choice depends on addresses, and so differs between runs even with one seed.
"""

import random
import sys
from pathlib import Path

INPUTS = 10_000
LONGEST = 4096

folder = Path(sys.argv[1])
folder.mkdir(exist_ok=True)
dice = random.Random(1)
for number in range(INPUTS):
    length = dice.randrange(LONGEST)
    # With few different bytes, events meet on the same threads and objects.
    alphabet = dice.randbytes(2 ** dice.randint(1, 10))
    (folder / str(number)).write_bytes(bytes(dice.choices(alphabet, k=length)))
