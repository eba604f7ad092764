# Each folder keeps its state to itself

## The problem

Nearly every function takes the whole `Host`, and could change any field. About 90 pairs of a file and a field were changes of another folder's state. `link/charges.cc` alone set eight fields of `tasks/`, and `link/` set three of a futex's.

## The choice

| Option | |
|---|---|
| A class for each part, with getters, as `Connection` is | The compiler would check it. It renames about a thousand uses, and checkpoints could no longer walk plain structs |
| Fields that others may read come first in each struct | It reorders fields that were placed by their cache lines |
| **A comment lists them, and the linter reads the text** | Chosen. It takes a second, and misses a change through a pointer or an `auto&` to a whole part |

Fields moved to the folder that decides them. The other changes became small functions of their owner. The records in `work/work.h` stay shared, but for `JobLink`. The slicer grew by about 100 lines.
