# Rejoining after maintenance, and leave to stop

The keeper that this entry chose was later [removed](bugs/replaced-keeper-makes-a-second-venue.md), with its phase and its switches in the model. The lease stays.

## The problem

On real processes, a member was stopped for maintenance, a second one's zone was lost, and the first was started again. Two intact members ran, and trading stayed down: a restarted
member must hear from every member that is not out. `status` said only `recovering`. And two hosts that ran `ready-to-stop` at once were both told yes.

The proposal was that a member which was marked out before it stopped may rejoin on the word of a counted member that never restarted, since every commit needed that one.

## What the model said

Call the member in maintenance A, and the others B and C. The proposal is two rules, and only the first is safe.

**A may *recover* on one word.** Safe: 827,551 states from *out*, and 4,445,990 with two bad disks in turn. But it brings no trading back. A does not count until *joining* has committed, which needs B and C.

**C may then *lead* with A's vote.** From *out*, the search fails after 45,759 states (`TAKE_BACK_FROM_OUT`):

1. B is cut off. C leads with A's vote, and they commit.
2. C restarts with an old or empty disk, and hears from B, whose log still says that A is out. So it ignores A, as *out* allows.
3. B leads with C's vote, without the commit.

So no phase can let both "B and C restart without A" and "A and C go on without B". The second got a phase of its own, *maintenance*. If either of B and C may take A back from it, the search fails after 21,206 states (`EITHER_TAKES_BACK`):

1. B is cut off, and keeps running. C leads with A's vote, and they commit.
2. A restarts with the disk that it had before, or none, and reaches only B.
3. B never restarted, and its log says *maintenance*. It leads with A's vote.

B cannot tell this from A's first return after C's zone was lost. The quorums {A, B} and {A, C} share only A, whose disk is not trusted. **No rule can heal the loss of either zone by itself, while one disk may be old.**

## The options

| Option | Heals | Why not, or why |
|---|---|---|
| Trust a token that A writes as it stops, and deletes as it starts | Both zones | A machine's image that is taken during maintenance and put back has the token. That is a member vouching for itself |
| B and C may each take A back for T after losing the other, and A waits T out | Both, if A starts within T | The outage then always lasts T, and safety would rest on clocks |
| A vote among the other processes | Both | With one host in each zone they share A's disk, so it is the token again |
| One fixed *keeper* may take A back | The zone of the third | Chosen. The keeper is in every quorum. For the keeper's zone, `status` names `process replace`, which is the operator's word that the machine is gone |

## The phase

It comes after *leaving* has committed, and goes to *out* only through *leaving* again. Skipping either step fails (`MAINTENANCE_AT_ONCE`, 346,238 states; `OUT_FROM_MAINTENANCE`, 1,068,766), and so does a word given during *leaving* (236,526).
The largest safe search had 18,082,624 states: three terms, three entries, two changes and a bad disk. One from *all* with the same bounds ran out of 4 GB at 25.7 million, with no error.

My first version had A compare logs before it voted. Under load the third member often leaves A ahead of the keeper, and A would then never vote. The keeper holds every commit, so A skips the comparison, and the model agrees.

**The cost.** In maintenance a restart of the keeper waits for A, where with A out it would not. So the phase ends after `maintenance_ms`, five minutes, which covers a reboot. And from the yes until A is back, trading needs the keeper.

Recovering on one word also helps a member that is out. Beside a narrow link it waited over a second for the second answer, and in one story missed the 2 s that `DegradationTest` allows for counting again.

## The lease

| Option | Why not, or why |
|---|---|
| An operator's action | Servers have no operator's key, and it would need a gateway |
| One lease for the venue | A zone's processes could never restart together |
| Expiry by the venue's time, in the leader | The leader would also have to tell a restart from a link that flapped |
| The holder's run and uptime | Chosen. Whoever asks next compares them with what the holder says, and no clocks meet. A silent holder may be stopping, so its lease stands |

A request names its *covers*, and the leader of partition 0 logs it unless one of them holds a lease. So funds needs to know nothing of twins, relays or gateways. The other checks are made again after the grant.
The member asks for maintenance itself, in its replies to its leader, which needs no second timer. Each grant logs the venue once.

## Checks

`MaintenanceTest` has the second counter-example, and fails with the planted bug `either-member-takes-back`. The simulator's operator takes leases during storms: 300 fresh seeds passed, with 15 members taken back.
