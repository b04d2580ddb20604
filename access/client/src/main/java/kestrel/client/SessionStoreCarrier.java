package kestrel.client;

/**
 * Sends a FIX session store's appends over the same connection as the client's requests. A request that must not be
 * logged before its record in the store can then follow that at once, with no round trip.
 */
public final class SessionStoreCarrier {
    private final Client client;
    private final RemoteSessionStore sessionStore;
    private final SessionStoreCondition condition;

    SessionStoreCarrier(Client client, RemoteSessionStore sessionStore, SessionStoreCondition condition) {
        this.client = client;
        this.sessionStore = sessionStore;
        this.condition = condition;
    }

    public RemoteSessionStore sessionStore() {
        return sessionStore;
    }

    /** Once the client has stopped, its appends fail, whether they were made or not. */
    public boolean hasStopped() {
        return client.failure() != null;
    }

    /**
     * Has funds take the account's next requests only once it has the session store, sealed, up to the position. The appends for that
     * must have been made. Returns false, having done nothing, if another partition has the account.
     */
    public boolean putAhead(long position, long account) {
        boolean together = client.markets().listing().partitionOf(account) == sessionStore.partition();
        if (together) {
            condition.raiseTo(position);
        }
        return together;
    }
}
