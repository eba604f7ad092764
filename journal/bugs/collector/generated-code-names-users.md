# Customers' names left in the names of generated code

**Found by** the outside check of the collector, in Ruby's `class_eval` with `__FILE__` and in PHP's compiled templates. The test for it showed the same in Python, Node.js and Java.

**Cause.** Any path, or any source's name that ends in `.java`, counted as proof that a function was the application's.

**Fix.** A name keeps only words that [the program's own files](../../collector/whose-code-vouches.md) have, and a Java class needs a class file or an archive.

**Cost.** The collector reads the source files on sampled stacks, once for a program and its forks.

**Tests.** `test_no_customer_is_named_by_generated_code`, which fails with 0.6.0 in all six cases, and `test_php_that_is_deployed_under_a_running_server_keeps_its_names`.
