"""Small recordings with their truth, which are judged again with no root and no server."""
