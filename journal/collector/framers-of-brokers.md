# MongoDB, Kafka and AMQP

**Problem.** Counted in turns, a driver's heartbeat or long poll is a request of many seconds, and tops the list of the slowest. Kafka's writes overlap on one connection, which turns cannot pair.

- MongoDB and Kafka both begin each message with its length, and answer in order. One `SizedFramer` finds the messages, and shows each protocol their first 255 bytes.
  The id that a reply repeats is only a check: if it differs, the framer says that it lost its place.
- AMQP has no exchanges worth the name. A publish has no reply, confirms may cover many, and deliveries are pushed. It is recognised, and then counts as `push`.
  The cost: a wait for a confirm is no call.
- libbson was not used. It wants whole documents, and we copy only a message's start.
- Kafka's header is a few small numbers, which any binary protocol could match. So the client's name must be there and printable.
  A broker reads the length by itself, so the framer also recognises a header with no length before it.

## Against public captures

The TCP payloads of nDPI's 696 sample captures went through the recognisers. Its AMQP capture gave `push` on 3 of 3 connections. Its Kafka capture gave 14 requests and 11 replies,
and lost its place once. Its MongoDB capture gave 4 requests. No other capture was taken for Kafka or MongoDB, not even the one that nDPI keeps for its own false match of MongoDB.
