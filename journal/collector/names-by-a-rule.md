# Names leave a host by a rule

## The problem

Each host guessed what was a user's text. Four known issues came from that:

- A user who was named like a common word left the host, in a path (`/users/bill`) or a thread's name (`export-bill`).
- A thread's name left unchecked if the kernel side thought that no request could have chosen it. A name from a file passed.
- With `--name-routes` a host grouped paths in another way and gave them other ids, so a tier with mixed flags counted one endpoint as two.
- Among many users, `/users/login` counted as `/users/*`.

## The design

Three questions were one function's. They are now apart.

| Question | Depends on |
|---|---|
| Which requests are one endpoint | Traffic, the list and the code. Never the flag |
| Its id | The pattern: a plain hash if the list alone lets it out, and else keyed |
| Whether its name goes with the id | [The rule](../../docs/privacy.md#endpoints), and the flag |

So one id can come with and without a name: from two hosts, or from one host before and after its search of the code. Readers must mend that.

| Option for the readers | Why not, or why |
|---|---|
| Key every sum by id, and name it at the end | About 80 places in the answers compare endpoints' texts |
| The assembler fills in names that it has seen | Stored results would depend on which stitcher had seen what |
| Another id once the name is known | Every start of a collector splits an endpoint |
| **A summary lists its keyed names, and a merge gives them to rows that have only the id** | Ten bytes for each named operation. The sum is folded once more if the name comes after such rows |

A question with `--endpoint` first looks its name or id up in the heads, and then reads results as if every collector had sent the name. That replaced the special case that only `requests` had, and it works on recordings too.

## Positions with few values

The generated test has 30 to 230 users, ten of them named after the program's literals or after words of the list, at five kinds of position.

| Meaning of "few" outside collections | Result |
|---|---|
| At most 10 words | A public site's scanners take every route's name, and so does an interface of 60 routes |
| Or new words have become rare | Failed at seed 0: once all of 60 users had come, `/export/cart` was sent |
| **Or at most 10 are off the list, or most requests have a word of the list** | 1,000 seeds pass, and both older cases do |

The cost: where users stand at the root, as in a forge, `/api/...` is sent only as an id unless most requests have listed words there.

For `/users/login` I first wanted a list of verbs that are nobody's name. A user called `search` defeats it. The code's own `users/login` is a fact, and it holds only for a path that ends there, so `/users/login/orders` is still a user's.

With `--name-routes`, I first named a word only from its ninth request, and then also where new words were rare. That kept a first `/alice/cart` on the host. But `graphs/dns_lookups` and `graphs/traced_or_not` failed: their routes come once or ten times, and the released manual promises such names among few. A first `/alice/cart` and a first `/kestrel/quote` differ in nothing, so the flag names both, as it did in 0.5.0.

## Threads

All names now go by one rule, so the kernel side no longer tracks which are in doubt: five flags and two functions became one flag. Business words such as `bill` and `order` left the list for threads, since an application's own are in its code. For that the search had to read the script on the command line, and to unpack the classes of jars.

| Option | Why not |
|---|---|
| The code alone, with no list | Every thread of a short recording would begin as `*`, and a JVM's would need its 130 MB of modules read. A large program's code also has most English words, so it protects less than the list |
| A script vouches for every name | The older test of card numbers failed at once: its user is a literal of its script, and a thread is named after her. That is the flag that stayed |
| Scripts under the working folder | A client's or a tool's script beside the server is not its code |

**Cost.** An uncommon word that stands only in a setting, an imported module or `-c` text is `*`, even in a thread that is named at the start. So is one of three letters, or in another script.

## Two small ones

**gRPC's deadline.** A client cancels both when it is done and when its time is up. The request says which in `grpc-timeout`. A cancel after three quarters of that now carries code 4. The slack is for a request that was read late. If a server reads both together after a stall, it cannot tell, and claims no failure.

**Operations.** A table kept 512 keys, and a collector names up to 2,048 operations. The table now keeps as many. Past that, `services` says that counts may be low.

## Tests

`ManyUsers.*`, `ThreadNames.*`, `ServiceCounts.*`, `tests/collector/test_names.py`, `test_grpc_deadlines.py` and `readers/mixed_names_sum_apart`.

## Java's symbol map

The map does not tell which classes were generated, so under `--kernel-only` their words left the host. The search for words could vouch for them, but it unpacks every archive and answers late, so a newly hot function would begin as `*`. A class's path is enough. The unwinder lists the class files and the archives' directories once, nested archives too, and again after 10 s if a class is missing. The cost: classes that are compiled from source at the start, or whose archive has been closed, are masked like generated ones.
