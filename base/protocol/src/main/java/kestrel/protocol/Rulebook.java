package kestrel.protocol;

/** The rules by which log entries are applied, named for the release that brought them. Later ones go last. */
public enum Rulebook {
    /** And of 0.1.0. These hold until a log names others. */
    V0_2,
    V0_3,
    V0_4,
    V0_5,
    V0_6;

    public static final Rulebook LATEST = V0_6;

    public boolean includes(Rulebook other) {
        return compareTo(other) >= 0;
    }

    /** As logs store it. */
    public int version() {
        return ordinal() + 1;
    }

    /** The rules that a log names. */
    public static Rulebook named(long version) {
        if (version < V0_3.version() || version > LATEST.version()) {
            throw new UnknownFormatException("the funds log", version, LATEST.version());
        }
        return values()[(int) version - 1];
    }
}
