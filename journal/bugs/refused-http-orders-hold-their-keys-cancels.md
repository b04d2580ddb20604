# While the log is rationed, refused HTTP orders hold their key's HTTP cancels and timers

**Found by** a model tester that had not written the code, on real processes. It is open.

**How it showed.** Both twins of a shard were down until a disk of 16 MiB was full. One program kept sending refused orders on 300 HTTP connections and 40 WebSockets. Another program with that key got 504
for the cancel of an open order, and a dead one's timer of 3 s had not fired 20 s later. With a key of its own the cancel was accepted.

**Cause.** All of a key's HTTP requests on one gateway thread share a session, and so count as one connection in `Rations`. Cancels queue behind its debt, and timers that were set through it are held.

**Fix.** None yet. HTTP cancels and timers could have a session of their own, but a cancel could then overtake an order in the gateway, and each key would hold twice the sessions.
That was judged the greater risk just before a release. Another key, or a WebSocket, has a connection of its own.

**Test.** The case `slow/refused-http-orders-hold-their-keys-cancels`, which is expected to fail.

**Cost.** None so far.
