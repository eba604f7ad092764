# No std::counting_semaphore

`http_test` hung once on a busy machine. Its threads slept in `acquire()` after the test had released enough places for all of them. In libstdc++ 12, `release` wakes
sleepers only if the count was zero, and `acquire` can go to sleep on a count above zero after losing a race for it. The answerer limited its lists with the same class,
so a real question could have hung. Both now use `base/core/semaphore.h`, a mutex and a condition variable.
