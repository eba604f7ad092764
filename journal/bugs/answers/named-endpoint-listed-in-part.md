# An endpoint's name found only the requests of collectors that name routes

**Found by** the outside check of the connectors.

**How it showed.** With `--name-routes` on one of two hosts, `requests --endpoint` listed half of the requests, with no note.

**Cause.** A name with an uncommon word has a plain hash as its id on a collector that names routes, and a keyed one elsewhere. Readers do not get the key.

**Fix.** The list says so, if that entry tier has both named and nameless endpoints. The two stay apart.

**Cost.** One read of the range's roll-ups for a list by name.

**Wrong guess.** Looking the name's id up in the heads passed a unit test in which both collectors gave one id, and did nothing for real ones.

**Tests.** `Requests.SayThatANameMissesThoseOfCollectorsThatNameNothing`. `readers/mixed_uncommon_names` shows what is open.
