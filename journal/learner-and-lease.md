# A learner, and the standby's lease

## The learner

A standby site must copy the funds log, and must never slow the first site or fill its disks. A new partition's members already copied a log, inside `NewPartitionMember`, so that part became `Learner`.

| Option | Why not, or why |
|---|---|
| A fourth follower without a vote | The leader would feed it, it would take entries that may not commit, and three members are built into the consensus |
| A reader of committed entries, from any member | Chosen. The consensus does not know of it, so the model has little to say: it is safe in 2,357,700 states, and fails in 1,148 if it is given what is only synced |

| For entries that are trimmed | Why not, or why |
|---|---|
| Pin them | A dead standby would stop trading |
| Take a snapshot | A standby derives the ledger, so it needs every entry |
| Read the archive itself | Another site may not reach it, and each host may have its own |
| A member reads its archive for it | Chosen. The ledger is served so already, and it took one constant. Lanes still take a snapshot |

`NewPartitionMember` still pins. From the fork on no snapshot can stand in for the entries, and the archive can be switched off. It takes a snapshot if it is over 1 GiB behind, since a log from a split that was called off
could otherwise replay a month of archive. That limit is a guess, and no test reaches it.

`LearnerTest` gives storms a learner that loses power for as long as the storm lasts. In 60 seeds each ended with the members' checksum. Without the archive it never catches up.

## The lease

`verify/model/lease.pml` is the design, and nothing of it is built. [Its page](../verify/model/README.md#the-standbys-lease) has the rules, each with a variant that fails.

"Two sites never both confirm" cannot be checked as it stands, since an answer can be on its way for any time. The model checks that whatever the first site commits was on two of its disks before the promotion returned.
So a member checks its lease *after* its sync, and a pause after the check does no harm.

Three rules were not in the first sketch. They came from giving the standby and the witness the faults that members have:

- **A restarted standby grants nothing until it has read the witness.** With an old disk it has forgotten its own promotion. So if the standby restarts while the witness is away, trading stops until that is back.
- **The witness is changed first.** Otherwise: the standby refuses, restarts with an old disk, reads the unchanged witness, and grants for ever, while the promotion goes on and returns.
- **The witness must name the first site.** If no file meant yes, storage that is not mounted would grant.

A hypervisor that stops a machine's clocks without the system knowing breaks any lease (`CLOCK_STOPS`). `Fence` takes a leap of the wall clock for a pause, and the lease should too.
