# A PHP page that printed before a slow query blamed nginx

**Found by** the outside check of the graphs, in 0.4.0.

**How it showed.** All 3 s were `nginx/unknown`, in `complete` requests.

**Cause.** A hop closed 2 s after its last write, though its thread was still at work for it.

**Fix.** That limit holds only if frames have ended the reply. Otherwise the hop stays open while its thread stays with it, up to 45 s from its start. A hop with no frames whose thread works on after a whole reply is filed that much later.

**Test.** `Lifetime.AReplyWithNoFramesGoesOnAfterALongCall`.
