# Findings that are not explained yet

- **Refusals near the highest rate** may sustain themselves through the clients' retries. The overload figure in
  [bursts](bursts.md) predates the change that lets the client's limit grow with the round trip.
