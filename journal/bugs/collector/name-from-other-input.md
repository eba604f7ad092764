# A user's name left the host in a thread's, if it came by a pipe, UDP or an argument

**Found by** the outside check of the operator's tools: a pool's worker that set its title from its job had it in 30 of 30 requests.

**Cause.** Only a read from a TCP or Unix stream was input, and an exec forgot all of it.

**Fix.** UDP is input too. A name is [in doubt](thread-named-for-request.md) if its thread has read from a pipe or the like, or if it is the first of a program that was started after input.

**Cost.** Such a name loses an uncommon word that stands only in a script. An answer from DNS is input, so older threads keep the names that they had then.

**Not done.** A pipe's doubt is not passed to other threads: most programs read one as they start, and all their pools would lose their names.

**Tests.** `test_no_other_input_names_a_thread`, `collectors/name_from_other_input`.
