package kestrel.replication.watch;

import java.io.UncheckedIOException;
import java.util.function.Consumer;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * A funds member's {@link BackupPins}. They are on its disk and not in the log, since they belong to one site's archive, and a standby
 * can log nothing. Members tell each other, so one that was away or lost its disk has them once it is linked.
 */
public final class PinKeeper {
    private static final String FILE = "backups";

    private final Group group;
    private final Runnable onChange;
    private BackupPins pins;
    private @Nullable Worker worker;

    public PinKeeper(Group group, Runnable onChange) {
        this.group = group;
        this.onChange = onChange;
        Decoder saved = RecordFile.read(group.host.folder(""), FILE);
        pins = saved == null ? BackupPins.NONE : BackupPins.read(saved);
        Mesh mesh = group.host.mesh();
        mesh.onCall(MessageType.PIN_BACKUPS, (question, answer) -> take(BackupPins.read(question), answer));
        mesh.onLinkChange(link -> {
            if (link.isOpen()
                    && !pins.equals(BackupPins.NONE)
                    && mesh.spec()
                            .find(link.peer())
                            .filter(peer -> peer.role() == Role.FUNDS)
                            .isPresent()) {
                tell(link);
            }
        });
    }

    public ArchiveScope addTo(ArchiveScope logged, Placement placement) {
        return pins.addTo(logged, placement, group.partition);
    }

    private void take(BackupPins told, Consumer<Encoder> answer) {
        BackupPins all = pins.with(told);
        if (!all.equals(pins)) {
            pins = all;
            onChange.run();
            group.peers.forEach(peer -> tell(peer.link()));
        }
        worker = worker != null ? worker : group.host.platform().newWorker("pins");
        Folder data = group.host.folder("");
        worker.submit(() -> save(all, data), isSaved -> answer.accept(new Encoder().flag(isSaved)));
    }

    private static boolean save(BackupPins all, Folder data) {
        try {
            RecordFile.replace(data, FILE, all.write());
            return true;
        } catch (UncheckedIOException _) {
            // A backup is the way out of a full disk, and the other members may have room.
            return false;
        }
    }

    private void tell(Link member) {
        member.call(MessageType.PIN_BACKUPS, pins.write(), _ -> {});
    }
}
