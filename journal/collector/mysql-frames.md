# MySQL is framed in full

It [used to take turns](statements.md), since the end of a result seemed to depend on the login, which an older connection has not shown. But a turn ends at any long pause, and so the slowest queries were listed as the quickest.

The replies describe themselves well enough:

| Doubt | What decides it |
|---|---|
| Whether an EOF follows the columns | The old EOF has five bytes, and the OK that replaced it at least seven. So the first old one is no end, and any new one is |
| Whether MariaDB has left the columns out | Nothing needs to: columns are passed over like rows |
| Whether a cursor stops the result | The command asked for one, and the EOF says that it exists |
| Whether an EOF ends a prepared statement | An earlier result, or else the next bytes. One that comes after all is passed over |

Compressed packets are inflated, up to 64 KiB of each. Where rows were not copied, the last bytes of a transfer show the end. If the next command comes first, the hop has `frames_lost`.

The framing has a new number in batches, but their layout is the same: a stitcher treats any number that it does not know as a protocol whose replies come in order.
