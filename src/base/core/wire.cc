#include "base/core/wire.h"

#include "base/core/error.h"

namespace stitch {

void WireReader::CutOff() { throw Error("a field runs past the end of its record"); }

}  // namespace stitch
