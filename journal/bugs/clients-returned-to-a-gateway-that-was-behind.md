# Clients returned to a gateway that was still catching up

**Found by** a model, in a run on separate machines of work that was never released. It was staged here in the simulated world.

**How it showed.** After a zone came back, clients had a gap of up to 2.4 s.

**Cause.** Its gateways called themselves well as soon as results flowed, with all of the outage's still to read.

**Fix.** A stream that was out of reach counts as reached only once it is within 200 ms of its copies.

**Cost.** An overloaded gateway stays impaired for longer after a stall.

**Test.** `ReturningGatewayTest`.
