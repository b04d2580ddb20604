package kestrel.protocol;

/**
 * The rules by which log entries are applied, and the formats that go with them, named for the release that brought them. Later
 * ones go last. A process writes only what the venue's <em>active</em> one has, so the release before can take its place.
 */
public enum Rulebook {
    /** And of 0.1.0. These hold until a log names others. */
    V0_2,
    V0_3,
    V0_4,
    V0_5,
    /** Of 0.6.0-SNAPSHOT, which was released too. */
    V0_6,
    V0_6_0,
    V0_7,
    V0_8;

    /** The last that begins as soon as its release runs. Each later one waits for {@code upgrade finalize}. */
    public static final Rulebook BASE = V0_6_0;

    /** The last that this release knows, and so that of a venue that it creates. */
    public static final Rulebook LATEST = V0_8;

    private static final Rulebook[] VALUES = values();

    public boolean includes(Rulebook other) {
        return compareTo(other) >= 0;
    }

    /** As logs store it. */
    public int version() {
        return ordinal() + 1;
    }

    /** As in "0.6". */
    public String release() {
        return name().substring(1).replace('_', '.');
    }

    /** The rules that a log or a venue names. */
    public static Rulebook named(long version) {
        if (version < V0_2.version() || version > LATEST.version()) {
            throw UnknownFormatException.ofActive(version);
        }
        return VALUES[(int) version - 1];
    }
}
