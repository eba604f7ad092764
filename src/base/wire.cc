#include "base/wire.h"

#include "base/error.h"

namespace stitch {

void WireReader::CutOff() { throw Error("a field runs past the end of its record"); }

}  // namespace stitch
