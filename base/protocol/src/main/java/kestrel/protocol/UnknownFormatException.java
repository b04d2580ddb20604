package kestrel.protocol;

/** Intact bytes of a format that this release does not know. Unlike damage, they must not be dropped or repaired. */
public final class UnknownFormatException extends MalformedException {
    public UnknownFormatException(String what, long version, long known) {
        this(what + " has format version " + version + ", and this release reads version " + known);
    }

    private UnknownFormatException(String problem) {
        super(problem + "; run the release that wrote it");
    }

    /** As in "field 9 of an order". */
    public static UnknownFormatException ofCode(String noun, long code, String whole) {
        return new UnknownFormatException("this release does not know " + noun + " " + code + " of " + whole);
    }
}
