package kestrel.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.apis.FairTurns;
import kestrel.client.Markets;
import kestrel.protocol.Rulebook;
import org.jspecify.annotations.Nullable;

/**
 * The services that a FIX {@link Session} offers the classes that it is made of: scheduling on its thread, the ways to
 * end the session, the listing and the time.
 */
interface SessionContext {
    /** Has the session do its work in its next slice of the thread. */
    void wake();

    /** Runs the sequel at the end of a turn, unless the session is over. If the future fails, the session ends. */
    <V extends @Nullable Object> void then(CompletableFuture<V> future, Consumer<V> sequel);

    /** See {@link ApiThread#forLogon}. */
    void forLogon(FairTurns.Work work);

    void after(Duration delay, Runnable task);

    /** Stops trading, and says why in a Logout. */
    void logOut(String why);

    /** Refuses the Logon, and writes nothing. */
    void turnAway(String why);

    /** Closes the connection, and says nothing. */
    void abort();

    void onFailure(Throwable cause);

    Markets markets();

    /** Takes a listing that may be later than the gateway's. */
    void learn(Markets other);

    /** See {@link kestrel.apis.Directory#hasPublicIds}. */
    boolean hasPublicIds();

    /** Whether the venue has these rules, so that no gateway of an earlier release can take the session over. */
    boolean isActive(Rulebook rules);

    long nowMicros();

    long nanos();

    /** See {@link kestrel.protocol.funds.SessionStoreCall.Open}. */
    long sessionStorePass();
}
