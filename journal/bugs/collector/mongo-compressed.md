# Compressed MongoDB traffic hid failures and invented requests

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** Five queries that timed out gave 15 requests, of which none had failed.

**Cause.** Each compressed message was taken for a request with no status.

**Fix.** The first 1,024 bytes of each are inflated, from Snappy, zlib or Zstandard. Plain messages are read as far, since an error's code may follow a long text. The CPU time was not measured. A message with over 16 KiB of Zstandard may stay unread.

**Test.** `Mongo.ACompressedMessageIsReadLikeAnother` and `Mongo.AnErrorsCodeMayFollowALongText`.
