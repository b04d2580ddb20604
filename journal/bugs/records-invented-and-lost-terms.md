# Records of orders invented terms, and lost others

**Found by** a model tester, on real processes, and then by reading for the same kind.

| How it showed | Cause | Fix |
|---|---|---|
| The feed of orders gave a failed quote a price or quantity of 0 | The log holds ticks and lots, and has a zero for a figure off the grid | That side is left out, as is one with too many levels |
| A replace whose target was gone had the side `buy` | It takes its side from its target, and otherwise keeps a default | The side is left out |
| The feed and `history` lacked `max_spend`, `expires_at`, `valid_until`, `self_trade`, a replace's `post_only`, and all terms of a `protect` | They were logged, and not printed | They are printed |
| An uncross's "taker" paid the maker's fee, and nothing said why | Only live reports had the mark | `uncross` in `/v1/fills`, `/v1/history`, `/v1/ledger`, `trades`, `ledger`, `statement` and `history` |
| `/v1/status` lost an order's label when the order ended | A receipt had no room for it | From the rules of 0.7.0 it has, at the label's length and one byte |

The label could have been looked up in the shard's log instead, with no new format. That would have turned each status of an ended order, which firms ask for by the thousand after a reconnect, from a read of memory into a search of files.
A first fix left FIX orders out, since their session has the ClOrdID and 20 characters make a receipt half as large again. But a firm's other programs ask over HTTP, and got no label. Every order now keeps it.

**Test.** `OrderFeedTest.aRequestIsRecordedWithWhatWasSentAndNothingElse`, `AuctionsTest`, and `OnceTest.anOrderThatHasEndedKeepsItsLastLabelBeforeAndAfterItsReceiptIsFiled` and `anOrderThatCameThroughFixKeepsItsLabelOnceItHasEnded`.
