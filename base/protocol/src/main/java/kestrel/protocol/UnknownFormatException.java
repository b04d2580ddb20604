package kestrel.protocol;

/** Intact bytes of a format that this release does not know. Unlike damage, they must not be dropped or repaired. */
public final class UnknownFormatException extends MalformedException {
    private static final String ADVICE = "; run the release that wrote it";

    public UnknownFormatException(String what, long version, long known) {
        this(what + " has format version " + version + ", and this release reads version " + known + ADVICE);
    }

    private UnknownFormatException(String message) {
        super(message);
    }

    /** For a process that is older than the venue's active {@link Rulebook}. */
    public static UnknownFormatException ofActive(long version) {
        return new UnknownFormatException(
                "the venue has been upgraded to version %d of its rules and formats, and release %s knows only version %d; run the later release"
                        .formatted(version, Release.THIS.name(), Rulebook.LATEST.version()));
    }

    /** As in "field 9 of an order". */
    public static UnknownFormatException ofCode(String noun, long code, String whole) {
        return new UnknownFormatException("this release does not know " + noun + " " + code + " of " + whole + ADVICE);
    }
}
