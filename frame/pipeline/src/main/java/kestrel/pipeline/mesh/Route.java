package kestrel.pipeline.mesh;

import java.util.List;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Chooses how one link is dialled where {@link Relays} are in use: through its usual relay, through the backup relay if
 * that fails, or else directly. It goes back to the usual relay once that works again.
 */
final class Route {
    /** A relay dials a process only when first asked for it, so one refusal says little. */
    private static final int TRIES_FOR_EACH_DETOUR = 4;

    static final long REVIEW_NANOS = 3_000_000_000L;

    /** For the relays to start, and be dialled. */
    private static final long FIRST_PATIENCE_NANOS = 2_000_000_000L;

    private final Mesh mesh;
    private final Tunnels tunnels;
    private final String target;
    private final List<String> relays;
    private int tries;
    private boolean onDetour;
    private boolean usualWorks;
    private long reviewAt;
    private long directFrom;

    Route(Mesh mesh, Tunnels tunnels, String target, List<String> relays) {
        this.mesh = mesh;
        this.tunnels = tunnels;
        this.target = target;
        this.relays = relays;
        directFrom = mesh.platform().nanos() + FIRST_PATIENCE_NANOS;
    }

    /** Returns null if the relay cannot be reached just now. */
    @Nullable
    Connection connect(Address address, Connection.Listener listener) {
        tries++;
        onDetour = tries % TRIES_FOR_EACH_DETOUR == 0 || (tries > 1 && !usual().isOpen());
        usualWorks = false;
        reviewLater();
        Link carrier = onDetour ? mesh.link(relays.getLast()) : usual();
        if (carrier.isOpen()) {
            return tunnels.open(carrier, target, listener);
        }
        return onDetour && !usual().isOpen() && mesh.platform().nanos() >= directFrom
                ? mesh.network().connect(address, listener)
                : null;
    }

    /** For a link that is open. Returns true if it should dial again, to end a detour. */
    boolean review(long nowNanos) {
        tries = 0;
        if (onDetour && nowNanos >= reviewAt && usual().isOpen()) {
            reviewLater();
            var _ = tunnels.open(usual(), target, new Probe());
        }
        return onDetour && usualWorks;
    }

    /** At random, so that a group's links do not all break together. */
    private void reviewLater() {
        reviewAt = mesh.platform().nanos()
                + REVIEW_NANOS
                + mesh.platform().random().nextLong(REVIEW_NANOS);
    }

    private Link usual() {
        return mesh.link(relays.getFirst());
    }

    private final class Probe implements Connection.Listener {
        @Override
        public void onOpen(Connection connection) {
            usualWorks = true;
            connection.close();
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {}

        @Override
        public void onClose(String cause) {}
    }
}
