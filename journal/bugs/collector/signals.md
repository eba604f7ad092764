# A group's signal reached the command twice, and `nohup` was undone

**Found by** the outside check of the collector: 23 of 30 gentle stops were cut short, and an ignored hang-up ended the collector.

**Cause.** Every signal that no key made was passed on, and nothing in a signal says that it went to a group. Linux queues a blocked signal even if it is ignored.

**Fix.** A hook on `signal_generate` notes when the command and the collector are sent each signal. One is passed on only if the command had none within 0.1 s. A process group of the command's own
would lose the terminal, and not help under systemd. Without a command, an ignored hang-up is not watched.

**Cost.** A signal is passed on 0.1 s late.

**Tests.** `test_a_signal_to_the_whole_group_reaches_the_command_once`, `test_a_hang_up_that_is_ignored_does_not_end_the_collector`.
