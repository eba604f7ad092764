# Services and generated functions sent users' data in their names

**Found by** the outside check of the collector.

**How it showed.** A job in `export-4111111111111111.service` was sent under that name. With `--kernel-only`, Node.js's symbol map gave `rule_4111111111111111` and a template named for an e-mail address.

**Cause.** Each source of names masked for itself. One masked the tier and kept the unit, and one had no mask. Containers' and programs' names had none either.

**Fix.** `Catalog::Tell` is the only place where a definition enters a batch, and it calls [the gate](../../collector/one-gate.md). Names from a symbol map go through `FrameOf`, as those from a runtime's memory do. `LocalAnswerer::Ask` takes the same data out of every answer.

**Cost.** Answers are scanned once more. An old result's tier that reads as an e-mail address is shown as `*`. With `--kernel-only`, code that V8 or Python compiled from a string keeps only common words, as it does by default.

**What is left.** An old tier that was cut at the `@` of an address shows what came before it.

**Tests.** `Gate.*`, `PlainData.*`, `Units.ThatAreNamedAfterARequestLoseItsData`, `FrameNames.PublishedMapsTellTheApplicationFromItsLibraries`, `Joined.NoAnswerShowsTheDataThatAnOlderCollectorSentInNames`.
