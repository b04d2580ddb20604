# Opening one pair of a restored venue left the old cluster alive

**Found by** a model tester that had not written the code, on real processes.

**How it showed.** After `pair state X-Q open` on a restored venue, an account sold all its X. The old cluster came back and paid the same X out.

**Cause.** Only `venue open` posted [the notice](../fencing-an-old-history.md). But a pair can open during the halt, and the venue's key can withdraw.
The new test showed the opposite fault too: `venue open` with a trader's key was refused, and had ended the old cluster by then.

**Fix.** Every operator's action, and `withdraw`, goes through `FirstOpening`. It posts the notice if the action lets orders in or money out, and the key may take it.
`pair add` during the halt posts none, since that pair waits for the venue.

**Still open.** The Java client, HTTP and commands in other folders post nothing, since the old archives and a bucket's key are noted in the restored folder alone.
To close that, funds would have to refuse to open or pay until its log says that the notice is posted. It is a known issue in the README.

**Test.** `OldClusterTest.everyCommandThatLetsTheRestoredVenueTradeOrPayEndsItFirst`.
