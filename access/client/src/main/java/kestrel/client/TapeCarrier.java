package kestrel.client;

/** A tape whose appends travel with a client's requests, which can therefore follow them at once. */
public final class TapeCarrier {
    private final Client client;
    private final RemoteTape tape;
    private final TapeCondition condition;

    TapeCarrier(Client client, RemoteTape tape, TapeCondition condition) {
        this.client = client;
        this.tape = tape;
        this.condition = condition;
    }

    public RemoteTape tape() {
        return tape;
    }

    /** Once the client has stopped, its appends fail, whether they were made or not. */
    public boolean hasStopped() {
        return client.failure() != null;
    }

    /**
     * Has funds take the account's next requests only once it has the tape, sealed, up to the position. The appends for that
     * must have been made. Returns false, having done nothing, if another partition has the account.
     */
    public boolean putAhead(long position, long account) {
        boolean together = client.markets().listing().partitionOf(account) == tape.partition();
        if (together) {
            condition.raiseTo(position);
        }
        return together;
    }
}
