package kestrel.replication;

import java.util.LinkedHashSet;
import java.util.Set;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.mesh.Relocation;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Enrol;
import org.jspecify.annotations.Nullable;

/**
 * Stores a member's {@link MemberAddresses} durably and sends them on each new link, so that everybody agrees which
 * machine replaced which. This prevents a split brain: if one survivor forgot a replacement, it could form a quorum
 * with the old machine while the other formed one with the new.
 */
public final class Relocations {
    private static final String FILE = "relocations";

    private final Mesh mesh;
    private final Leaders leaders;
    private final Set<Link> links = new LinkedHashSet<>();

    Relocations(Host host, Leaders leaders) {
        mesh = host.mesh();
        this.leaders = leaders;
        leaders.learn(read(host.folder("")));
        Runnable save = () ->
                RecordFile.replace(host.folder(""), FILE, mesh.memberAddresses().write(new Encoder()));
        // It may have heard of a move while it waited for its folder to be admitted.
        if (hasNews()) {
            save.run();
        }
        leaders.onMove(() -> {
            save.run();
            links.forEach(this::tell);
        });
        mesh.onLinkChange(link -> {
            if (!link.isOpen()) {
                links.remove(link);
            } else if (links.add(link) && hasNews()) {
                tell(link);
            }
        });
        mesh.onCall(MessageType.RELOCATE, (question, answer) -> {
            Relocation wanted = Relocation.read(question);
            leaders.relocate(wanted);
            answer.accept(new Encoder().flag(holds(wanted)));
        });
    }

    /** What the member with this data folder knew when it last ran. */
    public static MemberAddresses read(Folder data) {
        Decoder file = RecordFile.read(data, FILE);
        return file == null ? MemberAddresses.NONE : MemberAddresses.read(file);
    }

    /** Another member may have passed it on, and a leader logged it, before it was given here. */
    private boolean holds(Relocation wanted) {
        Enrolment successor = wanted.successor();
        return leaders.relocations().contains(wanted)
                || mesh.memberAddresses()
                        .tenure(successor.name())
                        .address()
                        .equals(new Address(successor.host(), successor.port()).toString());
    }

    private boolean hasNews() {
        return !mesh.memberAddresses().placesAllAs(MemberAddresses.NONE);
    }

    private void tell(Link link) {
        mesh.memberAddresses().write(link.begin(MessageType.WHEREABOUTS));
        link.send();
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
