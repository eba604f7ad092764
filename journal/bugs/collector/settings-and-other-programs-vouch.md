# A settings file, or another program, vouched for a word of a path

**Found by** the outside check of the collector (`python3 -m gunicorn -c settings.py` sent a secret path), and the second outside check of the collector and connectors (one server's `/reports/ottoline` let another's `/shops/ottoline` out).

**Causes.** The first argument with a script's ending passed for the script, whatever the program and the flag before it. And found words were shared by the whole host, twice over: in `CodeWords`, and in the places of `Routes`. Queues' and threads' names had the same faults.

**Fix.** `command_line.cc` reads an interpreter's options, and other programs have no script. Words are [kept for each program's code](../../collector/whose-code-vouches.md#routes-queues-and-threads). Libraries and class files that a program wrote while it ran are not searched.

**Cost.** `python3 -m flask --app shop.py` no longer has a script, so its uncommon routes are ids.

**Tests.** `CommandLine.*`, `Routes.AWordOfOneProgramsCodeIsNotLentToAnother`, `test_neither_settings_nor_another_program_vouch_for_a_word`.
