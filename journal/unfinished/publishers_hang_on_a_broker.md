# Publishers that hang on a broker

The script beside this file raises RabbitMQ's memory alarm under four workers that publish. It fails: the first cause is still a timer, and only the second names the broker. See [turned away](../answers/turned-away.md). It needs what `make live-deps` installs.
