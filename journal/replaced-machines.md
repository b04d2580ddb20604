# A replaced machine that returns

A member was known by its name alone, and its address came from the cluster file until a venue had loaded. Recovery needs only the log, so it ran first.
A machine that had been given up, but still ran or ran again, could then answer for its successor:
[alone](bugs/replaced-keeper-makes-a-second-venue.md), or [as one of two](bugs/replaced-machine-vouches-for-a-restarted-member.md).

This is about a successor at another address. One at the same address is told apart by [its incarnation](incarnations.md).

## The argument

A replacement is safe if it is no more than a restart with an empty disk. That holds if both survivors have stopped hearing the old machine before they answer the new one, and never hear it again.

| Rule | What it closes |
|---|---|
| A member writes each move to its disk before it acts on it, and never drops it | A restart forgets the move |
| It tells its moves first on every link, and an answer counts for a recovery only if it names the same three machines | The successor starts before both know. A survivor with a bad disk has forgotten: the other one knows, since only one disk is bad |
| Nobody recovers on one word, unless the third is out and the last commit is under 30 s old, which a successor waits out. A member that is itself out may take the leader's, but begins again on hearing of a move: without that, a narrow link to the third delayed its return by 1.2 s | The one word is the old machine's |
| Moves are counted, and a member whose own count rises recovers afresh | A machine is cut off, replaced, and given its name back, and votes with the log that it had |

## Tried on paper, and dropped

| Option | Why not |
|---|---|
| Keep the keeper, for a member whose own log says *maintenance* | An image that was taken during the maintenance says that too, and that is when images are taken |
| Refuse the old machine in the handshake | It would never learn that it must stop. It may now ask only that |
| Compare the addresses in the cluster files | They differ behind proxies. Only moves are compared |
| A number in each logged enrolment | Released clients cannot read one more field |

## What no file can close

A is out, and B is replaced before its log says anything else. Later C is put back to an image from while A was out, and reaches only the old B.
Those two then have exactly the files and the messages of two members that restart while the third is out. [Time tells them apart](bugs/old-disk-leads-with-a-replaced-machine.md).

## Why a lost third member stops a maintenance

Earlier releases promised that if B is lost while A is stopped for maintenance, trading resumes when A starts, with C as its keeper. Take two runs, which A and C cannot tell apart.

1. A stops. B is lost. A starts, and hears only C.
2. A stops, and its disk is copied. C is cut off, which to C is the loss of B. A starts, C is replaced, and A, B and the successor confirm requests. A is put back to the copy, and hears only the old C.

Whatever goes on in the first run makes a second venue in the other, with one bad disk. A lease would tell them apart only if C could not be replaced for as long as A may stay away after B's loss, and the promise has no bound on that.
So the promise cannot be kept whole beside those of `process replace` and of one old disk.

Its first 30 s could be kept, but only if C is in every quorum from A's leave to stop on. That is the keeper, whose own death then stops trading while two members run: one fault, where this takes two. It was not brought back.
