/*
 * Two machines that run under one member's name, as kestrel.replication.consensus.Incarnations tells them apart.
 * Machines 0 and 1 are members 0 and 1. Machines 2 and 3 are both member 2, and any machine may reach either at any time.
 * Logs are sets of entries, as in replication.pml, but are synced at once. README.md lists the sizes and switches.
 */

#ifndef TERMS
#define TERMS 2 /* at most 4 */
#endif
#ifndef ENTRIES
#define ENTRIES 2 /* at most 7 */
#endif
#ifndef RECOVERIES
#define RECOVERIES 2 /* incarnations that are taken, the second machine's first among them; at most 4 */
#endif
#ifndef RESTARTS
#define RESTARTS 0 /* or 1, which lets any machine spend a recovery on a restart */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 0
#endif
#ifndef CHANGES
#define CHANGES 0
#endif
#ifndef FIRST_OUT
#define FIRST_OUT NOBODY /* or member 1 or 2 */
#endif

#define NOBODY 4
#define nameOf(m) ((m) == 3 -> 2 : (m))

#define ALL 0
#define LEAVING 1
#define OUT 2
#define JOINING 3
#define membership(phase, name) ((phase) == ALL -> ALL : (name) << 2 | (phase))
#define counts(ms, name) (((ms) & 3) == ALL || (ms) >> 2 != (name))

#define ABSENT 0
#define DISPLACED 1
#define ASKING 2
#define FOLLOWING 3
#define LEADING 4
#define recovered(m) (role[m] >= FOLLOWING)

#define tailTerm(l) entryTerm[top[l]]
#define tailMembership(l) entryMembership[top[l]]
#define isAfter(a, b) (tailTerm(a) > tailTerm(b) || (tailTerm(a) == tailTerm(b) && a > b))
#define isPrefix(a, b) (((a) & (b)) == (a))
#define most(a, b) ((a) > (b) -> (a) : (b))
#define known(m, name) highest[(m) * 3 + (name)]

byte entries;
byte entryTerm[8];
byte entryMembership[8];

byte role[4];
byte term[4];
byte log[4];
/* A leader's followers, by name: the most that any machine of that name has acknowledged. */
byte acked[12];

/* A machine's incarnation, and the highest that it has on its disk for each name. */
byte own[4];
byte highest[12];
/* For each name, a bit for each incarnation that has been taken. */
byte taken[3];

/* Recovery: the name that answered first, and its answer. */
byte heardFrom[4];
byte heardLog[4];
byte heardTerm[4];
bool onOneWord[4];

bool hadLeader[5];
bool hadPair;
byte committed;
byte recoveries;
byte badDisks;
byte changes;
byte bad = NOBODY;

hidden byte i, x, y;
hidden byte top[256];
hidden short n;

/* Whether p has all that m knows of a name. A machine tells that on each link before anything else. */
#define hasTold(m, p, name) (known(p, name) >= known(m, name))
#ifdef THIRD_UNTOLD
#define tellsOf(m, p, name) ((name) == nameOf(m) || (name) == nameOf(p))
#else
#define tellsOf(m, p, name) true
#endif
#define told(m, p) ((!tellsOf(m, p, 0) || hasTold(m, p, 0)) && (!tellsOf(m, p, 1) || hasTold(m, p, 1)) \
    && (!tellsOf(m, p, 2) || hasTold(m, p, 2)))
#define arePeers(m, p) (nameOf(m) != nameOf(p) && role[m] != ABSENT && role[p] != ABSENT)
#ifdef KNOWN_BY_NAME
#define reaches(m, p) arePeers(m, p)
#else
#define reaches(m, p) (arePeers(m, p) && told(m, p) && known(p, nameOf(m)) == own[m])
#endif
#define talk(m, p) (reaches(m, p) && reaches(p, m))

inline forgetAnswer(m) {
    heardFrom[m] = NOBODY;
    heardLog[m] = 0;
    heardTerm[m] = 0
}

inline become(m, next) {
    role[m] = next;
    forgetAnswer(m);
    for (i : 0 .. 2) { acked[m * 3 + i] = 0 }
}

/* Incarnations.onTold, and Consensus.followIncarnations. */
inline tell(m, p) {
    printf("step: %d tells %d its incarnations\n", m, p);
    x = false;
    for (i : 0 .. 2) {
        y = (tellsOf(m, p, i) -> most(known(p, i), known(m, i)) : known(p, i));
        x = x || (y > known(p, i) && i != nameOf(p));
        known(p, i) = y
    }
    if
    :: known(p, nameOf(p)) > own[p] -> become(p, DISPLACED)
#ifndef ONE_WORD_LASTS
    :: known(p, nameOf(p)) == own[p] && x && onOneWord[p] -> become(p, ASKING)
#endif
    :: else ->
#ifndef KEEP_OLD_ANSWERS
        if
        :: x -> forgetAnswer(p)
        :: else
        fi;
#endif
        skip
    fi
}

/* A machine that starts, or begins again, is like a bad disk until it has recovered, so no other disk is bad meanwhile. */
#define canRaise(m, to) (recoveries < RECOVERIES && to <= (nameOf(m) == 2 -> RECOVERIES - BAD_DISKS : RECOVERIES) && (nameOf(m) == 2 || to == known(m, m) + 1) && to > known(m, nameOf(m)) && !(taken[nameOf(m)] & 1 << to) \
    && role[m] != ABSENT && (role[m] == DISPLACED || (RESTARTS && recovered(m))) && (bad == NOBODY || nameOf(m) != 2))

/* The random part of an incarnation puts it anywhere above those that its machine knows. */
inline raise(m, to) {
    printf("step: %d begins to recover as incarnation %d\n", m, to);
    recoveries++;
    taken[nameOf(m)] = taken[nameOf(m)] | 1 << to;
    own[m] = to;
    known(m, nameOf(m)) = to;
    onOneWord[m] = false;
#ifdef RESUME_UNRECOVERED
    become(m, (role[m] == DISPLACED && m == 2 -> FOLLOWING : ASKING))
#else
    become(m, ASKING)
#endif
}

inline appear(cloned) {
    printf("step: 3 appears, cloned: %d\n", cloned);
    role[3] = DISPLACED;
    log[3] = (cloned -> log[2] : 0);
    term[3] = (cloned -> term[2] : 0);
    for (i : 0 .. 2) { known(3, i) = (cloned -> known(2, i) : 0) }
    own[3] = known(3, 2);
#ifdef CLONED_MEMORY
    role[3] = (cloned -> role[2] : role[3]);
#else
    /* It has no incarnation until it takes one. */
    own[3] = 255;
#endif
}

/* A machine that has recovered without the member that is out is on one disk alone, until that member hears of it. */
#ifdef ONLY_RECORD_LOST
#define isOnlyRecord(m) false
#else
#define isOnlyRecord(m) (hadPair && known(m, 2) > known(1 - m, 2))
#endif
#define canSpoil(m) (m < 2 && !isOnlyRecord(m) && badDisks < BAD_DISKS && bad == NOBODY && recoveries < RECOVERIES && role[2] != ASKING && role[3] >= FOLLOWING)

inline spoil(m) {
    printf("step: %d loses its disk\n", m);
    badDisks++;
    bad = m;
    log[m] = 0;
    term[m] = 0;
    own[m] = 255;
    for (i : 0 .. 2) { known(m, i) = 0 }
    become(m, DISPLACED)
}

inline hear(m, p) {
    printf("step: %d hears from %d\n", m, p);
    heardFrom[m] = nameOf(p);
    heardLog[m] = log[p];
    heardTerm[m] = term[p]
}

inline recover(m, p) {
    printf("step: %d hears from %d and recovers\n", m, p);
    log[m] = (isAfter(log[p], log[m]) -> log[p] : log[m]);
    log[m] = (isAfter(heardLog[m], log[m]) -> heardLog[m] : log[m]);
    term[m] = most(term[m], most(term[p], heardTerm[m]));
    become(m, FOLLOWING)
}

#define third(m, p) (3 - nameOf(m) - nameOf(p))
#define bestMembership(m, p) (isAfter(log[p], log[m]) -> tailMembership(log[p]) : tailMembership(log[m]))
#define asks(m, p) (role[m] == ASKING && talk(m, p))
#define isToldItIsOut(m, p) (role[p] == LEADING && tailMembership(log[p]) == membership(OUT, nameOf(m)) \
    && bestMembership(m, p) == membership(OUT, nameOf(m)))
/* The lease of a displaced machine has ended before a disk goes bad. */
#ifdef BAD_DISK_WITHIN_LEASE
#define holdsLease(m, p) true
#else
#define holdsLease(m, p) (bad != m || p < 2 || own[p] >= known(5 - p, 2) || role[5 - p] == ABSENT)
#endif
#define thirdIsOut(m, p) (bestMembership(m, p) == membership(OUT, third(m, p)) && holdsLease(m, p))

/* A vote is spent once its term is reached, so both must be short of it. */
#define canElect(c, v, t) (t <= TERMS && talk(c, v) && recovered(c) && recovered(v) && t > term[c] && t > term[v] \
    && counts(tailMembership(log[c]), nameOf(c)) && counts(tailMembership(log[c]), nameOf(v)) && !isAfter(log[v], log[c]))

inline elect(c, v, t) {
    printf("step: %d wins term %d with the vote of %d\n", c, t, v);
    assert(!hadLeader[t]); /* A term has one leader. */
    hadLeader[t] = true;
    term[c] = t;
    term[v] = t;
    become(c, LEADING);
    become(v, FOLLOWING)
}

inline append(m, ms) {
    printf("step: %d appends entry %d with membership %d\n", m, entries + 1, ms);
    changes = changes + (ms != tailMembership(log[m]));
    entries++;
    log[m] = log[m] | 1 << entries;
    entryTerm[entries] = term[m];
    entryMembership[entries] = ms
}

#define canAppend(m) (role[m] == LEADING && entries < ENTRIES)
#define ackOf(m, name) (counts(tailMembership(log[m]), name) -> acked[m * 3 + name] : 0)
#define onTwo(m) (ackOf(m, 0) | ackOf(m, 1) | ackOf(m, 2))
#define nextMembership(m, name) membership(((tailMembership(log[m]) + 1) & 3), name)
#define canChange(m, name) (canAppend(m) && changes < CHANGES && name != nameOf(m) && onTwo(m) == log[m] \
    && (tailMembership(log[m]) == ALL || tailMembership(log[m]) >> 2 == name))

inline commit(prefix, inTerm) {
    if
    :: tailTerm(prefix) == inTerm ->
        assert(isPrefix(prefix, committed) || isPrefix(committed, prefix)); /* No committed entry changes. */
        committed = committed | prefix
    :: else
    fi
}

/* The follower commits by itself, so nothing need reach the leader. */
#define canFollow(m, l) (role[l] == LEADING && recovered(m) && reaches(l, m) && term[m] <= term[l] && (term[m] < term[l] || log[m] != log[l]))

inline follow(m, l) {
    printf("step: %d takes the log of %d\n", m, l);
    become(m, FOLLOWING);
    term[m] = term[l];
    log[m] = (isPrefix(log[l], log[m]) -> log[m] : log[l]);
    x = (counts(tailMembership(log[l]), nameOf(m)) -> log[l] : 0);
    commit(x, term[l])
}

/* It can add nothing to what the follower has committed, unless the membership changes. */
#define canAcknowledge(m, l) (changes < CHANGES && role[l] == LEADING && role[m] == FOLLOWING && reaches(m, l) && term[m] == term[l] \
    && tailTerm(log[m]) == term[l] && !isPrefix(log[m], acked[l * 3 + nameOf(m)]))

inline acknowledge(m, l) {
    printf("step: %d acknowledges to %d\n", m, l);
    acked[l * 3 + nameOf(m)] = log[m]
}

inline settle() {
    for (i : 0 .. 3) {
        x = (role[i] == LEADING -> onTwo(i) : 0);
        commit(x, term[i]);
        for (y : i * 3 .. i * 3 + 2) { acked[y] = (changes == CHANGES && isPrefix(acked[y], committed) -> 0 : acked[y]) }
        onOneWord[i] = onOneWord[i] && !(recovered(i) && counts(tailMembership(log[i]), nameOf(i)));
        bad = (bad == i && recovered(i) && !onOneWord[i] -> NOBODY : bad)
    }
}

#define STEP(guard, action) :: d_step { guard -> action; settle(); skip }
#define WITH_PEER(m, p) \
    STEP(arePeers(m, p) && !told(m, p), tell(m, p)) \
    STEP(asks(m, p) && heardFrom[m] == NOBODY, hear(m, p)) \
    STEP(asks(m, p) && heardFrom[m] == third(m, p), recover(m, p)) \
    STEP(asks(m, p) && thirdIsOut(m, p), hadPair = hadPair || (m >= 2 && BAD_DISKS > 0); recover(m, p)) \
    STEP(asks(m, p) && isToldItIsOut(m, p), onOneWord[m] = true; recover(m, p)) \
    STEP(canElect(m, p, 2), elect(m, p, 2)) \
    STEP(canElect(m, p, 3), elect(m, p, 3)) \
    STEP(canElect(m, p, 4), elect(m, p, 4)) \
    STEP(canFollow(m, p), follow(m, p)) \
    STEP(canAcknowledge(m, p), acknowledge(m, p))
#define WITH_NAME(m, name) STEP(canChange(m, name), y = nextMembership(m, name); append(m, y))
#define WITH_INCARNATION(m, to) STEP(canRaise(m, to), raise(m, to))
#define MACHINE(m) \
    WITH_PEER(m, 0) WITH_PEER(m, 1) WITH_PEER(m, 2) WITH_PEER(m, 3) \
    WITH_NAME(m, 0) WITH_NAME(m, 1) WITH_NAME(m, 2) \
    WITH_INCARNATION(m, 1) WITH_INCARNATION(m, 2) WITH_INCARNATION(m, 3) WITH_INCARNATION(m, 4) \
    STEP(canAppend(m), y = tailMembership(log[m]); append(m, y)) \
    STEP(canSpoil(m), spoil(m))

inline begin(leader) {
    for (n : 1 .. 255) { top[n] = (n > 1 -> top[n >> 1] + 1 : 0) }
    entryMembership[0] = (FIRST_OUT == NOBODY -> ALL : membership(OUT, FIRST_OUT));
    committed = 1;
    for (i : 0 .. 3) { heardFrom[i] = NOBODY }
    for (i : 0 .. 2) { log[i] = 1; term[i] = 1; role[i] = FOLLOWING }
    role[leader] = LEADING;
    hadLeader[1] = true
}

proctype machine(byte self) {
    do
    MACHINE(self)
    STEP(role[self] == ABSENT, appear(false))
    STEP(role[self] == ABSENT, appear(true))
    od
}

init {
    atomic {
        /* Members 0 and 1 are alike unless one is out. */
        if
        :: d_step { begin(0); skip }
        :: d_step { FIRST_OUT != 2 -> begin(2); skip }
        fi;
        run machine(0); run machine(1); run machine(2); run machine(3)
    }
}
