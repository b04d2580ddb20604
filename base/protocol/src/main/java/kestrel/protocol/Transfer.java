package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/** Money entering or leaving the venue. Mutable so that hot paths can reuse one. */
public final class Transfer {
    public long account;
    public int asset;
    /** Positive for a deposit, negative for a withdrawal. */
    public long units;
    /** The id of its batch, which its sender chose. Empty if it was made before release 0.3.0. */
    public String reference = "";

    /** The id of the key that sent it. Empty if it was made before the rules of release 0.7.0. */
    public String keyId = "";

    /** Null if it was made before the rules of release 0.7.0, or {@link #isOnlyBooked}. */
    public @Nullable TransferId id;

    /** Whether it is a withdrawal that nobody may pay until the witness has it. */
    public boolean awaitsWitness;

    /** Whether it is a withdrawal that an earlier history made, and that a restore had undone. */
    public boolean rebooked;

    /** Whether an operator booked it by hand after a restore. Custody has paid it under an id that is lost, so it has none here. */
    public boolean isOnlyBooked() {
        return rebooked && id == null;
    }

    public Transfer set(long account, int asset, long units) {
        this.account = account;
        this.asset = asset;
        this.units = units;
        return this;
    }
}
