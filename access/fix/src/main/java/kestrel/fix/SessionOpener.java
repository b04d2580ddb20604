package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.platform.Backoff;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** Finds a Logon's session store, judges the Logon by what that holds, and takes the session store over. */
final class SessionOpener {
    private static final String RESET = "log on with ResetSeqNumFlag=Y";
    private static final String STORE_AWAY =
            "shard_recovering: the funds partition that stores this session is away; try later, or another SenderCompID";

    /** A Logon sits out a failover of its session store's partition. */
    private static final long AWAY_NANOS = 2_000_000_000L;

    private static final Backoff RETRIES = new Backoff(50_000_000, 400_000_000);

    private final SessionContext context;
    private final Client keeper;
    private final Logon logon;
    private final SessionQuotas.Seat seat;
    private final FreshStart fresh;
    private final RetryClock clock;
    private final RandomGenerator random;
    private final Consumer<MessageStore> sequel;
    private @Nullable SessionStoreSearch search;
    private int retries;
    private boolean over;

    /** The sequel gets the session's store once no other connection can write it, unless the Logon has been refused. */
    SessionOpener(
            SessionContext context,
            Client keeper,
            Logon logon,
            SessionQuotas.Seat seat,
            FreshStart fresh,
            RetryClock clock,
            RandomGenerator random,
            Consumer<MessageStore> sequel) {
        this.context = context;
        this.keeper = keeper;
        this.logon = logon;
        this.seat = seat;
        this.fresh = fresh;
        this.clock = clock;
        this.random = random;
        this.sequel = sequel;
    }

    /** Whether only a reset, and no later try, gets a Logon past this refusal. */
    static boolean needsReset(String refusal) {
        return refusal.startsWith("history_ended") || refusal.startsWith("session_expired");
    }

    /** Refuses the Logon, and returns true, if it has waited long enough for a partition that is away. */
    boolean givesUp(long waitedNanos) {
        boolean givesUp = waitedNanos > AWAY_NANOS && search != null && search.awaitsAbsentPartition();
        if (givesUp) {
            context.turnAway(STORE_AWAY);
        }
        return givesUp;
    }

    void stop() {
        over = true;
    }

    /** Whether both sequences start again with this Logon. */
    boolean startsAgain(MessageStore store) {
        return logon.reset()
                || store.isNew()
                || store.history() != keeper.markets().listing().history();
    }

    /**
     * The Logon is judged on a copy of the session store, so that a refusal does not disturb a connection that has the session. The
     * pass changes with the keys, so it is turned down while this gateway and funds differ about those.
     */
    void start() {
        if (over) {
            return;
        }
        seat.onLoaded();
        search = new SessionStoreSearch(context, keeper, logon, remote -> {
            if (remote == null || !seat.mayLoad(remote.end() - remote.start())) {
                startAgainLater();
            } else {
                clock.set(remote.openedMicros());
                context.learn(keeper.markets());
                SessionStore.load(context, remote, copy -> withStore(copy, this::judge));
            }
        });
        search.start();
    }

    private void startAgainLater() {
        context.after(Duration.ofNanos(RETRIES.pauseNanos(retries++, random)), this::start);
    }

    private void withStore(@Nullable SessionStore sessionStore, Consumer<MessageStore> next) {
        if (sessionStore == null) {
            startAgainLater();
            return;
        }
        MessageStore store;
        try {
            store = new MessageStore(context, sessionStore, !logon.isDropCopy(), random.nextLong());
        } catch (MalformedException _) {
            context.turnAway(
                    "unsupported_version: another release recorded this session; use another gateway or SenderCompID");
            return;
        }
        next.accept(store);
    }

    private void judge(MessageStore copy) {
        String refusal = refusal(copy);
        if (refusal != null) {
            context.turnAway(refusal);
            return;
        }
        seat.onLoaded();
        Runnable takeOver = () -> requireNonNull(search).settle(() -> takeOver(copy));
        if (!seat.hold(copy.sessionStore.heldBytes())) {
            context.turnAway(Session.SHORT_OF_MEMORY);
        } else if (logon.isDropCopy()
                && fresh.isNeeded(copy, keeper.markets().listing().history())) {
            fresh.prepare(copy, takeOver);
        } else if (copy.isNew() ? hasChoiceOfPartitions() : mayLackRoom(copy)) {
            fresh.findRoom(takeOver);
        } else {
            takeOver.run();
        }
    }

    /** After a gateway's death nothing has been written since the copy was made, which then need not be parsed again. */
    private void takeOver(MessageStore copy) {
        long start = copy.sessionStore.start();
        long end = copy.sessionStore.end();
        copy.sessionStore.takeOver(taken -> {
            if (copy.sessionStore.equals(taken)
                    && copy.sessionStore.start() == start
                    && copy.sessionStore.end() == end) {
                finish(copy);
            } else {
                withStore(taken, this::finish);
            }
        });
    }

    /** A new session displaces nobody, but a Logon that is refused after the takeover would have fixed where it is stored. */
    private boolean hasChoiceOfPartitions() {
        return context.markets().listing().firstPartitions() > 1;
    }

    /** For the same slices, the connection that has the session makes room by going. But a rival may be waiting for its modulus. */
    private boolean mayLackRoom(MessageStore copy) {
        return !copy.accounts().isSpelledLike(logon.accounts())
                || logon.accounts().moduli().stream().anyMatch(modulus -> modulus > 1);
    }

    /** The Logon's number was right when it was judged, and stands although the other connection may have used it since. */
    private void finish(MessageStore store) {
        String misfit = misfit(store);
        if (misfit == null) {
            sequel.accept(store);
        } else {
            context.turnAway(misfit);
        }
    }

    /** The text of the Logout that refuses the Logon, or null. */
    private @Nullable String refusal(MessageStore store) {
        String unfit = store.isOutdated(logon)
                ? "stale: SendingTime is before that of a Logon which this session has had"
                : misfit(store);
        long usedSeq = store.incoming.usedSeq();
        return unfit == null && !startsAgain(store) && logon.seq() <= usedSeq
                ? Inbound.tooLow(usedSeq + 1, logon.seq())
                : unfit;
    }

    /** As {@link #refusal}, whatever the Logon's own number. */
    private @Nullable String misfit(MessageStore store) {
        Listing listing = keeper.markets().listing();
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
        boolean again = startsAgain(store);
        long nextSeq = again ? 1 : store.nextSeq();
        if (logon.nextExpected() > nextSeq) {
            return "NextExpectedMsgSeqNum too high, as the next message is " + nextSeq;
        }
        if (!again && store.cursor.get() != null && !store.accounts().hasSameMembers(logon.accounts())) {
            return "a session's accounts change only with ResetSeqNumFlag=Y";
        }
        return !again && store.sessionStore.length() > SessionStore.MAX_BYTES
                ? "too_slow: too many messages are unconfirmed; " + RESET
                : null;
    }
}
