package kestrel.protocol.operate;

import java.util.List;
import java.util.TreeSet;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/** Stops, or allows again, the orders, replaces and withdrawals of an account. Freezing also cancels its open orders. */
public record SetFrozen(long account, boolean frozen) implements Operation {
    static SetFrozen read(Decoder in) {
        return new SetFrozen(in.varint(), in.flag());
    }

    @Override
    public Kind kind() {
        return Kind.SET_FROZEN;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(account).flag(frozen);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Declined.unless(account >= 0, "an account is not negative");
        TreeSet<Long> accounts = new TreeSet<>(venue.frozen());
        var _ = frozen ? accounts.add(account) : accounts.remove(account);
        return venue.withFrozen(List.copyOf(accounts));
    }

    @Override
    public String describe(Listing listing) {
        return (frozen ? "freeze" : "unfreeze") + " account " + account;
    }

    @Override
    public boolean isAllowed(Key key) {
        return key.covers(account, account);
    }

    @Override
    public boolean onlyStops() {
        return frozen;
    }

    @Override
    public boolean needs(int partition, Venue after) {
        return partition == after.listing().partitionOf(account)
                || partition == after.ownership().partitionOf(account);
    }
}
