package kestrel.fix;

import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.SessionStoreCall;
import org.jspecify.annotations.Nullable;

/** Whether a Logon fits what the venue remembers of its session. It changes nothing. */
final class LogonRules {
    /** A stall keeps a session store far below this, unless the client draws answers out of turn. */
    static final long MAX_TAPE_BYTES = SessionStoreCall.MAX_TAPE_BYTES / 4 * 3;

    private static final String RESET = "log on with ResetSeqNumFlag=Y";

    private LogonRules() {}

    /** The text of the Logout that refuses it, or null. */
    static @Nullable String refusal(Logon logon, MessageStore store, Listing listing) {
        String unfit = misfit(logon, store, listing);
        return unfit == null && !startsAgain(logon, store, listing.history()) && logon.seq() <= store.decidedSeq()
                ? Inbound.tooLow(store.decidedSeq() + 1, logon.seq())
                : unfit;
    }

    /** As {@link #refusal}, whatever the Logon's own number. */
    static @Nullable String misfit(Logon logon, MessageStore store, Listing listing) {
        long history = listing.history();
        // An engine that goes on with its numbers would resend what the venue has lost, and take it for delivered.
        if (logon.seq() > 1 && !store.isNew() && store.history() != history) {
            return "history_ended: " + History.ended(store.history(), listing) + "; " + RESET;
        }
        if (logon.seq() > 1 && store.isNew() && history != History.FIRST) {
            return "history_ended: " + History.begun(listing)
                    + ", which does not have this session; resend nothing, reconcile, and " + RESET;
        }
        if (logon.seq() > 1 && store.isNew() && store.sessionStore.mayBeForgotten()) {
            return "session_expired: the venue does not have this session, and has dropped unused ones of this key; "
                    + RESET;
        }
        boolean again = startsAgain(logon, store, history);
        long nextSeq = again ? 1 : store.nextSeq();
        if (logon.nextExpected() > nextSeq) {
            return "NextExpectedMsgSeqNum too high, as the next message is " + nextSeq;
        }
        if (!again && store.cursor() != null && !store.accounts().hasSameMembers(logon.accounts())) {
            return "a session's accounts change only with ResetSeqNumFlag=Y";
        }
        return !again && store.sessionStore.length() > MAX_TAPE_BYTES
                ? "too_slow: too many messages are unconfirmed; " + RESET
                : null;
    }

    /** Whether only a reset, and no later try, gets a Logon past this refusal. */
    static boolean needsReset(String refusal) {
        return refusal.startsWith("history_ended") || refusal.startsWith("session_expired");
    }

    static boolean startsAgain(Logon logon, MessageStore store, long history) {
        return logon.reset() || store.isNew() || store.history() != history;
    }

    /** An engine that resets at every Logon is never refused, so it hears of a restore in this way. */
    static @Nullable PlainMessage newsOfHistory(MessageStore store, Listing listing) {
        long history = listing.history();
        if (store.isNew()) {
            return history == History.FIRST
                    ? null
                    : StatusMessages.news("history", "history=" + history + "; this session starts in it");
        }
        return store.history() == history
                ? null
                : StatusMessages.news("history_ended", History.ended(store.history(), listing));
    }
}
