# An answer that was read slowly lost its end

**Found** by a model tester that had not written the code, who read depths over TLS at 40 kB a second with `Connection: close`.

**How it showed.** Some answers had the status 200, and ended up to 28 kB early.

**Cause.** The door took a writable channel for one that had sent everything, and closed it a second after the answer was made. A WebSocket's last messages had the same fault, and any answer was cut after 60 s.

**Fix.** `Draining` counts both times from when output last moved, and lingers only once all has left.

**Cost.** A peer that reads a trickle keeps its connection until the answer is whole. The memory budget still bounds it.

**Test.** `DrainingTest`.
