# A cause's example opened at a step that it had not slowed

**Found by** the outside check of the page.

**How it showed.** A step of 57 µs, in a request that had queued for 48 ms.

**Cause.** The link asked for the cause's own kind, though most of its share was felt as a queue. A link to a provisional request's step could mean another once it was final.

**Fix.** It asks for the kind that has most of the share. A step enters the address only once its request is final. It cost nothing.

**Test.** `tests/known/page/example_opens_wrong_step.py`.
