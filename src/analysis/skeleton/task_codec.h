// Tasks and orders as stitchers of one release send them. Nothing stores them, so they have no
// version. The decoders throw Error.
#pragma once

#include "analysis/skeleton/supply.h"
#include "base/core/wire.h"

namespace stitch::linking {

void EncodeTask(const Task& task, WireWriter& out);
Task DecodeTask(WireReader& in);

void EncodeLot(LotId lot, WireWriter& out);
LotId DecodeLot(WireReader& in);

// Without its lot.
void EncodeOrder(const Order& order, WireWriter& out);
void DecodeOrder(WireReader& in, Order& order);

}  // namespace stitch::linking
