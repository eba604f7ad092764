"""With the unit's rights the collector reads other users' Java, Python and Node.js."""

import shlex

from lab.guest import PATIENCE
from lab.rig.waiting import wait_until
from tests.collector import languages
from tests.collector.tracing import Trace

AS_NOBODY = "setpriv --reuid=65534 --regid=65534 --clear-groups"


def test_three_runtimes_have_functions_and_javas_locks_have_owners(guest):
    languages.arguments("java", guest.folder)
    guest.run(f"mkdir /run/shop; cp *.class {languages.HERE}/shop.* /run/shop; mkfifo /run/input")
    commands = {
        "python": "python3 /run/shop/shop.py",
        "node": "node --no-turbo-inlining /run/shop/shop.js",
        "java": f"java {shlex.join(languages.JAVA_FLAGS)} -cp /run/shop Shop <>/run/input",
    }

    def await_trace(shows, what):
        def so_far():
            guest.run("sleep 1; cp /var/lib/stitch-collect/*.stitch so-far")
            return Trace(guest.folder / "so-far")

        wait_until(lambda: shows(so_far()), what, PATIENCE)

    with guest.record() as recording:
        for language, command in commands.items():
            shop = guest.start(f"{AS_NOBODY} {command}")
            wanted = languages.PLACES[language]
            await_trace(lambda trace: wanted <= set(languages.places(trace)), str(wanted))
            if language == "java":
                guest.run("echo > /run/input")
                await_trace(languages.asked_for_collection, "a collection")
            guest.run(f"kill -KILL {shop}")
    languages.check_java_waits(Trace(recording.path))
