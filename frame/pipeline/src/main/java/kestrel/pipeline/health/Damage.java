package kestrel.pipeline.health;

/** What one replica of a service found wrong with its own files, and with its archive. An empty text means nothing. */
public record Damage(String files, String archive) {
    /** Of a replica or an archive that does not answer, or whose storage is not mounted. It says nothing of the files. */
    public static final String UNREACHABLE = "it cannot be reached";

    /** Of a replica that cannot judge its archive just now, as while it loads its state or has no leader. It is worth asking again. */
    public static final String NOT_READY = "its copy is not ready to check it";

    private static final String GAP = "it cannot be read at position ";

    /** Of an archive that answers, and lacks the entries at a position or has them damaged. */
    public static String gapAt(long position) {
        return GAP + position;
    }

    /** Whether the replica has looked, and has found entries missing or damaged. */
    public boolean isFound() {
        return !files.equals(UNREACHABLE) && (!files.isEmpty() || archive.startsWith(GAP));
    }
}
