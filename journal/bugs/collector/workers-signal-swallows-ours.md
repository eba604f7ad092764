# A worker's signal to its master swallowed the operator's

**Found by** the outside check of the collector.

**How it showed.** None of ten SIGUSR1 to the collector reached a command whose worker also sent that signal.

**Cause.** Any like signal within 0.1 s was taken for the same one, sent to a whole group.

**Fix.** The kernel side notes the sender, and only the same sender's counts.

**Cost.** If two `kill` processes signal the collector and its command, the command gets both.

**Tests.** `SignalRelay.PassesOnWhatTheCommandGotOnlyFromAnotherSender`.
