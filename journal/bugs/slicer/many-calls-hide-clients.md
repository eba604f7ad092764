# On a host with very many calls, callees counted as requests

**Found by** the list of limits that had left the manual.

**Cause.** A slicer tells the join of 131,072 uses of client connections in a window. Repeats were found by a table of 512 places, so a pool of a thousand connections could fill the list with them.

**Fix.** From that length on an exact index finds repeats, and the list may have 524,288 entries. A slicer knows 65,536 sockets at a time.

**What is left.** It still keeps only 4,096 serving processes, addresses, and pairs of address and port. The last two are sent again and again, and stored with every residue.

**Test.** `Contacts.AClientIsToldHoweverOftenOthersWereUsedInItsWindow`. `Contacts.AServerThatCallsThousandsOfPortsHasAllItsGuises` is an expected failure.
