# A compressed MySQL connection could pass for replication

**Found by** the outside check of the clients, in work that was not yet released.

**How it showed.** After one statement of a certain length, 0 of 100 later ones were listed.

**Cause.** With compression a packet's header has seven bytes. The low byte of its plain length was read as the command, and 0x12 asks for the binary log.

**Fix.** The framer reads the login's capabilities, for zlib and zstd, and then follows the longer header. Short packets are left plain, so goodbyes are known there too. It cost nothing.

**Test.** `Mysql.ACompressedPacketIsNoCommand`.
