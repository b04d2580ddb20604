# A client of 0.6.0 never heard that its firm had ended its order

**Found by** a model tester, with the library of 0.6.0 against real processes. The manual had warned of it.

**How it showed.** The order's last report was `resting`, and there was no error. By reading, such a client also got a second `accepted` when a stop entered its book.

**Cause.** 0.7.0 wrote the order's end as a new kind of record, which 0.6.0 passes over, and a stop's entry as a request with a new field. The logons of the two releases are the same bytes, so a gateway cannot tell them apart.

**Fix.** It needs bytes that both read rightly, or that only 0.6.0 fails at.

- The firm's end of an order or a level is written as a removal, which every release understands. A removal cannot lie amid a request's events, so it follows them.
- No bytes make 0.7.0 report `triggered` and 0.6.0 nothing. So a frame's first triggered stop follows a removal of no levels, in a record of 0.7.0. The older library stops there with the error `malformed`, and later ones report nothing.

| Not taken | Why |
|---|---|
| A new version in the logon | It would have to shut out the clients of 0.7.0 too, from any account with a firm or a stop |
| A label's length that only 0.7.0 takes | Programs that follow the protocol's page would fail as well |

**Cost.** A client that follows both accounts gets the resting order's `done` after the arriving order's events, and not among them. Clients before 0.8.0 give it the removal `other`. A frame with a triggered stop is about 25 bytes longer.
A client of 0.6.0 still shows a stop that another session has placed as resting, until it is triggered.

**Test.** `ReportWriterTest`, and the simulator's runs with `--terms`.
