# An empty `cgroup` traced the whole host, and a bad address named no line

**Found by** trying the settings file as people mistype it. Other encodings, line ends and layouts were all read rightly, or refused with their line.

**How it showed.** `cgroup = ""`, or `--cgroup "$UNSET"`, traced every process. An empty `token-file` served loopback with no token. `listen = 7400` gave an error with no key or line, and `disk = "1.5G"` "could not be converted to UINT".

**Cause.** An empty value was the same as none. Addresses were checked only where they were used.

**Fix.** Those two flags refuse an empty value, addresses are checked as they are read, and the error for a size says what to write. An empty `--certs` stays: `stitch up` sets the file's aside with it, and nothing beyond loopback is then allowed.

**Cost.** An empty flag no longer sets aside the file's `cgroup` or `token-file`.

**Test.** `test_a_bad_value_is_an_error_that_names_its_line`.
