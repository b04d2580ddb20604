package kestrel.protocol;

import java.util.random.RandomGenerator;

/**
 * A history that a restore or a forced promotion began. Sessions, cursors and trade numbers belong to one history, since either may undo
 * what they stood for.
 *
 * @param afterMicros whatever the venue dates later than this is part of this history, or of one after it
 */
public record History(long number, long afterMicros) {
    /** The number of the history that a venue starts with. */
    public static final long FIRST = 0;

    /** In place of a number, from a client that has not seen the venue yet. */
    public static final long UNKNOWN = -1;

    private static final long DRAWS = 100_000;

    /** What began a history. Ordinals are stored and sent. */
    public enum Cause {
        /** Also of the first history. Rules before 0.7 do not record it. */
        UNKNOWN("a forced promotion of the standby site, or a restore,"),
        RESTORE("a restore"),
        FORCED_PROMOTION("a forced promotion of the standby site");

        private final String subject;

        Cause(String subject) {
            this.subject = subject;
        }
    }

    /**
     * A backup cannot count the times that it was restored, so a number is the time in seconds and five random digits.
     * Fifteen digits survive JavaScript and spreadsheets.
     */
    public static History after(long previous, long afterMicros, long wallSeconds, RandomGenerator random) {
        return new History(Math.max(wallSeconds, previous / DRAWS + 1) * DRAWS + random.nextLong(DRAWS), afterMicros);
    }

    /** When the restore was made, to the second. Zero for the first history. */
    public static long begunMicros(long number) {
        return number / DRAWS * 1_000_000;
    }

    /** What to tell whoever comes with something from another history. */
    public static String ended(long theirs, Listing listing) {
        long current = listing.history();
        if (theirs > current) {
            return "history " + theirs + " began after this venue's, which is " + current
                    + ", so this is not the venue that you knew; resend nothing here";
        }
        return "history " + theirs + " is over: " + begun(listing) + "; resend nothing, reconcile, and start afresh";
    }

    /** Says what began the venue's history, which is not the first. */
    public static String begun(Listing listing) {
        return listing.standing().begunBy().subject + " has begun history " + listing.history();
    }

    void write(Encoder out) {
        out.varint(number).varint(afterMicros);
    }

    static History read(Decoder in) {
        return new History(in.varint(), in.varint());
    }
}
