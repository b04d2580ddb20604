# An answer that was read slowly lost its end

**Found** by a model tester that had not written the code, who read depths over TLS at 40 kB a second with `Connection: close`.

**How it showed.** Some answers had the status 200, and ended up to 28 kB early.

**Cause.** The door took a writable channel for one that had sent everything, and closed it a second after the answer was made. Any answer was cut after 60 s.
A WebSocket's last messages were cut after 30 s. The tester showed that too: a ping waited behind a message of 4 MB, so the stream was closed as silent, and each resume lost the same message's end.

**Fix.** `Draining` counts from when output last moved, and lingers for long once any has had to wait. Such a stream is still closed, and its timer fires, but it gets the whole message and its cursor. A revoked key's gets one second: a tester found that the first version let it read on.

**Cost.** A peer that reads a trickle keeps its connection until the answer is whole. The memory budget still bounds it.

**Test.** `DrainingTest`.
