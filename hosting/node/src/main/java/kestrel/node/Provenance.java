package kestrel.node;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import kestrel.log.Folder;
import kestrel.log.HistoryTags;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.replication.StoredVenue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process from serving data from before a restore. A restore keeps the cluster's id, so the old history's files
 * look like the cluster's own, and may have the later term and the longer log.
 *
 * <p>So each file has its history's tag. Files without it may be from before an upgrade or a new secret, unless the cluster file
 * names a history. Their folder serves nobody until the members of partition 0 have shown its history to be the venue's.
 */
final class Provenance implements Agent {
    /** How long a member of partition 0 may take to start, before the other two decide without it. */
    private static final long PATIENCE_NANOS = 5_000_000_000L;

    private final Mesh mesh;
    private final Leaders leaders;
    private final DataFolder data;
    private final HistoryTags tags;
    private final boolean wasAdopted;
    private final Supplier<HistoryReport> whenAdmitted;
    private final Map<String, HistoryReport> members = new TreeMap<>();
    private final Map<String, HistoryReport> others = new TreeMap<>();
    private final Set<String> asked = new HashSet<>();
    private HistoryReport own = HistoryReport.PENDING;
    private @Nullable Placement stored;
    private boolean admitted;
    private long askAt;
    private long patientUntil;
    private long noteAt;

    /** @param whenAdmitted what the process's services know */
    Provenance(Mesh mesh, Leaders leaders, DataFolder data, Supplier<HistoryReport> whenAdmitted) {
        this.mesh = mesh;
        this.leaders = leaders;
        this.data = data;
        this.whenAdmitted = whenAdmitted;
        mesh.onCall(
                MessageType.ASK_HISTORY,
                (_, answer) -> answer.accept(testimony().write()));
        tags = data.readTags();
        wasAdopted = data.filedHistory != History.UNKNOWN || data.wasAdopted();
        if (wasAdopted && tags.strangers().isEmpty()) {
            admitted = true;
        } else if (data.filedHistory != History.UNKNOWN || (wasAdopted && !tags.areStrangersUntagged())) {
            throw refusalOfStrangers();
        } else {
            examine();
        }
    }

    boolean isAdmitted() {
        return admitted;
    }

    @Override
    public long step(long nowNanos) {
        if (admitted || own.equals(HistoryReport.PENDING)) {
            return IDLE;
        }
        boolean votes = mesh.spec().members(0).contains(mesh.self());
        if (nowNanos >= askAt) {
            askAt = MaintenanceSchedule.nextTick(nowNanos);
            mesh.spec().members(0).forEach(member -> ask(member, members));
            if (members.size() < ClusterSpec.MEMBERS && nowNanos >= patientUntil - PATIENCE_NANOS / 2) {
                lookFurther(votes);
            }
        }
        List<HistoryReport> heard = List.copyOf(members.values());
        long verdict = votes
                ? HistoryReport.verdict(heard, others.values(), nowNanos >= patientUntil)
                : HistoryReport.admitted(heard);
        if (verdict != History.UNKNOWN) {
            judge(verdict);
        } else if (nowNanos >= noteAt) {
            noteAt = nowNanos + PATIENCE_NANOS;
            mesh.platform().note("its data is of history " + own.history() + ", and " + describeWait());
        }
        return askAt;
    }

    /** A silent member may have moved since the cluster file was written, or be the one that knows of a restore. */
    private void lookFurther(boolean votes) {
        if (stored != null) {
            leaders.presume(stored);
        }
        if (votes) {
            mesh.spec().processes().stream()
                    .filter(process -> process.role() != Role.GATEWAY)
                    .map(ProcessSpec::name)
                    .filter(name -> !mesh.spec().members(0).contains(name))
                    .forEach(name -> ask(name, others));
        }
    }

    private String describeWait() {
        Map<String, HistoryReport> differing = new TreeMap<>(members);
        differing.putAll(others);
        differing.values().removeIf(one -> one.history() == History.UNKNOWN || one.history() == own.history());
        return differing.isEmpty()
                ? "it waits for two of " + mesh.spec().members(0)
                        + " to agree on the venue's. Start them if they are down"
                : "that of " + differing.keySet() + " is not. A restore begins a higher one. Move away the data folders"
                        + " that are not the venue's, and start their processes again";
    }

    private HistoryReport testimony() {
        return admitted && own.kind() != HistoryReport.Kind.SURE ? whenAdmitted.get() : own;
    }

    private void examine() {
        ProcessSpec self = mesh.spec().process(mesh.self());
        if (self.role() != Role.FUNDS) {
            onExamined(Twins.savedVenue(data.top));
        } else if (data.holdsServices() && !self.keepsOrderLog()) {
            examineFunds(self.partition());
        } else {
            onExamined(null);
        }
    }

    private void examineFunds(int partition) {
        String service = ServiceNames.funds(partition);
        Folder snapshots = data.top.in(Store.snapshotPath(service));
        Folder log = data.top.in(Store.logPath(service));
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

    /** Files that lead to no venue are empty, or from a backup, or of no use without another replica's snapshot. */
    private void onExamined(@Nullable Venue venue) {
        // Files from before an upgrade may come back, but nothing tells them from files from before a restore.
        if (wasAdopted && (venue == null || venue.listing().history() != History.FIRST)) {
            throw refusalOfStrangers();
        }
        if (venue == null) {
            admit();
            return;
        }
        own = new HistoryReport(HistoryReport.Kind.CLAIMED, venue.listing().history());
        stored = venue.placement();
        patientUntil = mesh.platform().nanos() + PATIENCE_NANOS;
        noteAt = patientUntil + MaintenanceSchedule.TICK_NANOS;
    }

    private void ask(String process, Map<String, HistoryReport> heard) {
        if (process.equals(mesh.self())) {
            heard.put(process, own);
        } else if (asked.add(process)) {
            mesh.link(process).call(MessageType.ASK_HISTORY, new Encoder(0), answer -> {
                asked.remove(process);
                if (answer == null) {
                    heard.remove(process, HistoryReport.PENDING);
                } else {
                    heard.put(process, HistoryReport.read(answer));
                }
            });
        }
    }

    private void judge(long history) {
        if (history != own.history()) {
            throw refusal(", " + own.history() + ", and the venue is in history " + history);
        }
        own = new HistoryReport(HistoryReport.Kind.SURE, history);
        admit();
    }

    private void admit() {
        // Files that have the tag are this history's, even if the folder's other files are lost.
        if (!tags.strangers().isEmpty() && own.history() != History.FIRST) {
            // What is known of the history is known of the snapshots, and of the log only from there on.
            data.logApartFromItsSnapshot(mesh.platform()::note).ifPresent(log -> {
                throw refusal(", or its " + log + " is damaged");
            });
            if (mesh.spec().process(mesh.self()).role() != Role.FUNDS) {
                data.doubtTwins();
            }
        }
        data.adopt(tags);
        admitted = true;
    }

    private ConfigurationException refusalOfStrangers() {
        return refusal(", or at least its " + tags.strangers().getFirst() + " does");
    }

    private ConfigurationException refusal(String detail) {
        return new ConfigurationException("the data folder of " + mesh.self() + " belongs to another history" + detail
                + "; move the data folder away and start the process again");
    }
}
