# A collector leaked memory on some damaged program files

Found by the fuzzer of binaries, which had then been told not to look for leaks.

**Cause.** If no section is named `.eh_frame`, libdw finds the unwind tables by the program headers, and has libelf read the whole file. libelf then takes every section for a part of that copy,
and never frees those that it had read before.

**Fix.** A file that has sections, but none of that name, is not asked for unwind tables.

**Cost.** Its stacks go by frame pointers alone.

**Test.** `ElfImage.AFileWhoseUnwindTablesHaveNoSectionLeaksNothing`. The fuzzer looks for leaks again, and found none in 86,000 runs.
