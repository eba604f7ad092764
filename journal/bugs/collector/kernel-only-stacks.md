# `--kernel-only` copied messages with its stacks

**Found by** the outside check of the collector: over 100 copies of a password were in its memory, from a server that reads requests into its stack.

**Cause.** Samples and futex sites copied the top of the stack in every mode.

**Fix.** Under that flag the kernel side keeps only words that point into the program's code, the libraries' area or the stack, and writes zeros for the rest. Taking no stacks
would have lost every function's name, and frame pointers alone most of them.

**Cost.** A call for each word, under that flag only. Compiled code outside those areas ends a stack.

**Test.** `test_kernel_only_copies_no_message_with_a_stack_and_still_names_functions`.
