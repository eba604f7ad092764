# An inlined `std::` algorithm was named as the application's function

**Found by** the outside check of the clients, in work that was not yet released.

**How it showed.** With `g++ -O2 -g`, `why` said "in count_if<__gnu_cxx::__normal_iterator<..." where 0.2.0 had `count_duplicates`.

**Cause.** GCC gives a template of a lambda or a local type no linkage name, and its plain name lacks `std::`. glibc's inline functions, such as `atol`, have none either.

**Fix.** Such a function is the library's if it was declared under `include/c++` or `/usr/include`. The application's own lose their template arguments.

**Cost.** libdw reads a unit's table of files.

**Test.** `test_an_inlined_algorithm_of_the_library_is_not_the_applications`.
