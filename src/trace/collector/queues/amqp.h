// What a client of AMQP 0-9-1, such as RabbitMQ's, publishes and is delivered.
#pragma once

#include "trace/collector/framing/framer.h"

namespace stitch::queues {

// Neither end answers the other, so it reports no frames but the one that says so.
std::unique_ptr<framing::Framer> FollowAmqpClient();

}  // namespace stitch::queues
