package kestrel.fix;

/** How far a session's table of orders may differ from the venue. Ordinals are stored. */
enum TableState {
    EXACT,
    /** An earlier release kept it, with less in each row. Or the session has taken back accounts that it had left out. */
    OLD_ROWS,
    /** Orders were placed, replaced or ended in a gap. */
    GAP,
    /** The same, and the session was logged out because the ledger did not fill it. A reset now gives its fills up. */
    LEDGER_AWAY;

    /** The session store's second format had two kinds of gap. */
    static TableState ofCode(int code, int format) {
        return values()[format == 2 ? Math.min(code, GAP.ordinal()) : code];
    }

    boolean isGap() {
        return this == GAP || this == LEDGER_AWAY;
    }
}
