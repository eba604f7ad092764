# Results of earlier releases showed data in threads' names

**Found by** reading the code for every name that a request can choose.

**How it showed.** A thread named `pay-49291730655` in a request that 0.2.0 had sealed was shown as it was, for as long as that result was kept.

**Cause.** Names are vetted before they are sealed, and those releases did not do that.

**Fix.** Answers vet a thread's name as they write it, if it has a run of 11 digits or 12 in all, an e-mail address, a request line or a session's prefix. That changes nothing that this release seals.

**Wrong guesses.** The collector's own rule turned `kworker/u129:13` into `kworker/*:*`, and so changed final requests on any large machine. The same rule with five digits spared still took Jetty's `qtp527446182-20`, which the
independent check's upgrade round found. Harmless names are far commoner than harmful ones, and these results are final.

**The same mistake elsewhere.** New collectors made `*-*` of that name. Up to three letters before a long number now stay: `qtp*-*`.

**Cost.** In old results, a short number or a random token in a thread's name is still shown until they expire.

**Tests.** `Requests.ShowNoDataInTheThreadsNamesThatAnEarlierReleaseSealed`, `Names.OfSealedThreadsLoseOnlyWhatIsPlainlyAUsers`.
