package kestrel.replication.site;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.Host;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/** Keeps a note of each standby in the live site's archive, so that a restore to an earlier time knows which witness to tell. */
public final class PairNotes {
    public static final String FOLDER = "standbys";
    private static final String NAME = "[0-9a-f]{16}-.*\\.pair";
    private static final long RETRY_NANOS = 1_000_000_000L;
    /** Storage may yet be mounted over the note. */
    private static final long CHECK_GAP_NANOS = 30_000_000_000L;

    /** The history and the version are those of some venue that had this standby. */
    public record Note(long history, long version, Sites sites) {}

    private final Host host;
    private final Folder folder;
    private @Nullable Worker worker;
    private long pairing;
    private long writeAt;

    public PairNotes(Host host, Disk archive) {
        this.host = host;
        folder = new Folder(archive, FOLDER, host.mesh().spec().id());
    }

    /** One for each standby. It blocks, and throws {@code UncheckedIOException} if one cannot be read. */
    public static List<Note> in(Disk archive, long clusterId) {
        Folder folder = new Folder(archive, FOLDER, clusterId);
        List<String> names = archive.listAfresh(FOLDER).stream()
                .filter(name -> name.matches(NAME))
                .toList();
        return names.stream()
                .map(name -> name.substring(0, name.indexOf('-')))
                .distinct()
                .map(pair -> names.stream()
                        .filter(name -> name.startsWith(pair))
                        .map(name -> RecordFile.read(folder, name))
                        .filter(Objects::nonNull)
                        .map(in -> new Note(in.varint(), in.varint(), Sites.read(in)))
                        .findFirst()
                        .orElseThrow(() -> new UncheckedIOException(
                                "its archive's " + folder.file(pair) + "-* are damaged", new IOException(pair))))
                .toList();
    }

    /** {@code committed} is the venue as this site's processes see it. */
    public void step(@Nullable Venue committed, long nowNanos) {
        if (committed == null
                || !committed.sites().hasStandby()
                || committed.sites().stage() == Sites.Stage.FOLLOWING
                || (committed.sites().pairing() == pairing && nowNanos < writeAt)) {
            return;
        }
        pairing = committed.sites().pairing();
        writeAt = Agent.IDLE;
        submit(
                host.mesh().self(),
                committed,
                done -> writeAt = host.platform().nanos() + (done ? CHECK_GAP_NANOS : RETRY_NANOS));
    }

    /** For a venue that is yet to be logged, since the archive may be away from then on. Its name sorts after the members' notes. */
    void noteAhead(Venue planned, Consumer<Boolean> done) {
        submit("planned-" + host.mesh().self(), planned, done);
    }

    private void submit(String writer, Venue venue, Consumer<Boolean> done) {
        String name = HexFormat.of().toHexDigits(venue.sites().pairing()) + "-" + writer + ".pair";
        Encoder note = venue.sites()
                .write(new Encoder().varint(venue.listing().history()).varint(venue.version()));
        worker = worker == null ? host.platform().newWorker("standby-note") : worker;
        worker.submit(() -> write(name, note), done);
    }

    private boolean write(String name, Encoder note) {
        try {
            if (!host.isArchiveThere()) {
                return false;
            }
            if (!folder.disk().exists(folder.file(name))) {
                RecordFile.replace(folder, name, note);
            }
            return true;
        } catch (UncheckedIOException _) {
            return false;
        }
    }
}
