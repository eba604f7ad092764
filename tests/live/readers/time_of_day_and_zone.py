"""Local times on the command line: a time of day takes today's offset and not that of the results'
day, and a POSIX TZ such as JST-9 is taken for UTC.
"""

import datetime
import os
import zoneinfo

from tests.live.support.readers import span_of
from tests.live.support.script import CONTROL, DIR, LAB, STITCH, log, need, run, verdict

berlin = zoneinfo.ZoneInfo("Europe/Berlin")
winter_now = not datetime.datetime.now(berlin).dst()
start = datetime.datetime(2026, 7 if winter_now != CONTROL else 1, 1, 12, 0, tzinfo=berlin)
t = start.timestamp()
need(
    run(
        LAB,
        "fleet",
        "--hosts=3",
        "--seconds=20",
        "--shape=lean",
        "--rate=500",
        "--start",
        t,
        "--output",
        DIR + "/r",
    ).returncode
    == 0,
    "no recording",
)


def listed(zone, asked):
    os.environ["TZ"] = zone
    x = run(STITCH, "requests", "--input", DIR + "/r", "--json", "--range", asked)
    log(
        f"TZ={zone} --range '{asked}': exit {x.returncode}, {len(x.stdout.splitlines())} requests",
        x.stderr.strip(),
    )
    return x.returncode, len(x.stdout.splitlines())


want = listed("UTC", span_of(t, t + 60))
need(want[1], "no requests")
tokyo = start.astimezone(zoneinfo.ZoneInfo("Asia/Tokyo"))
got = [
    listed("Europe/Berlin", "12:00..12:01"),
    listed("Asia/Tokyo" if CONTROL else "JST-9", f"{tokyo:%Y-%m-%d %H}:00..{tokyo:%H}:01"),
]
verdict(
    all(each == want or each[0] != 0 for each in got),
    f"{got[0][1]} and {got[1][1]} of {want[1]} requests",
)
