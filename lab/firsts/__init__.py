"""An estate of real servers, and incidents on which `stitch why` is graded at its first try."""
