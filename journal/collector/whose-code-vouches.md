# Whose code vouches for a word

A runtime says which file a function is in, and until 0.7.0 the collector believed it. But `class_eval`, `compile`, `vm.runInThisContext` and a Java compiler in memory all take that name from their caller, and template engines write real files. Six programs in five languages each leaked a customer's name.

## Functions

`stacks/own_code.cc` is now the one place that decides, for readers and symbol maps alike. It reads the source files that a stack names, and keeps the hashes of their identifiers. A word of a name stays if it is among them. Otherwise it keeps only listed words.

The identifiers are shared by a program's forks, so that 200 PHP workers read a file once. They are one set for all files, since a method of a PHP trait is named for a class in another file.

| Option | Why not, or why |
|---|---|
| Check only that the file exists | `__FILE__` exists |
| Distrust every file that is newer than the process | PHP's workers are recycled, so yesterday's template is older than today's worker. The age that counts is that of the process which they were forked from. And PHP is deployed without a restart |
| Trust a new file if other code names it, as an import does | Written, and dropped before it ran: `require "rules.php"` names a file that the program rewrites with a function for each customer |
| Use the time of the last change of state, which cannot be forged | A container's script often runs `chown -R` and then `exec`, which keeps the process's time of birth |
| Have the kernel side note which files traced programs write | It knows nothing of earlier runs |
| **Distrust a file of the program's own user that is newer than the program, or is in a folder named as caches are.** A newer entry script shows a deploy, and dates the files that came with it | Chosen |

What is left, in both directions:

- A file that an earlier run or another user generated passes for code, unless the first is in a folder of the list.
- A file that its program's own user changes under it, with no new entry script, keeps only the words that older files have too. That is `git pull` without a restart, or a checkout by the shell that then becomes `gunicorn`.
- A Java class in a folder that only `CLASSPATH` or a file of arguments names keeps only listed words, unless it is below the working folder.

A sample is not named while a file that it needs is unread, as already for libraries. Its cost was not measured.

## Routes, queues and threads

Found words were one set for the host, and `Routes` also remembered in each place that "the code" had the word. Now the set is by code (`CodeIdOf`: the executable and its script), and a place's note only groups requests. Whether the word leaves is asked again for each request's own program.

To key the set by process would have left a server that forks for each connection without names. The address of the executable's open file is shared by forks, but the kernel reuses it for the next `python3`. So the catalog follows forks by it only from the last process that ran a program.

A newly started program's first request can thus have only an id, even if an earlier run had the name.
