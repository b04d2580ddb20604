package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.pipeline.mesh.Whereabouts.Tenure;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.runtime.FolderDisk;

/**
 * One machine's promise, as a funds member, to look for notices in one spot.
 *
 * @param home the cluster's folder on that machine
 * @param promotedMicros when its site took the venue over, or zero
 * @param moves what it knew of its partition's members
 */
record WatchMark(
        String member,
        int partition,
        Address address,
        String home,
        ArchiveSpot spot,
        long promotedMicros,
        List<Move> moves) {
    record Move(String member, Tenure to) {}

    static WatchMark read(Decoder in) {
        return new WatchMark(
                in.text(),
                in.i32(),
                Address.parse(in.text()),
                in.text(),
                ArchiveSpot.read(in),
                in.varint(),
                in.list(item -> new Move(item.text(), Tenure.read(item))));
    }

    Encoder encode() {
        return spot.write(new Encoder()
                        .text(member)
                        .i32(partition)
                        .text(address.toString())
                        .text(home))
                .varint(promotedMicros)
                .list(moves, (move, item) -> move.to.write(item.text(move.member)));
    }

    /** Whether the latest move that any of the marks knows of has given the member's name to another machine. */
    boolean isReplacedIn(List<WatchMark> marks) {
        List<Tenure> known = marks.stream()
                .flatMap(mark -> mark.moves.stream())
                .filter(move -> move.member.equals(member))
                .map(Move::to)
                .toList();
        long latest = known.stream().mapToLong(Tenure::number).max().orElse(0);
        return known.stream()
                .anyMatch(turn -> turn.number() == latest
                        && !turn.address().isEmpty()
                        && !turn.address().equals(address.toString()));
    }

    /** Whether the member looks in the very storage that has this mark, which this machine finds {@code here}. It blocks. */
    boolean holdsIn(ArchiveSpot here, long clusterId, Watcher cluster) {
        if (!spot.birth().equals(here.birth())) {
            return false;
        }
        if (!here.isLocal()) {
            return spot.isLocal()
                    ? here.mounts(address.host(), spot)
                    : here.address().equals(spot.address());
        }
        if (!spot.isLocal()) {
            return spot.isServedFrom(here);
        }
        return spot.machine().equals(here.machine())
                && (leadsTo(here) || (spot.device() == here.device() && !isAtHome(clusterId, cluster)));
    }

    private boolean leadsTo(ArchiveSpot here) {
        Path watched = Path.of(spot.path());
        try {
            return Files.exists(watched) && Files.isSameFile(watched, Path.of(here.path()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read " + watched, e);
        }
    }

    /** If not, its files have been deleted, or moved with the way to its archive. */
    private boolean isAtHome(long clusterId, Watcher cluster) {
        if (!ClusterFolder.exists(Path.of(home))) {
            return false;
        }
        ClusterFolder folder =
                new ClusterFolder(Path.of(home), ClusterFile.read(Path.of(home, ClusterFolder.CLUSTER_FILE)));
        return folder.file().id() == clusterId
                && folder.file().history() == cluster.history()
                && folder.file().site() == cluster.site()
                && !FolderDisk.readOnly(folder.dataDir(member)).list("log").isEmpty();
    }
}
