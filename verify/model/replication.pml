/*
 * One funds partition: three members that elect, replicate, commit, restart and recover as kestrel.replication does.
 * README.md says what is simplified, and lists the sizes and switches.
 *
 * Entries are numbered as they are made, and a log is the set of its entries, one bit each. So "is a prefix of" is
 * "is a subset of", a & b is the common prefix of two logs, and the highest bit is the tail.
 */

#ifndef TERMS
#define TERMS 2 /* at most 4 */
#endif
#ifndef ENTRIES
#define ENTRIES 3 /* after the first, which init writes; at most 7 */
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* or ANY */
#endif
#ifndef BAD_DISKS
#define BAD_DISKS 1 /* restarts with an old or empty disk, never two at a time; or ANY */
#endif
#ifndef CHANGES
#define CHANGES 0 /* steps round the membership cycle */
#endif
#ifndef HAND_OVERS
#define HAND_OVERS 0 /* leaders that give up the lead within their term */
#endif
#ifndef LEARNERS
#define LEARNERS 0 /* or 1 */
#endif
#ifndef FIRST_PHASE
#define FIRST_PHASE ALL /* of member 2 */
#endif

#ifndef REPLACEMENTS
#define REPLACEMENTS 0 /* or 1 */
#endif

#define ANY 255
#define spend(used, most) (most == ANY -> 0 : used + 1)

#define NOBODY 3

#define ALL 0
#define LEAVING 1
#define OUT 2
#define JOINING 3
#define MAINTENANCE 4
#define membership(phase, m) ((phase) == ALL -> ALL : (m) << 3 | (phase))
#define phaseOf(ms) ((ms) & 7)
#define memberOf(ms) ((ms) >> 3)
#define counts(ms, m) (phaseOf(ms) == ALL || memberOf(ms) != (m))
#define isOut(ms, m) (phaseOf(ms) == OUT && memberOf(ms) == (m))

#define FOLLOWING 0
#define LEADING 1
#define ASKING 2 /* Recovery, before it knows the term */
#define CATCHING_UP 3 /* Recovery, with a target */
#define recovered(m) (role[m] <= LEADING)

#define tailTerm(l) entryTerm[top[l]]
#define tailMembership(l) (l == 0 -> ALL : entryMembership[top[l]])
#define isAfter(a, b) (tailTerm(a) > tailTerm(b) || (tailTerm(a) == tailTerm(b) && a > b))
#define isPrefix(a, b) (((a) & (b)) == (a))
#define lowestBit(x) ((x) & -(x))
#define third(a, b) (3 - (a) - (b))
#define feed(t, m) ((t) * 3 + (m))

/* Every entry ever made, and the log that ends with it. */
byte entries;
byte entryTerm[8];
byte entryMembership[8];
byte entryLog[8];

/* Members. The term and vote are synced before they are acted on, but for a candidate's asking. */
byte role[3];
byte term[3];
byte vote[3];
byte log[3];
byte disk[3];

/* With COUNTS_UNSYNCED_VOTE: the term that a leader's disk still has, plus one. */
byte termBefore[3];

/* Leader: its membership, its log when that last changed, and what each follower has ever said that it has synced. */
byte current[3];
byte changedAt[3];
byte acked[9];

/* Recovery: the log to reach, and the first of the two answers. */
byte target[3];
byte heardFrom[3];
byte heardLog[3];
byte heardTerm[3];
bool otherRestarted[3];

/* What each term's leader has sent. It can arrive at any later time, until the connection is known to be over. */
byte leaderOf[5];
byte sentLog[5];
byte sentDurable[15];
bool connected[15];

/* The longest log that anyone may have taken as committed, and the term in which that happened. */
byte committed;
byte committedIn;

/* The learner's log. No member knows of it. */
byte learned;

/* A replaced machine: its name, the log and term that it keeps, and who has forgotten that it was replaced. */
byte ghost = NOBODY;
byte ghostLog;
byte ghostTerm;
bool forgot[3];

/* PairLease: whether the old machine's last commit is still recent, and whether its successor has yet to recover. */
bool ghostHoldsLease;
bool isSuccessor[3];

/* Who is out, and has recovered on one answer. */
bool onOneWord[3];

byte restarts;
byte badDisks;
byte changes;
byte handOvers;
byte bad = NOBODY;

hidden byte i, j, k, x, y, z;
/* Tables of a log's last entry and its length. */
hidden byte top[256];
hidden byte length[256];
hidden short n;

#define leads(t) (leaderOf[t] != NOBODY && role[leaderOf[t]] == LEADING && term[leaderOf[t]] == t)
#define countedAck(l, f) (counts(current[l], f) -> acked[l * 3 + f] : 0)
#define ack1(l) countedAck(l, ((l + 1) % 3))
#define ack2(l) countedAck(l, ((l + 2) % 3))
#define onTwo(l) ((ack1(l) & ack2(l)) | (disk[l] & log[l] & (ack1(l) | ack2(l))))

inline commit(prefix, inTerm) {
    assert(isPrefix(prefix, committed) || isPrefix(committed, prefix)); /* No committed entry changes. */
    for (k : inTerm + 1 .. TERMS) {
        assert(leaderOf[k] == NOBODY || isPrefix(prefix, sentLog[k])) /* Later leaders hold it. */
    }
    if
    :: prefix > committed -> committed = prefix; committedIn = inTerm
    :: else
    fi
}

/* Clears what can have no further effect, so that states which differ only in that are one. */
inline forgetWhatIsSpent() {
    for (j : 0 .. 2) {
        for (i : 1 .. TERMS) {
            k = feed(i, j);
            connected[k] = connected[k] && term[j] <= i && (leads(i) || term[j] < i || !isPrefix(sentLog[i], log[j]));
            sentDurable[k] = (term[j] > i || isPrefix(sentDurable[k], committed) -> 0 : sentDurable[k])
        }
        for (i : 0 .. 2) {
            k = i * 3 + j;
            acked[k] = (changes == CHANGES && isPrefix(acked[k], committed) -> 0 : acked[k])
        }
        changedAt[j] = (changes == CHANGES -> 0 : changedAt[j])
    }
}

/* Whichever of the two stands or leads, its vote and its syncs do not count. And it begins again before it deals with any other. */
#define isPowerless(m) (isOut(tailMembership(log[m]), m) && isOut(tailMembership(ghostLog), m) && onOneWord[m])

/* After every step, members report and commit all that they could, which is the worst case. */
inline settle() {
    for (i : 1 .. TERMS) {
        for (j : 0 .. 2) {
            x = disk[j] & log[j] & sentLog[i];
            y = leaderOf[i];
            if
            :: leads(i) && j != y ->
                /* Leader.replicate and FollowerFeed.onAppended */
                connected[feed(i, j)] = true;
                if
                :: counts(current[y], j) -> sentDurable[feed(i, j)] = disk[y] & log[y]
                :: else
                fi;
                if
                :: recovered(j) && !forgot[j] && term[j] == i && tailTerm(x) == i -> acked[y * 3 + j] = acked[y * 3 + j] | x
                :: else
                fi
            :: else
            fi;
            /* Follower.step */
            x = x & sentDurable[feed(i, j)];
            if
#ifdef COMMIT_ANY_TERM
            :: recovered(j) && term[j] == i -> commit(x, i)
#else
            :: recovered(j) && term[j] == i && tailTerm(x) == i -> commit(x, i)
#endif
            :: else
            fi
        }
        /* Leader.advanceCommit */
        x = (leads(i) -> onTwo(y) : 0);
        if
        :: tailTerm(x) == i -> commit(x, i)
        :: else
        fi
    }
    for (j : 0 .. 2) {
        onOneWord[j] = onOneWord[j] && !(recovered(j) && counts(tailMembership(log[j]), j));
        /* It could make a majority with the old machine, which has no steps of its own here. */
        assert(!(recovered(j) && forgot[j]) || isPrefix(committed, log[j]) || isPowerless(j))
    }
    forgetWhatIsSpent();
    /* A learner never has to drop an entry. */
    assert(isPrefix(learned, committed) || isPrefix(committed, learned));
    /* No committed entry is lost. */
    assert(isPrefix(committed, disk[0]) || isPrefix(committed, disk[1]) || isPrefix(committed, disk[2]))
}

inline stepDown(m) {
    role[m] = (role[m] == LEADING -> FOLLOWING : role[m]);
    current[m] = 0;
    changedAt[m] = 0;
    acked[m * 3] = 0;
    acked[m * 3 + 1] = 0;
    acked[m * 3 + 2] = 0
}

inline forgetAnswer(m) {
    heardFrom[m] = NOBODY;
    heardLog[m] = 0;
    heardTerm[m] = 0;
    otherRestarted[m] = false
}

/* Election: a candidate asks for term t, and one voter agrees. */
#define canElect(c, v, t) (t <= TERMS && recovered(c) && recovered(v) && !forgot[c] && !forgot[v] && t > term[c] \
    && (t > term[v] || (t == term[v] && (vote[v] == NOBODY || vote[v] == c))) && counts(tailMembership(log[c]), c) \
    && counts(tailMembership(log[c]), v) && !isAfter(log[v], log[c]))

inline elect(c, v, t) {
    printf("step: %d wins term %d with the vote of %d\n", c, t, v);
    assert(leaderOf[t] == NOBODY); /* A term has one leader. */
    assert(t <= committedIn || isPrefix(committed, log[c])); /* A leader holds what earlier terms committed. */
    stepDown(c);
    stepDown(v);
#ifdef COUNTS_UNSYNCED_VOTE
    termBefore[c] = term[c] + 1;
    termBefore[v] = 0;
#endif
    term[c] = t;
    term[v] = t;
    vote[c] = c;
    vote[v] = c;
    role[c] = LEADING;
    current[c] = tailMembership(log[c]);
    changedAt[c] = log[c];
    leaderOf[t] = c;
    sentLog[t] = log[c]
}

/*
 * Consensus.passLead, which Succession may start at any time, since any verdict of sickness may be wrong. The successor
 * may lack entries, for the wait to bring it level can run out. Its stand is an election like any other.
 *
 * A member that cannot serve yet wins a term only to pass its log on, and hands over with no entry of its own.
 * FIND_STAND_IN calls that an error, to show that the search gets there.
 */
#define canHandOver(m) (role[m] == LEADING && handOvers < HAND_OVERS)

inline handOver(m, successor) {
    printf("step: %d hands over to %d\n", m, successor);
#ifdef FIND_STAND_IN
    assert(tailTerm(log[m]) == 0 || tailTerm(log[m]) == term[m] || log[successor] != log[m] || term[successor] != term[m]);
#endif
    handOvers++;
    stepDown(m);
#ifdef TAKE_OVER_UNELECTED
    if
    :: recovered(successor) && term[m] < TERMS && term[successor] == term[m] -> x = term[m] + 1; elect(successor, m, x)
    :: else
    fi
#endif
}

inline append(m) {
    printf("step: %d appends entry %d\n", m, entries + 1);
    entries++;
    log[m] = log[m] | 1 << entries;
    entryTerm[entries] = term[m];
    entryMembership[entries] = current[m];
    entryLog[entries] = log[m];
    sentLog[term[m]] = log[m]
}

/* Leader.reviewMembership, at any time once the last change has committed. */
#define canChange(m) (role[m] == LEADING && changes < CHANGES && onTwo(m) > changedAt[m])

#if defined(MARK_OUT_AT_ONCE)
#define isShortcut(next, phase) (phase == ALL && next == OUT)
#else
#define isShortcut(next, phase) false
#endif
#define mayFollow(next, phase) (isShortcut(next, phase) || next == (phase == MAINTENANCE -> LEAVING : (phase + 1) % 4))

inline change(m, other, to) {
    printf("step: %d moves %d to phase %d\n", m, other, to);
    changes++;
    current[m] = membership(to, other);
    changedAt[m] = log[m]
}

/* ReplicatedLog.merge, one entry at a time. Entries that it cuts off stay on disk until a sync or eraseCut. */
inline merge(m, source) {
    x = source & ~log[m];
    log[m] = (x == 0 -> log[m] : (log[m] & source) | lowestBit(x));
#ifdef ONLY_LEADERS_LAG
    disk[m] = log[m];
#endif
}

#define canFollow(m, t) (t <= TERMS && connected[feed(t, m)] && role[m] != ASKING && !forgot[m] && term[m] <= t \
    && (term[m] < t || !isPrefix(sentLog[t], log[m])))

/* Consensus.onAppend: first a later term, then entries. */
inline follow(m, t) {
    printf("step: %d takes an append of term %d\n", m, t);
    if
    :: term[m] < t -> stepDown(m); term[m] = t; vote[m] = NOBODY
    :: else -> merge(m, sentLog[t])
    fi
}

inline pull(m, p) {
    printf("step: %d pulls an entry from %d\n", m, p);
    y = (forgot[m] && p == ghost -> ghostLog : log[p]);
    merge(m, y)
}

/* Learner.copy, from any member, recovered or not. An archive holds only what some member could have given. */
#ifdef LEARN_WHAT_IS_SYNCED
#define served(m) (log[m] & disk[m])
#else
#define served(m) (log[m] & committed)
#endif
#define canLearn(m) (LEARNERS > 0 && isPrefix(learned, served(m)) && learned != served(m))

inline learn(m) {
    printf("step: the learner copies from %d\n", m);
    learned = served(m)
}

inline sync(m) {
    printf("step: %d syncs an entry\n", m);
    x = log[m] & ~disk[m];
    disk[m] = (disk[m] & log[m]) | lowestBit(x)
}

inline eraseCut(m) {
    disk[m] = disk[m] & log[m]
}

inline restart(m) {
    printf("step: %d restarts with log %d\n", m, disk[m]);
    restarts = spend(restarts, RESTARTS);
    stepDown(m);
    forgetAnswer(m);
    term[m] = (termBefore[m] > 0 && tailTerm(disk[m]) < term[m] && leaderOf[term[m]] == m -> termBefore[m] - 1 : term[m]);
    termBefore[m] = 0;
    log[m] = disk[m];
    target[m] = 0;
    onOneWord[m] = false;
#ifdef VOTE_AFTER_RESTART
    role[m] = FOLLOWING;
#else
    role[m] = ASKING;
    vote[m] = NOBODY;
#endif
    for (i : 1 .. TERMS) {
        connected[feed(i, m)] = false;
        sentDurable[feed(i, m)] = 0
    }
#ifndef KEEP_OLD_ANSWERS
    for (i : 0 .. 2) {
        otherRestarted[i] = otherRestarted[i] || (heardFrom[i] != NOBODY && heardFrom[i] != m)
    }
#endif
}

/* A candidate asks while it writes its own vote. So it may stop with its old term, and with a vote that nobody will count. */
#define canAskInVain(c, v, t) (restarts < RESTARTS && canElect(c, v, t))

inline askInVain(c, v, t) {
    printf("step: %d votes for %d in term %d, whose own vote is not synced\n", v, c, t);
    stepDown(v);
    term[v] = t;
    vote[v] = c;
    restart(c)
}

/* The disk holds any log that the member could ever have had, or none, and its term file is gone. */
#define canSpoil(m, e) (restarts < RESTARTS && badDisks < BAD_DISKS && (bad == NOBODY || bad == m) \
    && e <= entries && entryTerm[e] <= term[m])

inline spoil(m, oldLog) {
    badDisks = spend(badDisks, BAD_DISKS);
    bad = m;
    forgot[m] = ghost != NOBODY && ghost != m;
    disk[m] = oldLog;
    term[m] = 0;
    vote[m] = NOBODY;
    restart(m)
}

/* Both others know before they answer the successor, which is then a member with an empty disk. It spends no restart. */
#define canReplace(m) (REPLACEMENTS > 0 && ghost == NOBODY && bad == NOBODY && restarts == 0)

inline replace(m) {
    printf("step: %d is replaced\n", m);
    ghost = m;
    ghostLog = log[m];
    ghostTerm = term[m];
    ghostHoldsLease = true;
    isSuccessor[m] = true;
    spoil(m, 0);
    restarts = 0;
    badDisks = 0
}

/* Consensus.onAskStanding: p takes no more appends from connections that m had before. */
inline fence(m, p) {
#ifndef KEEP_OLD_CONNECTIONS
    for (i : 1 .. TERMS) {
        k = feed(i, p);
        connected[k] = connected[k] && leaderOf[i] != m;
        /* It can still commit what it has already taken. */
        sentDurable[k] = (leaderOf[i] == m -> sentDurable[k] & log[p] : sentDurable[k])
    }
#else
    skip
#endif
}

/* One that has forgotten dials the old machine. The other survivor tells it of the move, and it drops that machine's answer. */
#define isGhost(m, p) (forgot[m] && p == ghost)
#define logOf(m, p) (isGhost(m, p) -> ghostLog : log[p])
#define termOf(m, p) (isGhost(m, p) -> ghostTerm : term[p])
#ifdef MOVES_UNTOLD
#define learnsOfMove(m, p) false
#else
#define learnsOfMove(m, p) (forgot[m] && p != ghost)
#endif

/* Consensus.followOwnMove. Moves are told first on every link, so this comes before any other dealings with the true members. */
inline hearOfMove(m) {
    printf("step: %d hears of the move\n", m);
    forgot[m] = false;
    forgetAnswer(m);
#ifndef ONE_WORD_LASTS
    role[m] = (onOneWord[m] -> ASKING : role[m]);
    target[m] = (onOneWord[m] -> 0 : target[m]);
#endif
    onOneWord[m] = false
}

inline hearFirst(m, p) {
    printf("step: %d hears from %d\n", m, p);
    fence(m, p);
    forgetAnswer(m);
    if
    :: learnsOfMove(m, p) -> hearOfMove(m)
    :: else
    fi;
    heardFrom[m] = p;
    y = logOf(m, p);
    heardLog[m] = (isAfter(y, log[m]) -> y : 0);
    heardTerm[m] = (role[m] == ASKING && termOf(m, p) > term[m] -> termOf(m, p) : 0);
    target[m] = 0
}

/* Recovery.adopt, on an answer from p together with any that came first. */
inline adopt(m, p) {
    printf("step: %d hears from %d and adopts\n", m, p);
    fence(m, p);
    y = logOf(m, p);
    z = (isAfter(y, log[m]) -> y : log[m]);
    z = (isAfter(heardLog[m], z) -> heardLog[m] : z);
    x = (role[m] == ASKING && termOf(m, p) > tailTerm(z) -> termOf(m, p) : tailTerm(z));
    x = (role[m] == ASKING && heardTerm[m] > x -> heardTerm[m] : x);
    vote[m] = (role[m] == ASKING || x > term[m] -> m : vote[m]);
    term[m] = (x > term[m] -> x : term[m]);
    target[m] = z;
    role[m] = CATCHING_UP;
    forgetAnswer(m)
}

#define heardOther(m, p) (heardFrom[m] == third(m, p) && !otherRestarted[m] && !learnsOfMove(m, p))
#define theirPhase(m, p) tailMembership(logOf(m, p))
#ifdef LEASE_LASTS
#define holdsLease(m, p) (!isSuccessor[m])
#else
#define holdsLease(m, p) (!isSuccessor[m] && (!isGhost(m, p) || ghostHoldsLease))
#endif
#define wasPair(m, p) (!counts(tailMembership(log[p]), third(m, p)))
#ifdef SUCCESSOR_HURRIES
#define awaitsLease(m) false
#else
#define awaitsLease(m) (isSuccessor[m] && ghostHoldsLease && (wasPair(m, (m + 1) % 3) || wasPair(m, (m + 2) % 3)))
#endif
#define otherIsOut(m, p) (heardFrom[m] == NOBODY && holdsLease(m, p) && !learnsOfMove(m, p) && \
    isOut((isAfter(logOf(m, p), log[m]) -> theirPhase(m, p) : tailMembership(log[m])), third(m, p)))
#ifdef FOLLOWER_VOUCHES
#define mayVouch(p) recovered(p)
#else
#define mayVouch(p) (role[p] == LEADING)
#endif
#ifdef KEEPER_VOUCHES
#define vouches(m, p) (heardFrom[m] == NOBODY && (recovered(p) || isGhost(m, p)) && p == (m + 1) % 3 && !learnsOfMove(m, p) \
    && theirPhase(m, p) == membership(MAINTENANCE, m))
#else
#define vouches(m, p) (heardFrom[m] == NOBODY && !learnsOfMove(m, p) && (mayVouch(p) || isGhost(m, p)) && isOut(theirPhase(m, p), m) \
    && (!isGhost(m, p) || isAfter(ghostLog, log[m]) || isOut(tailMembership(log[m]), m)))
#endif

#define canPull(m, p) (role[m] == CATCHING_UP && !learnsOfMove(m, p) && isAfter(logOf(m, p), log[m]) && tailTerm(logOf(m, p)) <= term[m])

/* Recovery.isDone. Only then may another disk go bad. */
#define isDone(m) (role[m] == CATCHING_UP && heardFrom[m] == NOBODY && !isAfter(target[m], log[m]) && durableEnough(m))
#define durableEnough(m) (isPrefix(log[m], disk[m]) || length[disk[m] & log[m]] >= length[target[m]])

inline finishRecovery(m) {
    printf("step: %d has recovered with log %d\n", m, log[m]);
    isSuccessor[m] = false;
    role[m] = FOLLOWING;
    target[m] = 0;
    bad = (bad == m && !forgot[m] -> NOBODY : bad)
}

#define STEP(guard, action) :: d_step { guard -> action; skip }
#define WITH_PHASE(m, p, to) \
    STEP(canChange(m) && (current[m] == ALL || memberOf(current[m]) == p) && mayFollow(to, phaseOf(current[m])), change(m, p, to))
#define WITH_VOTE(m, p, t) STEP(canElect(m, p, t), elect(m, p, t)) STEP(canAskInVain(m, p, t), askInVain(m, p, t))
#define WITH_PEER(m, p) \
    WITH_VOTE(m, p, 1) WITH_VOTE(m, p, 2) WITH_VOTE(m, p, 3) WITH_VOTE(m, p, 4) \
    WITH_PHASE(m, p, ALL) WITH_PHASE(m, p, LEAVING) WITH_PHASE(m, p, OUT) WITH_PHASE(m, p, JOINING) WITH_PHASE(m, p, MAINTENANCE) \
    STEP(canHandOver(m), handOver(m, p)) \
    STEP(!recovered(m), hearFirst(m, p)) \
    STEP(!recovered(m) && ((heardOther(m, p) && !awaitsLease(m)) || otherIsOut(m, p)), adopt(m, p)) \
    STEP(!recovered(m) && vouches(m, p), onOneWord[m] = forgot[m]; adopt(m, p)) \
    STEP(canPull(m, p), pull(m, p))
#define WITH_TERM(m, t) STEP(canFollow(m, t), follow(m, t))
#define WITH_OLD_LOG(m, e) STEP(canSpoil(m, e), spoil(m, entryLog[e]))

active [3] proctype member() {
    byte next = (_pid + 1) % 3;
    byte previous = (_pid + 2) % 3;
    if
    :: _pid == 0 -> d_step {
        /* All are alike at first, so member 0 may as well win term 1 with member 1's vote. */
        for (n : 1 .. 255) { top[n] = (n > 1 -> top[n >> 1] + 1 : 0); length[n] = length[n >> 1] + (n & 1) }
        entryLog[0] = 1;
        entryMembership[0] = membership(FIRST_PHASE, 2);
        committed = 1;
        for (i : 0 .. TERMS) { leaderOf[i] = NOBODY }
        for (i : 0 .. 2) { log[i] = 1; disk[i] = 1; vote[i] = NOBODY; heardFrom[i] = NOBODY }
        elect(0, 1, 1);
        settle();
        skip
    }
    :: _pid != 0 && committed != 0
    fi;
    do
    :: atomic {
        if
        WITH_PEER(_pid, next)
        WITH_PEER(_pid, previous)
        WITH_TERM(_pid, 1) WITH_TERM(_pid, 2) WITH_TERM(_pid, 3) WITH_TERM(_pid, 4)
        STEP(role[_pid] == LEADING && entries < ENTRIES, append(_pid))
        STEP(!isPrefix(log[_pid], disk[_pid]), sync(_pid))
        STEP(!isPrefix(disk[_pid], log[_pid]), eraseCut(_pid))
        STEP(canLearn(_pid), learn(_pid))
        STEP(isDone(_pid), finishRecovery(_pid))
        STEP(restarts < RESTARTS, restart(_pid))
        STEP(canSpoil(_pid, 0), spoil(_pid, 0))
        STEP(canReplace(_pid), replace(_pid))
        STEP(ghost == _pid && ghostHoldsLease, printf("step: the old machine's lease ends\n"); ghostHoldsLease = false)
        STEP(forgot[_pid] && role[_pid] != ASKING, hearOfMove(_pid))
        WITH_OLD_LOG(_pid, 0) WITH_OLD_LOG(_pid, 1) WITH_OLD_LOG(_pid, 2) WITH_OLD_LOG(_pid, 3)
        WITH_OLD_LOG(_pid, 4) WITH_OLD_LOG(_pid, 5) WITH_OLD_LOG(_pid, 6)
        fi;
        d_step { settle(); skip }
    }
    od
}
