/*
 * The payout log, by which a restored venue takes over from one that may still be running. README.md lists the switches.
 *
 * One account holds one coin, which every venue is asked to pay out. Any step may be put off for ever, which stands for every
 * cut, pause and outage of the witness. Venue 0 is the first. Any other is restored, at any time, from the state of an earlier one.
 */

#ifndef VENUES
#define VENUES 3
#endif
#define SLOTS 7

#define NOBODY 255
#define CLAIM 0
#define PAID 1

/* The witness. Slot 0 is the first venue's claim. */
byte length = 1;
byte kind[SLOTS];
byte author[SLOTS]; /* the claimant, or the venue that made the withdrawal, which is its id */
byte holeStart, holeEnd; /* the records that the storage has lost, which are never the last */

/* Each venue's replicated state. */
bool exists[VENUES];
byte cursor[VENUES];
byte holder[VENUES];     /* by the last claim that it has read */
byte unrecorded[VENUES]; /* the id of a withdrawal that waits for the witness */
bool debited[VENUES];
bool frozen[VENUES];
bool contradicted[VENUES];
byte answer[VENUES];     /* the id of a withdrawal that it may confirm */

byte paid = NOBODY; /* the id that custody has paid */

#define AT_HOLE (holeStart <= cursor[v] && cursor[v] < holeEnd)

inline append(what, by) {
#ifdef OVERWRITES
    length = cursor[v];
#endif
    if
    :: AT_HOLE && cursor[v] == holeStart ->
        kind[holeStart] = what;
        author[holeStart] = by;
        holeStart++
    :: else ->
        kind[length] = what;
        author[length] = by;
        length++
    fi
}

#if defined(OVERWRITES) || defined(APPENDS_UNREAD)
#define MAY_APPEND (length < SLOTS)
#elif defined(FILLS_HOLES)
#define MAY_APPEND ((cursor[v] == length && length < SLOTS) || (AT_HOLE && cursor[v] == holeStart))
#else
#define MAY_APPEND (cursor[v] == length && length < SLOTS)
#endif

#define HOLDS (holder[v] == v && !contradicted[v])

proctype venue(byte v) {
    do
    :: d_step { HOLDS && !debited[v] && !frozen[v] ->
        printf("step: venue %d debits the coin\n", v);
        debited[v] = true;
        unrecorded[v] = v;
#ifdef CONFIRMS_UNRECORDED
        answer[v] = v
#endif
       }
    :: d_step { HOLDS && unrecorded[v] != NOBODY && MAY_APPEND ->
        /* It learns of its own record only by reading it, since the witness's answer may be lost. */
        printf("step: venue %d records a payout\n", v);
        append(PAID, unrecorded[v])
#if defined(OVERWRITES) || defined(APPENDS_UNREAD)
        ; answer[v] = unrecorded[v]
#endif
       }
    :: d_step { holder[v] != v && MAY_APPEND ->
        printf("step: venue %d claims\n", v);
        append(CLAIM, v)
       }
    :: d_step { holeStart < holeEnd && cursor[v] > holeEnd ->
        printf("step: venue %d puts the lost records back\n", v);
        holeStart = 0;
        holeEnd = 0
       }
    :: d_step { cursor[v] < length && !AT_HOLE ->
        printf("step: venue %d reads record %d\n", v, cursor[v]);
        if
        :: kind[cursor[v]] == CLAIM -> holder[v] = author[cursor[v]]
        :: kind[cursor[v]] == PAID && author[cursor[v]] == unrecorded[v] ->
            answer[v] = unrecorded[v];
            unrecorded[v] = NOBODY
        :: else ->
#ifndef FORGETS_PAYOUTS
            frozen[v] = true;
#endif
#ifndef KEEPS_UNRECORDED
            contradicted[v] = contradicted[v] || unrecorded[v] != NOBODY;
#endif
            skip
        fi;
        cursor[v]++
       }
    :: d_step { frozen[v] && !debited[v] ->
        printf("step: venue %d rebooks the payout\n", v);
        debited[v] = true;
        frozen[v] = false
       }
    :: d_step { answer[v] != NOBODY ->
        printf("step: custody pays id %d on the word of venue %d\n", answer[v], v);
#ifdef FIND_TAKEOVER
        assert(v == 0);
#endif
        assert(paid == NOBODY || paid == answer[v]);
        paid = answer[v];
        answer[v] = NOBODY
       }
    od
}

init {
    byte next = 1;
    byte from;
    atomic {
        exists[0] = true;
        cursor[0] = 1;
        unrecorded[0] = NOBODY;
        answer[0] = NOBODY;
        run venue(0)
    }
    do
#if defined(HOLES) || defined(FILLS_HOLES)
    :: atomic { holeStart == holeEnd && length > 2 ->
        select(holeStart : 1 .. length - 2);
        select(holeEnd : holeStart + 1 .. length - 1);
        printf("step: the witness loses the records from %d to before %d\n", holeStart, holeEnd)
       }
#endif
    :: atomic { next < VENUES ->
        select(from : 0 .. VENUES - 1);
        if
        :: exists[from] ->
            printf("step: a backup of venue %d is restored as venue %d\n", from, next);
            exists[next] = true;
            cursor[next] = cursor[from];
            holder[next] = holder[from];
            unrecorded[next] = unrecorded[from];
            debited[next] = debited[from];
            frozen[next] = frozen[from];
            contradicted[next] = contradicted[from];
            answer[next] = NOBODY;
            run venue(next);
            next++
        :: else
        fi
       }
    od
}
