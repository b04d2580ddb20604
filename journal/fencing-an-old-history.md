# Fencing the old cluster after a restore

## The problem

A model tester cut the power of a venue, restored it elsewhere, opened it and paid out an account's whole balance. Power came back, a supervisor started the old
processes, and they paid the same money again. The runbook's "stop the old cluster for good" was all that stood in the way.

The two clusters share one thing, the old archive. A lease from it would be a true fence, but then an archive that is away would stop trading.

## When the notice is posted

| Option | Why not, or why |
|---|---|
| Take any `history-N/` on the storage as the notice | A bucket's prefix shows none, and the folder exists from the first trial restore on |
| At `restore` | The first plan, and the safest order: the old cluster stops before its archive is read. But restores are rehearsed beside the real venue, by two of our own checks among others, and each would have stopped it |
| At `restore`, refused while the old cluster answers | A rehearsal on a network of its own looks like a lost region |
| At the first `venue open` | Chosen at first, but [one pair can open, and an operator can withdraw, before it](bugs/opening-one-pair-skips-the-fence.md) |
| When the venue is first asked to trade or pay out | Chosen. `restore` notes the archives that it could reach, and `--drill` notes none |

Refusing to open once the old archive has grown since the restore was dropped too: a clean `down` grows it, and so does an election.

## Who posts it

At first the commands did, and a first payment over HTTP, through the Java client or from another folder [posted nothing](bugs/opening-one-pair-skips-the-fence.md).
Now `restore` marks the venue in the funds log (`Venue.owesFence`), which every partition has. Funds judges the venue that an action would leave, and not the action's kind, so a new kind cannot slip past.

| Option | Why not, or why |
|---|---|
| Funds refuses until a command has posted the notice and logged that | Safe, but a program that restores and then opens through an API would need a new step |
| Log "ending", and have every member try until one succeeds | An opening that was reported as failed would end the old cluster later, when the archive came back |
| The asked leader posts it alone | It would work or fail by which host leads |
| The asked leader has its partition's three members post it, and one success is enough | Chosen. Nothing is stored until it is done: the client repeats its call, which starts a new leader too |

A command used to go on, with a warning, if a noted archive had vanished. A member cannot tell that from storage that its host does not mount, so it now fails, and `venue end-old-cluster` is the logged way out.
Where `restore` itself found no archive to write to, it says so and the venue opens without an override. Asking for one would break the 0.5.0 runbook in its main case, and would stop no old cluster.

## How members learn of it

Each member lists `ended/` every 2 s, on a thread of its own, so a hung upload does not hide it. The restored venue waits 6 s. One that finds a notice keeps it in its data folder and tells all other members.

| Option for a start or a pause | Why not, or why |
|---|---|
| Trade, and look meanwhile | A resent withdrawal wins the race against a bucket. With listings of 1 s, `FenceTest` confirms a deposit after a power loss, a pause and a suspension |
| Take part only while the last good look is recent | An archive that turns slow then stalls a healthy venue |
| After a start or a gap of 2 s between turns, wait for one fresh look | Chosen. The wait ends after three failures, or once the archive has been silent for 10 s of running time |

The gap is measured on both clocks, since the monotonic one may stand still in a suspension. A wall clock that only jumps costs one look.

## When a notice counts

Each way in which two venues came to pay was a notice in storage that the old members did not look at. The rule now is that **a member's mark is a promise to look in one place**.

| Who | Must | What that closes |
|---|---|---|
| The restored venue | Find itself in that very place: the same bucket, the same server's folder, or the same machine's | Copies, images, and [storage that was taken from the members](bugs/notice-went-to-an-image-of-the-archive.md) |
| The restored venue | Have the promise of two present members of the cluster that logged its last entry | [Replaced members](bugs/replaced-members-archive-counted.md), and [a discarded standby](bugs/discarded-standbys-archive-counted.md) |
| The member | Take its promise back before it works from another place, or stay down | [A move by hand](bugs/storage-that-the-archive-left-counted.md) |

The restored venue posts and then reads the marks. A member takes its mark back and then looks for notices. So one of them sees the other.

Asking the old members to acknowledge the notice would need no marks. It was dropped, since a lost cluster acknowledges nothing: every real restore would need `--without-notice`, which would then mean nothing.

## What it does not cover

- An old cluster in which no member reaches the archive, or whose archives `restore` could not write to. Only a lease closes that.
- A restore on a clone of the whole machine or server that keeps its name. It has the same files and the same place as the original after a crash, and the original never learns of it.
- A venue that opened on the operator's word, [while it reaches no old archive](bugs/venue-opened-on-a-word-was-never-ended.md), or [not that of an earlier heir](bugs/late-notice-missed-an-earlier-heir.md).
- What the old cluster confirms between the restore and the opening. It is undone, as the runbook says.

## Cost

A listing every 2 s from each member: about 130,000 requests a day to a bucket, for one partition. A start with a hung archive takes up to 10 s longer.
