# The watcher never retired two Nodes from one disk image

**Found by** the outside check of the operator's tools.

**Cause.** It posted the host's id, which both had, and `retire` refused that as ambiguous. With one clone gone and another merely unreachable, the same refusal kept both.

**Fix.** `overdue` gives each row's stream, and the watcher retires that. A stream's id also retires its machine's refusal. A clone that takes a silent one's name now counts as its successor.

**Test.** `test_nodes_from_one_disk_image_are_retired_one_by_one` in `tests/test_watcher.py`, with a real API server.
