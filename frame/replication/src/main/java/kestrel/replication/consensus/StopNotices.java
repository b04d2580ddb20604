package kestrel.replication.consensus;

import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;

/**
 * Tells both other members that this one is about to be stopped for maintenance, and records the same from them. Both
 * are told, since either may come to lead while it is away.
 */
final class StopNotices {
    private final Group group;
    private boolean told;

    StopNotices(Group group) {
        this.group = group;
        group.host
                .mesh()
                .on(MessageType.MAY_STOP, (from, message) -> group.mayBeStopped[group.indexOf(from)] = message.flag());
        group.host.mesh().onLinkChange(link -> {
            if (group.isPeer(link)) {
                if (told) {
                    tell(link);
                }
            } else if (link.isOpen() && group.indexOf(link) >= 0) {
                group.mayBeStopped[group.indexOf(link)] = false;
            }
        });
    }

    void step() {
        if (told != group.mayStop) {
            told = group.mayStop;
            group.peers.forEach(peer -> tell(peer.link()));
        }
    }

    private void tell(Link link) {
        link.begin(MessageType.MAY_STOP).flag(told);
        link.send();
    }
}
