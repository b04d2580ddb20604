# Cancels before a close and a hang-up were dropped

**Found by** a model tester, in about one connection of eight that sent 1,500 cancels or more.

**How it showed.** A client wrote its cancels and a close frame, waited until TCP had delivered them, and closed its socket. Half of its orders stayed.

**Cause.** The gateway stops reading at 1,024 waiting operations. Its first answers drew a reset, the next write failed, and Netty closed the channel, with the rest and the close frame unread in the kernel.
An earlier fix had covered only a close frame that was already read.

**Fix.** Linux keeps what it has received readable after a reset. So a failed write now ends only the output (`autoClose` is off), and reading goes on, under the same bounds, to the input's end.
The five seconds that a close may take count from the failed write, so that a dead client's socket cannot wait for an absent funds leader. Reading further ahead would only have moved the threshold.

**Test.** `WebTradingTest.andIfTheGatewaysAnswersMeetAClosedSocketBeforeItHasReadThatFrame`, with 40 such clients. The race decides only whether the old code fails it.
