package kestrel.pipeline.health;

/** What one copy of a service found wrong with its own files, and with its archive. An empty text means nothing. */
public record Damage(String files, String archive) {
    /** Of an archive that does not answer, or whose storage is not mounted. */
    public static final String UNREACHABLE = "it cannot be reached";
}
