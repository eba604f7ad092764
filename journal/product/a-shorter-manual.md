# A shorter manual

## The problem

By `wc -w`, the README and `docs/*.md` had 40,000 words in 36 files, and the changelog 6,900. Each fix had added a sentence, so user pages had become lists of rules.
They used "hop", "given up", "told" and "sealed" before explaining them, and the only glossary was in the architecture page. Two signs showed that nobody could keep so much text true:

- The tutorial's second command used a request id that no longer existed, since ids had changed.
- `limits.md` said that OpenSSL had no probes before Linux 7.3, and that virtual threads and the TLS of Python and Node.js were not traced. Other pages said the opposite.

## Options

| Option | Outcome |
|---|---|
| Tighten the sentences | Not tried. Earlier rounds had done that, and it made the pages cryptic |
| Move the rules to design notes | It would have moved the words and the upkeep. In a sample of `explain/`, `path/` and `detect/policy.h`, the thresholds were already named constants |
| Say only what a user does or reads, and leave rules to the code | Chosen |

A sentence stayed if a user would act differently for knowing it. To check that no name was lost, a script listed each code span of the old pages that the new ones lack.
Of the product's flags, JSON fields, metrics and alerts, none was on that list.

## What it costs

The manual no longer says exactly when a cause names a host, how a feed is timed, or which evidence explains how much network time. The code does, and so do the pages of commit 20fed701,
above all `why.md`, `calls.md`, `following.md` and `stitching.md`. That commit also has the full changelog of 0.3.0.

`tests/test_manual.py` checks every link, and runs the examples that use the demonstration's recording.
