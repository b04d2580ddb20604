# The standby site

## The problem

A lost region meant a restore: eleven manual steps, every order cancelled, and 62 confirmed withdrawals lost in a trial. When the old region came back, both paid out.
The [learner and the lease](learner-and-lease.md) were designed first. This entry is about making a site of them, and promoting it.

## How a standby becomes the venue

| Option | Why not, or why |
|---|---|
| Stop it, rewrite its files as a restore does, and start it | A start with 2 million accounts takes far more than the 3 s that a planned switch may |
| Three learners that each take all they have as committed | Their logs differ in length, so a promotion needs all three, to find the longest. One dead machine would block it |
| The standby's own consensus, with a leader that appends what it fetches | An entry holds its term and membership, so the bytes would differ |
| The live site as the leader of *term zero* | Chosen |

Each site has its own range of terms, so `ReplicatedLog` can tell the other site's entries. It ignores what they say of members and commits. They commit at the standby once two of its three have synced them.
A promotion is then an ordinary election: the winner has all that was passed on or confirmed, and a longer tail on the third member is truncated as ever. Planned and forced promotions share all of this, and the consensus did not change.

A member that has restarted may have voted and forgotten. So its syncs count only once the live site has proved a fresh commit to it, or both other members have said that they still follow.
It joins without recovering only in the first case. Promotion thus needs two members that have caught up since they started, or else all three.

Only the funds members know that they are a standby. They give their site's processes the logged venue with its own placement, marked as followed. Twins needed no change, and gateways only stay shut.

## Smaller choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who grants the lease at the standby | Any two of three, so a promotion need fence only two | Any one: a member that is cut from its peers and the witness would grant for ever |
| How an absent standby learns of a detach | It does not. The witness takes one verdict for each attachment, written once, so a detach and a promotion cannot both succeed | Only logging it, which the standby never sees |
| What waits for the standby | Only the replies to transfers, freezes, revocations and reversals | The transfer lane: settlement would stop, and its pins would stop trading. Every operator's action: a halt must work while the standby is away |
| How it checks its bytes | The funds log already holds the checksums at which funds took each shard's log and the ledger. Each twin is asked to serve from those | Links from every twin to the other site |
| How FIX and WebSocket clients move | The old gateways stop | A new message on each API |
| Where `losses` finds trades | It runs the old log through the matcher again | The shards' logs, which are told before they are written |
| The lease's clock | Monotonic, plus every leap of the wall clock, either way. A false leap costs one round trip | Only the suspension that Linux reports, which misses a hypervisor's |

## Checks

`sim --sites` plays planned and forced promotions, a detach against a promotion, and the loss of the witness and then the standby. Its first 1,300 seeds found nothing, which proved little until six planted bugs were each caught within 60 seeds:
no wait for the lease, a clock that sleeps, one member's grant, an unmounted witness, a transfer that does not wait, and a detach without the witness.

On real processes, on a crowded host, at 3,000 requests a second: a planned switch left a gap of 452 ms, and 462 ms through all four APIs, with the whole record checked. A forced promotion took cancels after 14 s.
Of that, 11 s is the lease, and up to 3 s is making sure that the live site is silent. Through a proxy that added 60 ms there and back, at 30,000 a second with TLS, 61 samples of the lag had a median of 73 ms and a maximum of 132.

On an idle host at 300,000 a second, in one run with both sites on it, the planned switch left a gap of 210 ms with no refusal, and the lag's p99 was 2.8 ms. Results took 1.08 ms at the median and 3.2 at the p99,
against 0.74 and 2.2 for another build with no standby. That misses the aim of a tenth more, though the two sites shared one disk and its cores. The standby has since taken entries every 10 ms, and not every 2. That gain was not measured.

## Several partitions

About 300 seeds passed, half of them with several partitions, and so did both chaos scenarios with two.

The standby copies K + 1 logs that end at different times, and must be promoted at a consistent cut.

| Option | Why not, or why |
|---|---|
| Each log takes an entry only once all that it rests on is here | A batch rests on results, and those on batches. The standby would repeat every one of the live site's waits, and could hardly catch up |
| All logs up to one stamp | An idle partition holds the stamp back, and the groups would have to agree on the last one |
| Only the order log waits: it takes an entry once its batch is on two disks. A partition commits what is ordered | Chosen. The order log's end is always a cut. It elects its leader first, and each partition then drops what that log lacks |

Partition 0's members grant every lease, so there is one wait. The standby counts as attached only once every partition has logged that, since one that is cut off would go on with no lease.
In a planned switch the other partitions stop first, and partition 0 hands over once all that they logged is ordered.

## Wrong guesses

- That a restore and a standby had nothing to do with each other. A restored venue ended the first site through its archive, and left the standby free to be promoted beside it. It now tells the witness.
- That a client's first result names its request. A cancel's names the order, so the first check of `losses` called every lost cancel unlisted.
