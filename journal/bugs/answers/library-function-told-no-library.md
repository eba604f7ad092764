# A library's function did not tell which library

**Found by** a first try on an unseen incident, `koa_brotli`: Node.js compresses replies with Brotli.

**How it showed.** The cause was CPU "in the library function UpdateNodes", and nothing said Brotli.

**Cause.** Its samples have one frame, as code without frame pointers gives. So the library's entry point was never recorded, and cannot be named.

**Fix.** Where the function has no known caller, the sentence adds the next one that has at least tripled and has a tenth of the rise. Here that is `BrotliCreateHqZopfliBackwardReferences`, with 3.9 ms a request beside 11.7.

**Left.** A second name makes it likelier that the library is recognised, but not sure. The entry point needs unwinding by `.eh_frame` in the collector, which was not tried.

**Test.** `Sentence.NamesASecondLibraryFunctionIfNoCallerIsKnown`.
