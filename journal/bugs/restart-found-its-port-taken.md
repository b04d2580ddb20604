# A restart found its port taken

**Found by** the first run of `chaos rolling-upgrade` at 300,000 a second, on a machine that was short of processor time.

**How it showed.** In the third wave of restarts, `matching-0` stopped with "Address already in use", and the upgrade failed. It was seen once.

**Cause**, by inference. The port lay below the range of outgoing connections, and nothing else ran on the machine. `restart` starts a successor once the old process's lock is free, and Linux drops a
dying process's locks before it releases its sockets. The moment itself was not staged.

**Fix.** A process that has its lock waits up to three seconds for its ports.

**Test.** `PortsTest` covers the wait.
