package kestrel.replication;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * A funds member's side of leader discovery. Gateways and other processes subscribe to it, and are told whether it
 * leads, and each committed version of the venue's configuration.
 */
final class Announcer {
    private final Leaders leaders;
    private final Set<Link> watchers = new LinkedHashSet<>();
    private final List<Consumer<Encoder>> askingToVouch = new ArrayList<>();
    private long term;
    private boolean leads;
    private boolean shortOfDisk;
    private boolean stalled;
    private @Nullable Venue announced;
    /** Written once, since a large cluster has a long venue and many watchers. */
    private final Encoder venueMessage = new Encoder();

    Announcer(Mesh mesh, Leaders leaders) {
        this.leaders = leaders;
        mesh.on(MessageType.WATCH, (from, _) -> {
            announceVenue();
            watchers.add(from);
            sendVenue(from);
            sendLeader(from);
        });
        mesh.onCall(MessageType.VOUCH, (_, answer) -> askingToVouch.add(answer));
        mesh.onLinkChange(watchers::remove);
    }

    void update(long newTerm, boolean nowLeads, boolean nowShortOfDisk) {
        announceVenue();
        if (nowLeads != leads || (leads && (newTerm != term || nowShortOfDisk != shortOfDisk))) {
            term = newTerm;
            leads = nowLeads;
            shortOfDisk = nowShortOfDisk;
            watchers.forEach(this::sendLeader);
        }
    }

    /** Follows {@link #update}, so that the venue goes first, and a member that was paused has noticed. */
    void vouch(boolean upToDate) {
        if (!askingToVouch.isEmpty()) {
            askingToVouch.forEach(answer -> answer.accept(new Encoder(1).flag(upToDate)));
            askingToVouch.clear();
        }
    }

    /** Whether this member finds that another partition has no leader. */
    void setStalled(boolean value) {
        if (stalled != value) {
            stalled = value;
            watchers.forEach(this::sendLeader);
        }
    }

    void tellOfEnding(String process) {
        for (Link watcher : watchers) {
            watcher.begin(MessageType.ENDING).text(process);
            watcher.send();
        }
    }

    void tellOfMove() {
        for (Link watcher : watchers) {
            watcher.begin(MessageType.SITE_ENDED);
            watcher.send();
        }
    }

    private void sendLeader(Link to) {
        to.begin(MessageType.LEADER).varint(term).flag(leads).flag(shortOfDisk).flag(stalled);
        to.send();
    }

    void announceVenue() {
        Venue venue = leaders.venue();
        if (venue != null && (announced == null || venue.isLaterThan(announced))) {
            announced = venue;
            venue.write(venueMessage.clear().i64(leaders.venueStamp()));
            watchers.forEach(this::sendVenue);
        }
    }

    private void sendVenue(Link to) {
        if (announced != null) {
            to.begin(MessageType.VENUE).raw(venueMessage);
            to.send();
        }
    }
}
