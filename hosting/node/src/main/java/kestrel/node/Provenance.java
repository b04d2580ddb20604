package kestrel.node;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.Upkeep;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.StoredVenue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a data folder of another history out. A restore keeps the cluster's id, so files from before it look like the
 * cluster's own, and may have the later term and the longer log.
 *
 * <p>A restore does change the secret, and a folder is marked with the secret under which it was admitted. Any other folder
 * serves nobody until its history is known to be the venue's: by the cluster file, or else by the members of partition 0.
 */
final class Provenance implements Agent {
    private static final String MARK = "admitted";

    /** How long a member of partition 0 may take to start, before the other two decide without it. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private final Mesh mesh;
    private final Disk disk;
    private final long filedHistory;
    private final Supplier<Testimony> whenAdmitted;
    private final Map<String, Testimony> heard = new HashMap<>();
    private final Set<String> asked = new HashSet<>();
    private Testimony own = Testimony.PENDING;
    private boolean admitted;
    private long askAt;
    private long patientUntil;
    private long noteAt;

    /**
     * @param filedHistory what the cluster file says, or {@link History#UNKNOWN}
     * @param whenAdmitted what the process's services know
     */
    Provenance(Mesh mesh, Disk disk, long filedHistory, Supplier<Testimony> whenAdmitted) {
        this.mesh = mesh;
        this.disk = disk;
        this.filedHistory = filedHistory;
        this.whenAdmitted = whenAdmitted;
        mesh.onCall(
                MessageType.ASK_HISTORY,
                (_, answer) -> answer.accept(testimony().write()));
        Decoder mark = RecordFile.read(folder(""), MARK);
        admitted = mark != null && mark.text().equals(markOf(mesh.spec())) && !mayPredateRestore();
        if (!admitted) {
            examine();
        }
    }

    /** For a folder that has just been given the cluster's own history. It blocks until that is durable. */
    static void mark(ClusterSpec spec, Disk disk) {
        RecordFile.replace(new Folder(disk, "", spec.id()), MARK, new Encoder().text(markOf(spec)));
    }

    boolean isAdmitted() {
        return admitted;
    }

    @Override
    public long step(long nowNanos) {
        if (admitted || own.equals(Testimony.PENDING)) {
            return IDLE;
        }
        if (nowNanos >= askAt) {
            askAt = Upkeep.nextTick(nowNanos);
            mesh.spec().members(0).forEach(this::ask);
        }
        long verdict = Testimony.verdict(List.copyOf(heard.values()), nowNanos >= patientUntil);
        if (verdict != History.UNKNOWN) {
            judge(verdict);
        } else if (nowNanos >= noteAt) {
            noteAt = nowNanos + PATIENCE_NANOS;
            mesh.platform()
                    .note("its data is of history " + own.history() + ", and it waits for two of "
                            + mesh.spec().members(0) + " to agree on the venue's. Start them if they are down");
        }
        return askAt;
    }

    private Testimony testimony() {
        return admitted && own.kind() != Testimony.Kind.SURE ? whenAdmitted.get() : own;
    }

    /** Old files can be put beside the mark. A funds snapshot that was taken since the restore shows that they were not. */
    private boolean mayPredateRestore() {
        ProcessSpec self = mesh.spec().process(mesh.self());
        return filedHistory != History.UNKNOWN
                && self.role() == Role.FUNDS
                && Stamp.micros(StoredVenue.newestStamp(
                                folder(Store.snapshotPath(ServiceNames.funds(self.partition())))))
                        < History.begunMicros(filedHistory) + 1_000_000;
    }

    private void examine() {
        List<String> services =
                disk.list("log").stream().filter(ServiceNames::isService).toList();
        for (String service : services) {
            Segments segments = new Segments(folder(Store.logPath(service)));
            // This stops the process if the files are another cluster's.
            segments.starts().stream().limit(1).forEach(segments::startCursor);
        }
        ProcessSpec self = mesh.spec().process(mesh.self());
        if (self.role() != Role.FUNDS) {
            onExamined(Twins.savedVenue(folder("")));
        } else if (services.isEmpty() && disk.list("snapshots").isEmpty()) {
            onExamined(null);
        } else {
            examineFunds(self.partition());
        }
    }

    private void examineFunds(int partition) {
        String service = ServiceNames.funds(partition);
        Folder snapshots = folder(Store.snapshotPath(service));
        Folder log = folder(Store.logPath(service));
        List<String> damage = new ArrayList<>();
        mesh.platform()
                .newWorker("provenance")
                .submit(
                        () -> Optional.ofNullable(StoredVenue.read(
                                snapshots, log, memory -> Machines.funds(memory, partition), damage::add)),
                        venue -> {
                            damage.forEach(mesh.platform()::note);
                            onExamined(venue.orElse(null));
                        });
    }

    /** Files that lead to no venue are empty, or from a backup, or of no use without another copy's snapshot. */
    private void onExamined(@Nullable Venue venue) {
        if (venue == null) {
            admit();
            return;
        }
        own = new Testimony(Testimony.Kind.CLAIMED, venue.listing().history());
        patientUntil = mesh.platform().nanos() + PATIENCE_NANOS;
        noteAt = patientUntil + Upkeep.TICK_NANOS;
        if (filedHistory != History.UNKNOWN) {
            judge(filedHistory);
        }
    }

    private void ask(String member) {
        if (member.equals(mesh.self())) {
            heard.put(member, own);
        } else if (asked.add(member)) {
            mesh.link(member).call(MessageType.ASK_HISTORY, new Encoder(0), answer -> {
                asked.remove(member);
                if (answer == null) {
                    heard.remove(member, Testimony.PENDING);
                } else {
                    heard.put(member, Testimony.read(answer));
                }
            });
        }
    }

    private void judge(long history) {
        if (history != own.history()) {
            throw new ConfigurationException("the data folder of " + mesh.self() + " belongs to another history, "
                    + own.history() + ", and the venue is in history " + history
                    + "; move the data folder away and start the process again");
        }
        own = new Testimony(Testimony.Kind.SURE, history);
        admit();
    }

    private void admit() {
        mark(mesh.spec(), disk);
        admitted = true;
    }

    private Folder folder(String path) {
        return new Folder(disk, path, mesh.spec().id());
    }

    private static String markOf(ClusterSpec spec) {
        return Key.hash(MARK + " " + spec.secret());
    }
}
