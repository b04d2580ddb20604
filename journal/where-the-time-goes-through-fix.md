# Where the time goes through FIX

## The questions

Each was written before its machines were borrowed. One host cannot answer them: its packets are nearly free, it has no TLS, its processes share one disk, and its senders take the venue's cores.

1. **On the manual's eleven machines of 4 cores, at 300,000 a second: which threads keep FIX from the rate and from binary's latency, and what keeps a backlog standing after a gateway is lost under every API?**
   It takes the eleven, five generators of 4 cores, and a director of 8 that checks.
