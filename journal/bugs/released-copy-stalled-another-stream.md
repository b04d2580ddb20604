# A copy that a stream had let go could stall another stream

**Found by** a model tester that had not written the code, as a lead from reading, and staged on simulated machines.

**How it showed.** A stream's copies changed, as when a twin moves, and in the same turn so did its pace. Another stream from the same process then got no more entries,
though its link was open.

**Cause.** `Upstream` still took the released copy for the one in use, and subscribed it again. Its slot had gone to the other stream, whose subscription the server replaced.

**Fix.** A copy that is released stops being the one in use at once.

**Cost.** None known.

**Test.** `UpstreamTest.aCopyThatWasLetGoDoesNotTakeAnotherStreamsPlace`.
