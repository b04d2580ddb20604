package kestrel.cluster;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import kestrel.log.EndNotices;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Sites;
import kestrel.replication.watch.ArchiveMark;
import org.jspecify.annotations.Nullable;

/**
 * Writes a funds member's {@link WatchMark} to its archive, and withdraws those that it left elsewhere. This serves
 * venues under the rules of release 0.6.0, which a restore fences by a notice in the archive.
 *
 * <p>An archive that was copied to other storage leaves a mark in the original, where a notice would now stop nothing.
 * So the member takes no part until that mark is withdrawn: by itself if it reaches the original, and otherwise by the
 * operator. Storage that the operator has given up for lost may yet come back, so the member goes on trying that.
 */
final class MarkKeeper implements ArchiveMark {
    /** Well short of the silence after which the member's own archive counts as away. */
    private static final long ORIGINAL_PATIENCE_SECONDS = 5;

    private final ClusterFolder cluster;
    private final ClusterFile file;
    private final ProcessSpec member;
    private final WatchedArchive archive;
    /** In its data folder: the marks that it has made, and not taken back. */
    private final WatchedArchive promised;

    private final ArchiveOwner owner;
    private final Map<ArchiveSpot, CompletableFuture<Finding>> takingBack = new HashMap<>();
    private final ReentrantLock lock = new ReentrantLock();

    private volatile @Nullable Finding last;
    private volatile boolean isTakenBack;
    private @Nullable WatchMark written;

    MarkKeeper(ClusterFolder cluster, ProcessSpec member, WatchedArchive archive) {
        this.cluster = cluster;
        this.member = member;
        this.archive = archive;
        file = cluster.file();
        promised = WatchedArchive.in(cluster.dataDir(member.name()).resolve(Store.marksPath("promised")));
        owner = new ArchiveOwner(cluster, archive.disk);
    }

    @Override
    public Finding keep(MemberAddresses memberAddresses, Sites sites, BooleanSupplier isThere) {
        if (file.version() >= FolderVersion.of(Rulebook.V0_7)) {
            return takeBack(isThere);
        }
        Finding before = last;
        // A call that hangs must not hold up every later look.
        if (before != null && lock.hasQueuedThreads()) {
            return before;
        }
        lock.lock();
        try {
            Finding found = isThere.getAsBoolean() && owner.objection().isEmpty()
                    ? review(memberAddresses, sites)
                    : Objects.requireNonNullElse(last, Finding.NOTHING);
            last = found;
            return found;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public Finding takeBack(BooleanSupplier isThere) {
        if (!isTakenBack && lock.tryLock()) {
            try {
                if (isThere.getAsBoolean()) {
                    archive.takeBackAll(file);
                    isTakenBack = true;
                }
            } finally {
                lock.unlock();
            }
        }
        return Finding.NOTHING;
    }

    private Finding review(MemberAddresses memberAddresses, Sites sites) {
        for (WatchMark mark : promised.marks(file.id(), Watcher.of(file))) {
            Finding found = archive.spot().continues(mark.spot()) ? stillPromised(mark) : takeBackInTime(mark);
            if (found.successor().isPresent()) {
                return found;
            }
            if (found.equals(Finding.NOTHING)) {
                promised.remove(file, mark);
            }
        }
        // A bucket cannot turn into another, as a mount point can.
        if (!archive.disk.canChangeFiles() && draft(memberAddresses, sites).equals(written)) {
            return Finding.NOTHING;
        }
        List<WatchMark> all = archive.marks(file.id(), Watcher.of(file));
        List<WatchMark> own = all.stream()
                .filter(mark ->
                        mark.member().equals(member.name()) && mark.address().equals(member.address()))
                .toList();
        for (WatchMark mark : own) {
            Finding found = archive.spot().continues(mark.spot()) ? Finding.NOTHING : takeBackInTime(mark);
            if (!found.equals(Finding.NOTHING)) {
                return found;
            }
        }
        // A real venue's host may lack the notes too. No drill has a mark, so one that another member made settles it.
        if (all.isEmpty() && DrillMark.mayBeDrill(cluster)) {
            return Finding.NOTHING;
        }
        try {
            owner.claim();
            WatchMark mark = draft(memberAddresses, sites);
            if (!mark.equals(written)) {
                promised.add(file, mark);
            }
            if (!own.contains(mark)) {
                archive.add(file, mark);
            }
            own.stream()
                    .filter(older -> !older.spot().equals(mark.spot()))
                    .forEach(older -> archive.remove(file, older));
            written = mark;
        } catch (UncheckedIOException _) {
            // A member with no mark has promised nothing. The next look tries again.
        }
        return Finding.NOTHING;
    }

    private WatchMark draft(MemberAddresses memberAddresses, Sites sites) {
        boolean isPromoted = file.site() > 0 && sites.live() == file.site() && sites.stage() != Sites.Stage.FOLLOWING;
        return new WatchMark(
                member.name(),
                member.partition(),
                member.address(),
                cluster.path().toAbsolutePath().toString(),
                archive.spot(),
                isPromoted ? sites.sinceMicros() : 0,
                cluster.members(Role.FUNDS).stream()
                        .filter(peer -> peer.partition() == member.partition())
                        .map(peer -> new WatchMark.Move(peer.name(), memberAddresses.tenure(peer.name())))
                        .toList());
    }

    /** The original's storage may hang. */
    private Finding takeBackInTime(WatchMark mark) {
        takingBack.values().removeIf(CompletableFuture::isDone);
        if (takingBack.containsKey(mark.spot())) {
            return stillPromised(mark);
        }
        return takingBack
                .computeIfAbsent(
                        mark.spot(),
                        _ -> CompletableFuture.supplyAsync(
                                () -> takeBackFromOriginal(mark),
                                Thread.ofPlatform().name("former-archive").daemon()::start))
                .exceptionally(_ -> stillPromised(mark))
                .completeOnTimeout(stillPromised(mark), ORIGINAL_PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** A restored venue posts its notice before it reads the marks, so one of the two sees what the other did. */
    private Finding takeBackFromOriginal(WatchMark mark) {
        WatchedArchive original = mark.spot().find().map(WatchedArchive::in).orElse(null);
        if (original == null) {
            return stillPromised(mark);
        }
        original.marks(file.id(), Watcher.of(file)).stream()
                .filter(left -> left.member().equals(member.name()))
                .forEach(left -> original.remove(file, left));
        return new Finding(new EndNotices(original.disk).afreshAfter(file.history()), "");
    }

    private static Finding stillPromised(WatchMark mark) {
        return new Finding(
                OptionalLong.empty(),
                "its archive was " + mark.spot().describe()
                        + ", and a venue that is restored from there would open beside this one."
                        + " Unless that storage is gone for good, delete " + WatchedArchive.FOLDER
                        + "/ in it, and see that it has no "
                        + EndNotices.FOLDER + "/. Then delete " + WatchedArchive.FOLDER + "/ in the present archive");
    }
}
