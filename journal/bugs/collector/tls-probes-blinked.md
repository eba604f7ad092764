# OpenSSL's probes went after every 16,384 processes

**Found by** the outside check of the collector: 72 of 14,048 failed requests were not listed as failed.

**Cause.** The list of known processes is emptied at that size, and the watcher took each one that it was told of again for a new program.

**Fix.** It compares the process's id, as the watcher of Go does. It cost nothing.

**Test.** `test_probes_stay_when_the_list_of_known_processes_is_emptied`.
