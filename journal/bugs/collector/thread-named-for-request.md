# A thread that was started for a request took its user's name off the host

**Found by** the outside check of the collector, as what [the first fix](names-that-requests-choose.md) left open.

**How it showed.** A server started a thread for each request, which named itself `marguerite`. The name was in the recording and in results. A forked process and an untraced neighbour's thread did the same.

**Cause.** A new thread could take any name, because a pool that grows on demand looks just the same to the kernel.

**Fix.** The kernel side marks a name as in doubt if a new thread takes it after input, or if the collector did not see the thread start and it is under ten minutes old. Such a name keeps only words that are
shown to be a programmer's: those of a list, those of names that are not in doubt, and those that a background thread finds in the process's compiled code.

| Option | Why not |
|---|---|
| Hide the words that the request had | Bodies are not read, and a user's name often comes from a database |
| Show a name once its thread has lasted | A session's thread lasts too, and a pool would be nameless at first |
| Search scripts too | They hold users' names as settings and examples |
| Search every library | libcrypto and zlib credit their authors: 3 more of 60 common first names passed |

**Cost.** An uncommon word that stands only in a script, a setting or a packed class becomes `*`. One that is in the code is `*` until the search ends, about 0.1 s. The search keeps to a two-hundredth of a core
after its first second. Of 60 common names of people, `mark`, `max` and `carter` still pass, as words of code.

**Tests.** `ThreadNames.*`, `test_card_numbers_are_in_no_batch_spool_or_result`, `collectors/thread_named_for_request`.

Keeping up to three letters before a long number, for Jetty, sent `ann19850412` as `ann*`, as an outside check found. Now only `qtp` is kept (`Names.WhatLooksLikeDataGoes`).
