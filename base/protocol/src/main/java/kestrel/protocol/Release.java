package kestrel.protocol;

/** The release that this program is. */
public final class Release {
    /** The build's version, as a test checks. */
    public static final String NAME = "0.6.0-SNAPSHOT";

    private Release() {}
}
