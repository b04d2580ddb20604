package kestrel.protocol;

import java.util.List;

/**
 * Which site runs the venue, and how it stands with its standby.
 *
 * @param live how many promotions the venue has had. Its standby has the next number
 * @param sinceMicros the time of the last entry that it took over from the site before
 * @param cut by funds partition, the stamp of the last batch that it took over. It is empty for one partition, and only a {@link Venue} stores it
 * @param pairing tells the standby from any other that was made for this site. Zero if there is none
 * @param witness where the witness is, in words that the live site's hosts can open
 * @param leaseMillis how long a funds member may go on after the standby or the witness has last agreed
 * @param attachment the version of the venue that last attached the standby
 */
public record Sites(
        int live,
        long sinceMicros,
        List<Long> cut,
        Stage stage,
        long pairing,
        String witness,
        long leaseMillis,
        long attachment) {
    public static final Sites FIRST = promoted(0, 0, List.of());

    /** Ordinals are stored. */
    public enum Stage {
        ALONE,
        /** The standby may lack confirmed transfers, so it cannot be promoted. Nothing waits for it. */
        DETACHED,
        /** Transfers wait for the standby, and the live site needs a lease. */
        ATTACHED,
        /** The live site has logged its last request, and the standby goes on from there. */
        HANDED_OVER,
        /** Never logged. A standby's members give their own site's processes the venue at this stage. */
        FOLLOWING,
        /** The other partitions stop, so that the first can hand over after all that they have logged. */
        DRAINING
    }

    public static Sites promoted(int live, long sinceMicros, List<Long> cut) {
        return new Sites(live, sinceMicros, cut.size() > 1 ? cut : List.of(), Stage.ALONE, 0, "", 0, 0);
    }

    public Sites alone() {
        return promoted(live, sinceMicros, cut);
    }

    public Sites paired(long newPairing, String newWitness, long newLeaseMillis) {
        return new Sites(live, sinceMicros, cut, Stage.DETACHED, newPairing, newWitness, newLeaseMillis, 0);
    }

    public Sites withCut(List<Long> stamps) {
        return new Sites(live, sinceMicros, stamps, stage, pairing, witness, leaseMillis, attachment);
    }

    public boolean hasStandby() {
        return stage != Stage.ALONE;
    }

    /** Whether the standby could be promoted, so that the live site must allow for it. */
    public boolean isBound() {
        return stage == Stage.ATTACHED || stage == Stage.DRAINING || stage == Stage.HANDED_OVER;
    }

    public Sites at(Stage next) {
        return new Sites(live, sinceMicros, cut, next, pairing, witness, leaseMillis, attachment);
    }

    public Sites attachedAt(long venueVersion) {
        return new Sites(live, sinceMicros, cut, Stage.ATTACHED, pairing, witness, leaseMillis, venueVersion);
    }

    public long leaseNanos() {
        return leaseMillis * 1_000_000;
    }

    /** Another machine waits this long for a lease to end, since clocks run at different speeds. */
    public long leaseEndsWithinNanos() {
        return leaseNanos() + leaseNanos() / 10;
    }

    public Encoder write(Encoder out) {
        return out.varint(live)
                .varint(sinceMicros)
                .code(stage)
                .i64(pairing)
                .text(witness)
                .varint(leaseMillis)
                .varint(attachment);
    }

    public static Sites read(Decoder in) {
        return new Sites(
                in.count(),
                in.varint(),
                List.of(),
                in.code(Stage.values()),
                in.i64(),
                in.text(),
                in.varint(),
                in.varint());
    }
}
