/*
 * One withdrawal through restores, reruns and a lost witness. README.md lists the switches.
 *
 * payouts.pml shows that venues take turns, so there is one at a time here. The client sends the withdrawal under reference 0 and,
 * once told that this failed, under reference 1. It may resend either at any time. The account has money for both.
 */

#define UNDECIDED 0
#define FAILED 1
#define PAID 2
#define BOOKED 3 /* by hand, so it has no id in the feed */

#define HISTORIES 4

/* By reference: the decision, and for a payout the history that made it, which is its id. */
byte funds[2], fundsId[2];
byte witness[2], witnessId[2];
byte backup[2], backupId[2];

byte history = 1;
bool toldFailed;
bool mayResendFailed = true;
byte paid[2]; /* the id that custody has paid */
byte r;

inline read(ref) {
    if
#ifdef FORGETS_FAILURES
    :: witness[ref] == FAILED -> skip
#endif
    :: witness[ref] != UNDECIDED -> funds[ref] = witness[ref]; fundsId[ref] = witnessId[ref]
    :: else
    fi
}

inline bookByHand(ref) {
    witness[ref] = UNDECIDED;
    if
    :: paid[ref] != 0 && funds[ref] == UNDECIDED ->
#ifdef BOOKS_AS_PAYOUT
        funds[ref] = PAID;
#else
        funds[ref] = BOOKED;
#endif
        fundsId[ref] = history
    :: else
    fi
}

inline backUp() {
    backup[0] = funds[0]; backupId[0] = fundsId[0];
    backup[1] = funds[1]; backupId[1] = fundsId[1]
}

inline restore() {
    history++;
    funds[0] = backup[0]; fundsId[0] = backupId[0];
    funds[1] = backup[1]; fundsId[1] = backupId[1]
}

active proctype world() {
    do
    :: r = 1 - r
    :: atomic { funds[r] == UNDECIDED && (r == 0 -> !toldFailed || mayResendFailed : toldFailed) ->
        if
        :: printf("step: history %d debits reference %d\n", history, r); funds[r] = PAID; fundsId[r] = history
        :: r == 0 -> printf("step: history %d fails reference 0\n", history); funds[r] = FAILED
        fi
       }
    :: d_step { funds[r] != UNDECIDED && witness[r] == UNDECIDED ->
        printf("step: the witness records reference %d\n", r);
        witness[r] = funds[r];
        witnessId[r] = fundsId[r]
       }
#ifdef TELLS_UNRECORDED
    :: d_step { funds[0] == FAILED -> toldFailed = true }
#else
    :: d_step { funds[0] == FAILED && witness[0] == FAILED -> toldFailed = true }
#endif
    :: d_step { funds[r] == PAID && witness[r] == PAID ->
        printf("step: custody pays id %d of reference %d\n", fundsId[r], r);
        assert(paid[1 - r] == 0 && (paid[r] == 0 || paid[r] == fundsId[r]));
        paid[r] = fundsId[r]
       }
    :: d_step { backUp() }
    :: atomic { history < HISTORIES ->
        printf("step: the backup is restored, and reads the witness\n");
        restore();
        read(0);
        read(1)
       }
    :: d_step { history < HISTORIES ->
        printf("step: the backup is restored with the witness lost, and what custody has paid is booked by hand\n");
        restore();
        bookByHand(0);
        bookByHand(1);
        /* Nothing knows any longer what failed, so the operator repeats no failed row. */
        mayResendFailed = mayResendFailed && !toldFailed;
        /* The manual asks for a backup, since earlier ones name the lost witness. */
        backUp()
       }
    od
}
