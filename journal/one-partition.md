# One partition at 1.5 million a second

**The target, 1.5 million a second within a p99 of 10 ms, is missed.** Offered that on an idle 32-core Zen 3, with 2 million accounts, one partition answered 1.33 million (one run).
The deciding thread was at 99%, and the followers' machines at 70 and 75%. No other thread of the cluster that sleeps when idle passed 35%, and the disk took 322 MB/s of about 590.

## The roofline

| For the deciding thread | ns a request |
|---|---|
| What 1.5 million a second leaves it; with a fifth to spare for bursts | 667; 530 |
| In the saturated cluster | 750 |
| Alone, in `time-machines`, with undo; without | 482; 424 |
| Memory: about four lines that are not in the cache, with ten misses under way at once (estimated) | 40 |
| Instructions: about 4,000 ([counted for deciding](funds-cost.md#method), and estimated for feedback), at three a cycle | 420 |

So the thread is bound by instructions, and not by memory. The cluster adds half as much again. Likely causes, none of them shown: five times the open orders, input that another core wrote,
an undo log that outgrows the core's cache while a commit takes 4 ms, and a busy sibling thread.

| Share of the leader alone, on a crowded host | % |
|---|---|
| Changing the tables as a request is accepted, with undo | 17 |
| Changing them for feedback | 21 |
| Fetching ahead | 19 |
| The checks, and sessions | 18 |
| Encoding for the shard; decoding | 8; 7 |
| Reading the effects of feedback, answers, and the rest | 10 |

## Tried

| Change | Leader, binary; FIX |
|---|---|
| None. Idle, one run each, side by side | 425; 1,108 ns |
| `-XX:-ClipInlining` | 423; 1,105 |
| That, with `FreqInlineSize=120` | 410; 1,131 |
| That, with `MaxInlineLevel=30` and `InlineSmallCode=6000` | 428; 1,109 |
| `InlineSmallCode=1000` | 425; 1,132 |
| [Varints without branches](flat-receipts.md#what-failed), on a crowded host | 3 to 6% more; the same |

## What is left

The thread must lose three tenths. Only the two codecs can move to the loop without sharing a table, which is at most 15%, less what it costs to read flat requests that another core wrote.
[Undo](undo.md) is 12%. Both together would reach 1.5 million with nothing to spare, and the followers would then be at 85%. So neither was built by itself.
[Groups of accounts](funds-cost.md#account-groups) on several threads bought little for twice the cores. Until then, a second partition divides all of the work.
