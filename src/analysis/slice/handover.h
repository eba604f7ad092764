// Hands a host over between releases, as a Carry.
#pragma once

#include "analysis/slice/host.h"
#include "analysis/slice/stored/carry.h"

namespace stitch::slice {

void HandOver(const Host& host, carry::Carry& carry);

// Fills an empty host. It has no habits yet, and no link that it holds is proven.
void TakeOver(const carry::Carry& carry, Host& host);

}  // namespace stitch::slice
