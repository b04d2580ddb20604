# Crowds of connections

## Draining a gateway

A gateway that was asked to stop simply ended, so its clients met the same gap as in a kill.

The binary protocol already has what a drain needs: a client that hears of an impairment logs on elsewhere first, and leaves only then. So a stopping gateway adds 1,000
to its impairment, and clients of 0.6.0 move without knowing why. A new frame would have served only new clients.

The FIX and web APIs drain first. Their sessions are binary clients of the same gateway, and would otherwise move to another one just before they were closed.

`drain_delay_ms` is 0 by default. A load balancer needs seconds to notice a failed `/ready`, but only its operator knows how many, and any fixed wait would lengthen every
rolling restart of a venue without one.
