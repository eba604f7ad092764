# A caller that trickled bytes kept 16 MiB for ever

**Found by** our own reading of the transport.

**Cause.** A frame's memory is taken when its length arrives, and any byte kept the connection from counting as silent.

**Fix.** A frame that has begun must grow by an eighth between two reviews, which are 15 s apart. So a trickle ends within 30 s, and any frame within two and a half minutes.

**Cost.** A link that carries a typical append in over two minutes is dropped. The collector's own timeout is far shorter.

**Test.** `RawPort.ACallerThatTricklesALargeFrameIsHungUpOn`.
