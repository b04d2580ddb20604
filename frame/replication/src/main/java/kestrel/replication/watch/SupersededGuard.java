package kestrel.replication.watch;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.OptionalLong;
import kestrel.log.EndNotices;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Disk;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.replication.watch.ArchiveMark.Finding;
import org.jspecify.annotations.Nullable;

/**
 * Stops a funds member for good once a venue that knows of no witness has been restored in its place, as by release 0.6.0. It looks
 * for {@link EndNotices} in the archive, keeps one that it finds, and tells the other members, whose way to the archive may be cut.
 * This and the marks serve only venues that have, or had, the rules of 0.6.0. The payout log fences all others.
 *
 * <p>A member takes no part while it may have missed a notice: until its {@link ArchivePoller} is up to date, and while its {@link ArchiveMark}
 * stands in storage where it no longer looks. An archive that is away must not stop trading, and so fences nothing meanwhile.
 */
public final class SupersededGuard {
    /** A member that reaches its archive has stopped this long after a notice was posted. */
    public static final long STOPS_WITHIN_NANOS = ArchivePoller.SEES_WITHIN_NANOS;

    private static final long TELL_GAP_NANOS = 50_000_000;

    private final Host host;
    private final Mesh mesh;
    private final Disk archiveDisk;
    private final EndNotices archive;
    private final EndNotices kept;
    private final long history;
    private final ArchiveMark mark;
    private final ArchivePoller<Optional<Finding>> vigil;

    // Read by the looks.
    private volatile MemberAddresses memberAddresses = MemberAddresses.NONE;
    private volatile Sites sites = Sites.FIRST;
    private volatile boolean keepsMark = true;

    private OptionalLong successor;
    private String obstacle = "";
    private long tellAt;

    /** @param history the one that the cluster file names */
    public SupersededGuard(Host host, Disk archiveDisk, long history, ArchiveMark mark) {
        this.host = host;
        mesh = host.mesh();
        this.history = history;
        this.archiveDisk = archiveDisk;
        this.mark = mark;
        archive = new EndNotices(archiveDisk);
        kept = new EndNotices(host.folder("").disk());
        vigil = new ArchivePoller<>(host.platform(), true, this::look, found -> found.ifPresent(this::onFinding));
        successor = kept.after(history);

        mesh.on(MessageType.HISTORY_ENDED, (_, message) -> end(message.varint()));
    }

    /** Whether the member may take part in this turn. Call it several times a second, with the last committed venue. */
    public boolean admits(@Nullable Venue venue, long nowNanos) {
        if (hasEnded()) {
            tellOthers(nowNanos);
            return false;
        }
        follow(mesh.memberAddresses(), venue == null ? sites : venue.sites());
        if (venue != null && venue.rulebook().includes(Rulebook.V0_7)) {
            keepsMark = false;
        }
        return vigil.isUpToDate(nowNanos) && obstacle.isEmpty();
    }

    public boolean hasEnded() {
        return successor.isPresent();
    }

    /** Whether only an operator can make the member take part again. */
    public boolean staysDown() {
        return hasEnded() || !obstacle.isEmpty();
    }

    /** For a member that {@link #staysDown}. */
    public String describe() {
        return !hasEnded()
                ? obstacle
                : "the venue was restored and has opened elsewhere, as history " + successor.orElseThrow()
                        + ", so this cluster confirms nothing more. Stop it for good";
    }

    private void follow(MemberAddresses known, Sites now) {
        if (!mark.equals(ArchiveMark.NONE) && !(known.placesAllAs(memberAddresses) && now.equals(sites))) {
            memberAddresses = known;
            sites = now;
            vigil.lookSoon();
        }
    }

    private ArchivePoller.Look<Optional<Finding>> look() {
        try {
            return new ArchivePoller.Look<>(
                    true,
                    ofNotice(archive.afreshAfter(history))
                            .or(() -> Optional.of(
                                    keepsMark
                                            ? mark.keep(memberAddresses, sites, host::isArchiveThere)
                                            : mark.takeBack(host::isArchiveThere))));
        } catch (UncheckedIOException _) {
            return new ArchivePoller.Look<>(false, ofNotice(glance()));
        }
    }

    private static Optional<Finding> ofNotice(OptionalLong notice) {
        return notice.isPresent() ? Optional.of(new Finding(notice, "")) : Optional.empty();
    }

    /** Storage that is full, or mounted only for reading, cannot be listed afresh, but may still show a notice. */
    private OptionalLong glance() {
        try {
            return archiveDisk.canChangeFiles() ? archive.after(history) : OptionalLong.empty();
        } catch (UncheckedIOException _) {
            return OptionalLong.empty();
        }
    }

    private void onFinding(Finding found) {
        found.successor().ifPresent(this::end);
        if (!found.obstacle().isEmpty() && !found.obstacle().equals(obstacle)) {
            host.platform().note(mesh.self() + " takes no part: " + found.obstacle());
        }
        obstacle = found.obstacle();
    }

    private void end(long laterHistory) {
        if (!hasEnded()) {
            successor = OptionalLong.of(laterHistory);
            kept.post(laterHistory);
            host.platform().note(describe());
        }
    }

    private void tellOthers(long nowNanos) {
        if (nowNanos < tellAt) {
            return;
        }
        tellAt = nowNanos + TELL_GAP_NANOS;
        for (ProcessSpec other : mesh.spec().processes()) {
            if (other.role() == Role.FUNDS && !other.name().equals(mesh.self())) {
                Link link = mesh.link(other.name());
                link.begin(MessageType.HISTORY_ENDED).varint(successor.orElseThrow());
                link.send();
            }
        }
    }
}
