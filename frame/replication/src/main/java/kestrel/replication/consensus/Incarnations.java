package kestrel.replication.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;

/**
 * Lets one machine at a time count under each member's name. A member keeps the highest {@link Incarnation} of each name on its disk,
 * and tells them, with its own, first on each link and after each change. So all that follows on a link carries its sender's
 * incarnation, and a machine hears that it is displaced before it hears anything that it could commit on.
 */
public final class Incarnations {
    private static final long RECONNECT_NANOS = 2_000_000_000L;

    private final Group group;
    private final Mesh mesh;
    private final List<Incarnation> highest;
    /** The open links with other members, and who is at the far end. A release before 0.7.0 never says, and is known by its name. */
    private final Map<Link, Incarnation> links = new LinkedHashMap<>();
    /** The members that are known to have this one's incarnation on their disks, or to keep none. */
    private final Set<Integer> confirmedBy = new HashSet<>();

    private Incarnation own;
    private long ownChanges;
    private long peerChanges;
    private long raiseAt;
    private long reconnectAt;

    Incarnations(Group group, List<Incarnation> saved) {
        this.group = group;
        mesh = group.host.mesh();
        highest = new ArrayList<>(saved.isEmpty() ? Collections.nCopies(ClusterSpec.MEMBERS, Incarnation.NONE) : saved);
        own = new Incarnation(
                highest.get(group.self).number() + 1, mesh.platform().random().nextLong());
        highest.set(group.self, own);
        raiseAt = mesh.platform().nanos();
        mesh.on(MessageType.INCARNATIONS, this::onTold);
        mesh.onLinkChange(this::onLinkChange);
        // What was said on a link while this process waited for its folder is lost.
        group.peers.forEach(peer -> mesh.openLinks(group.name(peer.index())).forEach(Link::hangUp));
    }

    /** Whether a later incarnation has taken the name of the machine at the far end. Nothing that it says may count. */
    public boolean isDisplaced(Link from) {
        Incarnation sender = links.getOrDefault(from, Incarnation.NONE);
        return sender.number() > 0 && highest.get(group.indexOf(from)).isAfter(sender);
    }

    /** Whether neither other member will hear an earlier holder of this one's name again. */
    public boolean isConfirmedByBoth() {
        return confirmedBy.size() == group.peers.size();
    }

    /** Rises when this member finds that another machine has had its name, or its disk has forgotten a run, and when it takes the name back. */
    public long ownChanges() {
        return ownChanges;
    }

    /** Rises when another member is found to have begun a recovery. */
    long peerChanges() {
        return peerChanges;
    }

    boolean isDisplaced() {
        return !own.equals(highest.get(group.self));
    }

    /**
     * A displaced member takes its name back only while another member dials it. Two machines that can both dial out would
     * otherwise displace each other for ever. Meanwhile it keeps closing its links, so that other processes look its address up again.
     */
    public void step(long nowNanos) {
        if (!isDisplaced()) {
            return;
        }
        if (nowNanos >= raiseAt && group.peers.stream().anyMatch(peer -> mesh.isDialledBy(group.name(peer.index())))) {
            raiseAt = nowNanos + group.timeoutNanos;
            own = new Incarnation(highest.get(group.self).number() + 1, own.run());
            highest.set(group.self, own);
            ownChanges++;
            links.keySet().forEach(this::tell);
        } else if (nowNanos >= reconnectAt) {
            reconnectAt = nowNanos + RECONNECT_NANOS;
            mesh.reconnect();
        }
    }

    Encoder write(Encoder out) {
        return out.list(highest, Incarnation::write);
    }

    private void onLinkChange(Link link) {
        if (!link.isOpen()) {
            links.remove(link);
        } else if (group.indexOf(link) >= 0) {
            links.put(link, Incarnation.NONE);
            tell(link);
            if (!link.peerKnows(Rulebook.V0_7)) {
                confirmedBy.add(group.indexOf(link));
            }
        }
    }

    private void onTold(Link from, Decoder message) {
        if (!links.containsKey(from)) {
            return;
        }
        links.put(from, Incarnation.read(message));
        List<Incarnation> theirs = message.list(Incarnation::read);
        boolean news = false;
        for (int member = 0; member < highest.size(); member++) {
            if (theirs.get(member).isAfter(highest.get(member))) {
                accept(member, theirs.get(member));
                news = true;
            }
        }
        if (news) {
            group.save();
            links.keySet().forEach(this::tell);
        }
        if (!isDisplaced() && !isDisplaced(from) && theirs.get(group.self).equals(own)) {
            confirmedBy.add(group.indexOf(from));
        }
    }

    private void accept(int member, Incarnation later) {
        if (member == group.self) {
            if (!isDisplaced()) {
                group.note(
                        "a later run has had its name, on this machine or another; it counts again only once it has recovered afresh");
            }
            reconnectAt = mesh.platform().nanos() + RECONNECT_NANOS;
            ownChanges++;
            confirmedBy.clear();
        } else {
            peerChanges++;
            // The address may lead to the later machine by now, while these links stay with the earlier one.
            links.forEach((link, sender) -> {
                if (group.indexOf(link) == member && sender.number() > 0 && sender.run() != later.run()) {
                    link.hangUp();
                }
            });
        }
        highest.set(member, later);
    }

    private void tell(Link link) {
        if (link.peerKnows(Rulebook.V0_7)) {
            Encoder out = link.begin(MessageType.INCARNATIONS);
            own.write(out);
            write(out);
            link.send();
        }
    }
}
