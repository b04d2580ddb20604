package kestrel.checker.spread;

/**
 * Identifies one stream between two stages of a check that is spread over machines, by its kind and the numbers of its
 * writer and its reader.
 */
public record Route(Kind kind, int from, int to) {
    public enum Kind {
        /** From a recording to a pair stage. */
        RECORDS,
        /** From a pair stage to an account stage. */
        EFFECTS,
        /** The venue's final listings, to a share. */
        LISTINGS
    }

    public static Route records(int recording, int pairStage) {
        return new Route(Kind.RECORDS, recording, pairStage);
    }

    public static Route effects(int pairStage, int accountStage) {
        return new Route(Kind.EFFECTS, pairStage, accountStage);
    }

    public static Route listings(int share) {
        return new Route(Kind.LISTINGS, 0, share);
    }
}
