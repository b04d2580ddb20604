package kestrel.pipeline.mesh;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Rulebook;
import kestrel.protocol.UnknownFormatException;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated, checksummed connection to another process. A link that this process dialled redials by itself, and
 * its {@link #generation} tells one connection from the next. Messages sent while it is closed are dropped.
 */
public final class Link {
    private static final MessageType[] TYPES = MessageType.values();
    private static final long REDIAL_NANOS = 100_000_000;
    private static final int PINGS_PER_TIMEOUT = 12;

    /** All that a replaced machine needs to learn that it must stop. */
    private static final Set<MessageType> HEARD_FROM_REPLACED =
            Set.of(MessageType.WATCH, MessageType.VOUCH, MessageType.ASK_HISTORY);

    private final Mesh mesh;

    private final long serial;
    private final Decoder incoming = new Decoder();
    private final Map<Long, SendPacer> gates = new HashMap<>();
    private final Map<Long, Consumer<@Nullable Decoder>> calls = new LinkedHashMap<>();
    private @Nullable Address address;
    private String peer;
    private @Nullable Connection connection;
    private @Nullable Handshake handshake;
    private boolean challenged;
    private @Nullable Route route;
    private boolean moved;
    private boolean watchedClosely;
    private boolean open;
    private boolean isFromTool;
    // What the other end of an accepted link says of itself.
    private String dialer = "";
    private String dialersAddress = "";
    private boolean isFromReplaced;
    private boolean unflushed;
    private boolean heard;
    private boolean sent;
    private int generation;
    private long framesHeard;
    private long heardAt;
    private long sentAt;
    private long redialAt;
    private long nextCall;

    Link(Mesh mesh, String peer, @Nullable Address address) {
        this.mesh = mesh;
        this.peer = peer;
        this.address = address;
        serial = mesh.nextLinkSerial();
        heardAt = mesh.platform().nanos();
    }

    /** The name of the process or tool at the other end. */
    public String peer() {
        return peer;
    }

    /** Whether it was dialled by something that is no process of the cluster. */
    public boolean isFromTool() {
        return isFromTool;
    }

    public boolean isOpen() {
        return open;
    }

    /** Whether the link is open to a release that can read the messages of these rules, active or not. */
    public boolean peerKnows(Rulebook rules) {
        return open && handshake != null && handshake.peersRange().latest() >= rules.version();
    }

    /** The open connection is heard no more, and is dropped at the next tick. A link that this process dialled then dials again. */
    public void hangUp() {
        moved = true;
    }

    /** Of two links that this process accepted, the later has the higher serial. */
    public long serial() {
        return serial;
    }

    /** Rises each time the link opens. */
    public int generation() {
        return generation;
    }

    /** How long the peer has said nothing, to within a tick of the mesh. An idle peer still pings. */
    public long silentNanos(long nowNanos) {
        return heard ? 0 : nowNanos - heardAt;
    }

    /** Rises with everything that the peer sends. */
    public long framesHeard() {
        return framesHeard;
    }

    /** See {@link Connection#paceNanos}. */
    public long paceNanos() {
        return connection == null ? 0 : connection.paceNanos();
    }

    /** See {@link Connection#carryClients}. It lasts for the present connection. */
    public void carryClients(int senders) {
        if (connection != null) {
            connection.carryClients(senders);
        }
    }

    public long unsentBytes() {
        return connection == null ? 0 : connection.unsentBytes();
    }

    /** Starts a message, to be finished by {@link #send} before any other is begun on any link. */
    public Encoder begin(MessageType type) {
        mesh.platform().requireOwnThread();
        return mesh.outgoing().clear().code(type);
    }

    public void send() {
        send(mesh.outgoing());
    }

    void send(Encoder message) {
        if (open && connection != null) {
            message.i32(Bytes.crc32c(message.array(), 0, message.size()));
            connection.send(message.array(), 0, message.size());
            sent = true;
            if (!unflushed) {
                unflushed = true;
                mesh.flushLater(this);
            }
        }
    }

    /** What has been sent in this turn leaves ahead of other links', each of which takes some ten microseconds. */
    public void hurry() {
        if (unflushed) {
            mesh.flushFirst(this);
        }
    }

    /** Asks a {@link Mesh#onCall} handler. The answer is null if the link is closed, or closes first. */
    public void call(MessageType type, Encoder question, Consumer<@Nullable Decoder> answer) {
        mesh.platform().requireOwnThread();
        if (!open) {
            answer.accept(null);
            return;
        }
        calls.put(++nextCall, answer);
        begin(type).varint(nextCall).raw(question);
        send();
    }

    void flush() {
        unflushed = false;
        if (connection != null) {
            connection.flush();
        }
    }

    /** As {@link #moveTo}, for an accepted link whose dialer has ceased to be the member of its name, or has become it. */
    void reviewDialer() {
        moved |= isFromReplaced != mesh.memberAddresses().hasReplaced(dialer, dialersAddress);
    }

    /** An open connection is heard no more, and is dropped at the next tick, which no message handler is in the middle of. */
    void moveTo(Address newAddress, @Nullable Route throughRelays) {
        route = route == null ? throughRelays : route;
        moved |= !newAddress.equals(address);
        address = newAddress;
    }

    public SendPacer gate(long paceNanos) {
        return gates.computeIfAbsent(paceNanos, SendPacer::new);
    }

    /** Whether an accepted link has ended, as it does for good. */
    boolean isFinished() {
        return address == null && connection == null && handshake == null;
    }

    Connection.Listener listener() {
        handshake = new Handshake(mesh.spec(), mesh.versions(), mesh.platform().random());
        challenged = false;
        return new Events();
    }

    /** Others depend on this link, so its silence is noticed sooner, until it closes. Both ends must call this. */
    void watchClosely() {
        watchedClosely = true;
    }

    void tick(long nowNanos, long usualTimeoutNanos) {
        long timeoutNanos = watchedClosely ? Mesh.closeTimeoutNanos(usualTimeoutNanos) : usualTimeoutNanos;
        heardAt = heard ? nowNanos : heardAt;
        sentAt = sent ? nowNanos : sentAt;
        heard = false;
        sent = false;
        if (connection == null) {
            if (address != null && nowNanos >= redialAt) {
                moved = false;
                heardAt = nowNanos;
                connection = route == null
                        ? mesh.network().connect(address, listener())
                        : route.connect(address, listener());
            }
        } else if (nowNanos - heardAt > timeoutNanos || moved || (open && route != null && route.review(nowNanos))) {
            close();
        } else if (nowNanos - sentAt >= timeoutNanos / PINGS_PER_TIMEOUT) {
            begin(MessageType.PING);
            send();
        }
    }

    void close() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        handshake = null;
        watchedClosely = false;
        redialAt = mesh.platform().nanos() + REDIAL_NANOS;
        if (open) {
            open = false;
            List<Consumer<@Nullable Decoder>> unanswered = List.copyOf(calls.values());
            calls.clear();
            unanswered.forEach(answer -> answer.accept(null));
            mesh.changed(this);
        }
    }

    /** The link outlives a change of the cluster's secret only if both ends know the new one. */
    void onSecretsChanged() {
        if (handshake != null && open && handshake.sharesSecret()) {
            begin(MessageType.PROVE_AGAIN).raw(handshake.proveAgain());
            send();
        } else if (handshake != null) {
            close();
        }
    }

    /** Whether it would stay open if the previous secret were retired. */
    public boolean sharesNewestSecret() {
        return handshake != null && open && handshake.sharesNewestSecret();
    }

    void onProvedAgain(Decoder proof) {
        Objects.requireNonNull(handshake).onProvedAgain(proof);
    }

    private void shakeHands(Handshake steps, Connection to) {
        try {
            if (address != null) {
                sendPlain(to, steps.proof(incoming).text(mesh.ownAddress()));
            } else if (!challenged) {
                challenged = true;
                sendPlain(to, steps.challenge(incoming, mesh.self()));
                return;
            } else {
                dialer = steps.accept(incoming);
                dialersAddress = incoming.text();
                isFromTool = dialersAddress.isEmpty();
                isFromReplaced = mesh.memberAddresses().hasReplaced(dialer, dialersAddress);
                peer = isFromReplaced ? "(replaced " + dialer + ")" : dialer;
            }
            mesh.requireOverlap(steps.peersRange());
        } catch (MalformedException e) {
            if (address == null && e instanceof UnknownFormatException) {
                sendPlain(to, Handshake.refusal());
            }
            mesh.refused(address == null ? e.getMessage() : peer + ": " + e.getMessage());
            close();
            return;
        }
        to.limitFrames(Integer.MAX_VALUE - Long.SIZE);
        open = true;
        generation++;
        mesh.changed(this);
    }

    private static void sendPlain(Connection to, Encoder frame) {
        to.send(frame.array(), 0, frame.size());
    }

    private void deliver(byte[] bytes, int offset, int length) {
        int size = length - Integer.BYTES;
        if (size < 1 || Bytes.crc32c(bytes, offset, size) != Bytes.getInt(bytes, offset + size)) {
            mesh.platform().note("a message from " + peer + " was damaged on the way; connecting again");
            close();
            return;
        }
        MessageType type = incoming.wrap(bytes, offset, size).code(TYPES);
        if (moved || (isFromReplaced && !HEARD_FROM_REPLACED.contains(type))) {
            return;
        }
        if (type == MessageType.REPLY) {
            Objects.requireNonNull(calls.remove(incoming.varint())).accept(incoming);
        } else {
            mesh.dispatch(type, this, incoming);
        }
    }

    private final class Events implements Connection.Listener {
        @Override
        public void onOpen(Connection opened) {
            connection = opened;
            heard = true;
            if (address != null) {
                sendPlain(opened, Objects.requireNonNull(handshake).hello(mesh.self(), peer));
            }
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            heard = true;
            framesHeard++;
            if (open) {
                deliver(bytes, offset, length);
            } else if (handshake != null && connection != null) {
                incoming.wrap(bytes, offset, length);
                shakeHands(handshake, connection);
            }
        }

        @Override
        public void onClose(String cause) {
            connection = null;
            close();
        }
    }
}
