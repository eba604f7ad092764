# Counting what never arrives

Loss used to travel only in the header of a later batch. A collector that died, or could not spool, took its counts with it.

| Question | Choice | Why not the other |
|---|---|---|
| Where is the count kept? | In the name of an empty file | Contents need a block, and the count matters most when the disk has none |
| When is it written? | Each second while batches wait or are dropped | A healthy collector writes nothing |
| How does it reach the cluster? | A call of its own, `ingest.account` | A made-up last batch could share its number with one that was already on its way. Adding it to the successor's stream would count twice if that died too |
| What makes a repeat harmless? | The stream's high mark keeps the counts, and they only rise to what is told | |

These counts are in `audit` and `status`, and in no window's ledger, since their windows may be sealed.

A spool that is lost together with its collector leaves no count anywhere. That stays one `unclean_end`.
