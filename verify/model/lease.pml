/*
 * The lease that lets a standby site be promoted while the first site is only cut off. README.md lists the switches.
 *
 * The first site needs two of three: itself, and either the standby or the witness, which is only storage. A promotion has both
 * of those refuse, and then waits the lease out. Any step may be put off for ever, which stands for every cut and pause.
 */

#ifndef LEASE
#define LEASE 3 /* ticks */
#endif
#ifndef DRIFT
#define DRIFT 1 /* ticks that a member's clock may lose against the standby's */
#endif
#ifndef MARGIN
#define MARGIN DRIFT
#endif

#define MEMBERS 2 /* a leader and one follower: each commit needs two, and no member reads another's lease */
#define LEADER 0

/* A member's renewal */
#define NONE 0
#define ASKED 1
#define GRANTED 2

/* The witness */
#define NAMES_FIRST 0
#define NAMES_STANDBY 1

/* The promotion */
#define IDLE 0
#define HALF_FENCED 1
#define WAITING 2
#define PROMOTED 3

/* Each member's ticks left, by its own clock, of its lease and of the one that it has asked for. */
byte left[MEMBERS];
byte askedLeft[MEMBERS];
byte renewal[MEMBERS];
byte lostTicks[MEMBERS];

/* One entry. A member counts its sync by reporting it, or by committing on it. */
bool checked[MEMBERS];
bool synced[MEMBERS];
bool syncedLate[MEMBERS];
bool counted[MEMBERS];

byte witness = NAMES_FIRST;
bool witnessUnmounted;
bool standbyRefuses;
bool standbyKnows = true;
byte promotion = IDLE;
byte waitLeft;

/* A forced detach that fails before anything is logged. The operator promotes nothing while the command runs. */
bool detaching;
bool waived[MEMBERS];

#ifdef EMPTY_WITNESS_GRANTS
#define witnessGrants (witnessUnmounted || witness == NAMES_FIRST)
#else
#define witnessGrants (!witnessUnmounted && witness == NAMES_FIRST)
#endif
#define standbyGrants (standbyKnows && !standbyRefuses)

#if defined(ONLY_LEADER_CHECKS)
#define mayCount(m) (m != LEADER || left[m] > 0)
#elif defined(CHECK_BEFORE_SYNC)
#define mayCount(m) checked[m]
#else
#define mayCount(m) (left[m] > 0 || waived[m])
#endif

#define isCommitted (counted[0] && counted[1])
#define lessOne(ticks) (ticks > 0 -> ticks - 1 : 0)

inline tickAt(m) {
    left[m] = lessOne(left[m]);
    askedLeft[m] = lessOne(askedLeft[m])
}

inline tick() {
    printf("step: time passes\n");
    waitLeft = lessOne(waitLeft);
    tickAt(0);
    tickAt(1)
}

/* A clock that misses a tick leaves that much more of each lease that runs. */
inline loseTick(m) {
    printf("step: the clock of %d loses a tick\n", m);
    left[m] = (left[m] > 0 && left[m] < LEASE -> left[m] + 1 : left[m]);
    askedLeft[m] = (askedLeft[m] > 0 && askedLeft[m] < LEASE -> askedLeft[m] + 1 : askedLeft[m])
}

inline takeGrant(m) {
    printf("step: %d hears that its lease is renewed\n", m);
#ifdef TIMED_FROM_ANSWER
    askedLeft[m] = LEASE;
#endif
    left[m] = (askedLeft[m] > left[m] -> askedLeft[m] : left[m]);
    askedLeft[m] = 0;
    renewal[m] = NONE
}

inline takeWord(m) {
    printf("step: %d takes the operator's word\n", m);
#ifdef WORD_LASTS
    waived[m] = true;
#endif
    left[m] = LEASE
}

inline restart(m) {
    printf("step: %d restarts\n", m);
    waived[m] = false;
#ifdef LEASE_OUTLIVES_RESTART
    left[m] = (left[m] > 0 -> LEASE : 0);
#else
    left[m] = 0;
#endif
    askedLeft[m] = 0;
    renewal[m] = NONE;
    checked[m] = false
}

inline count(m) {
    printf("step: %d counts its sync\n", m);
    counted[m] = true;
    /* Whatever the first site confirms was on two of its disks before the promotion returned. */
    assert(!isCommitted || !(syncedLate[0] || syncedLate[1]))
}

inline fenceWitness() {
    printf("step: the promotion names the standby at the witness\n");
#ifndef WITHOUT_WITNESS
    witness = NAMES_STANDBY;
#endif
}

inline fenceStandby() {
    printf("step: the promotion has the standby refuse\n");
    standbyRefuses = true
}

#ifdef FENCE_STANDBY_FIRST
#define fenceOne() fenceStandby()
#define fenceOther() fenceWitness()
#else
#define fenceOne() fenceWitness()
#define fenceOther() fenceStandby()
#endif

/* Its disk may be old or empty. So it grants nothing until the witness has said that the first site is still the venue. */
inline restartStandby() {
    printf("step: the standby restarts, and has forgotten\n");
    standbyRefuses = false;
#ifndef RESTARTED_STANDBY_GRANTS
    standbyKnows = false;
#endif
}

inline promote() {
    printf("step: the promotion returns\n");
#ifdef FIND_PROMOTION
    assert(!isCommitted);
#endif
    promotion = PROMOTED
}

#define STEP(guard, action) :: d_step { guard -> action; skip }

active [MEMBERS] proctype member() {
    do
    STEP(true, printf("step: %d asks for a renewal\n", _pid); renewal[_pid] = ASKED; askedLeft[_pid] = LEASE)
    STEP(renewal[_pid] == ASKED && witnessGrants, printf("step: the witness grants %d\n", _pid); renewal[_pid] = GRANTED)
    STEP(renewal[_pid] == ASKED && standbyGrants, printf("step: the standby grants %d\n", _pid); renewal[_pid] = GRANTED)
    STEP(renewal[_pid] == GRANTED, takeGrant(_pid))
    STEP(detaching, takeWord(_pid))
#ifdef CLOCK_STOPS
    STEP(true, loseTick(_pid))
#else
    STEP(lostTicks[_pid] < DRIFT, lostTicks[_pid]++; loseTick(_pid))
#endif
    STEP(true, restart(_pid))
#ifdef CHECK_BEFORE_SYNC
    STEP(!synced[_pid] && left[_pid] > 0, checked[_pid] = true)
#endif
    STEP(!synced[_pid], printf("step: %d syncs the entry\n", _pid); synced[_pid] = true; syncedLate[_pid] = promotion == PROMOTED)
    STEP(synced[_pid] && !counted[_pid] && mayCount(_pid), count(_pid))
    od
}

active proctype others() {
    do
    STEP(true, tick())
    STEP(true, printf("step: the witness's storage comes or goes\n"); witnessUnmounted = !witnessUnmounted)
    STEP(true, restartStandby())
    STEP(!standbyKnows && witnessGrants, printf("step: the standby reads the witness\n"); standbyKnows = true)
    STEP(promotion == IDLE, printf("step: a forced detach begins or fails\n"); detaching = !detaching)
    STEP(promotion == IDLE && !detaching, fenceOne(); promotion = HALF_FENCED)
    STEP(promotion == HALF_FENCED, fenceOther(); promotion = WAITING; waitLeft = LEASE + MARGIN)
    STEP(promotion == WAITING && waitLeft == 0, promote())
    od
}
