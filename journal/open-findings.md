# Findings that are not explained yet

- **A balance read outside the checker's bounds.** `chaos random --seconds 180 --threads 8 --door all --rate 300000 --seed 598817825`
  at `ea66fe6`, on an overloaded host, reported two reads of one account whose total was 10,000 units below the lowest that the
  checker allowed. Its `available` was right. So the read showed one sale more than the checker thought possible, and was not stale.
  The final balances and the audit agreed. In that run the checker was so far behind that it gave up on 6.7 million checks,
  so its guesses after such a gap are the first suspect. That is not shown.
- **`sim --seed 753873289267` fails** while it waits for both twins to fail on a planted defect, which never fires.
- **`--door all` cannot hold 300,000 a second**, since it sends a quarter of them over HTTP.
- **Refusals near the highest rate** may sustain themselves through the clients' retries. The overload figure in
  [bursts](bursts.md) predates the change that lets the client's limit grow with the round trip.
