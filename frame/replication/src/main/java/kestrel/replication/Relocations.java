package kestrel.replication;

import java.util.List;
import kestrel.log.RecordFile;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Enrol;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each {@link Relocation} on a member's disk until it is logged. If one survivor forgot it, that one could make a
 * majority with the old machine, and the other with the new.
 */
final class Relocations {
    private static final String FILE = "relocations";

    private final Host host;
    private final Leaders leaders;
    private List<Relocation> saved;

    Relocations(Host host, Leaders leaders) {
        this.host = host;
        this.leaders = leaders;
        Decoder file = RecordFile.read(host.folder(""), FILE);
        saved = file == null ? List.of() : file.list(Relocation::read);
        saved.forEach(leaders::relocate);

        host.mesh().onCall(MessageType.RELOCATE, (question, answer) -> {
            Relocation wanted = Relocation.read(question);
            leaders.relocate(wanted);
            save();
            answer.accept(new Encoder().flag(saved.contains(wanted)));
        });
    }

    /** Blocks until any change is durable. */
    void save() {
        if (!saved.equals(leaders.relocations())) {
            saved = leaders.relocations();
            RecordFile.replace(host.folder(""), FILE, new Encoder().list(saved, Relocation::write));
        }
    }

    /** For the leader of partition 0: the venue that logs one of them, or null if none is left. */
    @Nullable
    Venue plan(Venue current) {
        return leaders.relocations().stream()
                .filter(relocation -> !relocation.isSettledBy(current))
                .findFirst()
                .map(relocation ->
                        new Enrol(relocation.successor()).applyTo(current).nextVersion())
                .orElse(null);
    }
}
