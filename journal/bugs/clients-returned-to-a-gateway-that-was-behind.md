# Clients returned to a gateway that was still catching up

<<<<<<< HEAD
**Found by** a model, in a run on separate machines of work that was never released. It was staged here in the simulated world.

**How it showed.** After a zone came back, clients had a gap of up to 2.4 s.

**Cause.** Its gateways called themselves well as soon as results flowed, with all of the outage's still to read.

**Fix.** A stream that was out of reach counts as reached only once it is within 200 ms of its copies.

**Cost.** An overloaded gateway stays impaired for longer after a stall.

**Test.** `ReturningGatewayTest`.
=======
**Found by** a run [on separate machines](../three-zones.md).

**How it showed.** Ten seconds after a zone came back, clients had a gap of up to 2.4 s.

**Cause.** Its gateways called themselves well as soon as their links were, with all of the outage's results still to read.

**Fix.** After an outage a gateway stays impaired until each stream is within 200 ms of its copies.

**Test.** One that fails without the fix came too late for 0.6.0, and is `99edb34f` on the branch `late/gateway-test-and-room`. It needs a backlog of many messages behind a link of 1 MB/s: at 8 kB/s the gateway stays impaired even without the fix.
In the next run, on other machines, the longest gap after the zone's return was 649 ms.
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)
