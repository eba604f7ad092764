# The collector kept ended programs open

**Found by** the outside check of the collector: 30 s after a service ended, a deploy found no space and `umount` failed.

**Cause.** The unwinder dropped a file only past 128 files or 32 MB, never for lack of use.

**Fix.** Five times a second it closes files that no known process still maps. Probes also go within 0.1 s of their process.

**Cost.** A program that is run again and again is read once a second at most. A file can stay open for a few tenths of a second, or while the collector is frozen.

**Test.** `test_the_file_of_a_program_that_has_ended_is_let_go`.

**The first fix had faults,** which a second check found. It took a program whose file was replaced for gone, and then read a library's successor in its place, so samples named wrong functions. It missed unloaded
libraries and unreaped Go programs. Now `map_files` says what is mapped, an opened file must be the one that the maps had, and a zombie counts as ended. The tests are
`test_a_library_keeps_its_names_through_a_deploy_and_is_let_go_once_unloaded` and `test_a_go_program_that_nobody_has_reaped_is_let_go`.
