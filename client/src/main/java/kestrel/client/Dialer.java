package kestrel.client;

import java.util.List;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Words;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.Closure;
import kestrel.protocol.client.Frames;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one logged-on connection to the best gateway that it can find. It leaves a gateway that closes or falls silent,
 * and while its gateway is impaired it logs on to others in turn, moving only to one that is less so.
 */
final class Dialer {
    interface Owner {
        /** A frame or a closed connection may have made work for the next step. */
        void wake();

        void onListing(Listing listing);

        /** A new connection carries the session from now on. */
        void onConnected();

        void onFunds(int partition, Decoder message);

        void onReports(Decoder frame);

        void onMessage(GatewayMessage message);

        void onFailure(ClientException failure);
    }

    private static final long MILLI = 1_000_000;
    private static final long MIN_RETRY_NANOS = 10 * MILLI;
    private static final long MAX_RETRY_NANOS = 500 * MILLI;
    private static final long MAX_PATIENCE_NANOS = 4000 * MILLI;
    private static final long STABLE_NANOS = 1000 * MILLI;
    private static final long NEVER = Agent.IDLE;

    private final Platform platform;
    private final Owner owner;
    private final List<Address> gateways;
    private final String keyId;
    private final String secret;
    private final long silenceNanos;
    private final long heartbeatNanos;
    private final Encoder out = new Encoder(64);
    private final Decoder in = new Decoder();
    private @Nullable Line current;
    private @Nullable Line candidate;
    private int lastDialled = -1;
    private int failures;
    private long dialNanos;
    private long patienceNanos;
    private long venueVersion = -1;
    private long connections;
    private String lastProblem = "no gateway has answered yet";
    private boolean closed;

    Dialer(Platform platform, ClientOptions options, Owner owner) {
        this.platform = platform;
        this.owner = owner;
        gateways = options.gateways;
        keyId = options.keyId;
        secret = options.secret;
        silenceNanos = options.silenceNanos;
        heartbeatNanos = options.heartbeatNanos;
        patienceNanos = silenceNanos;
    }

    boolean isConnected() {
        return current != null;
    }

    long reconnects() {
        return Math.max(0, connections - 1);
    }

    String describe() {
        if (current == null) {
            return lastProblem;
        }
        return "connected to " + current.address() + (current.impairment > 0 ? ", which lacks funds or a shard" : "");
    }

    /** Does nothing between connections, since the owner starts afresh on each. */
    void send(Encoder frame) {
        if (current != null) {
            current.connection.send(frame.array(), 0, frame.size());
        }
    }

    void send(ClientMessage message) {
        message.write(out.clear());
        send(out);
    }

    void close() {
        closed = true;
        if (current != null) {
            current.hangUp();
        }
        if (candidate != null) {
            candidate.hangUp();
        }
    }

    long step(long nowNanos, boolean waiting) {
        long due = current == null ? NEVER : current.watch(nowNanos, waiting);
        if (candidate != null && nowNanos >= candidate.logonDeadline()) {
            candidate.giveUp();
        }
        if (candidate == null && (current == null || (current.impairment > 0 && gateways.size() > 1))) {
            if (nowNanos < dialNanos) {
                return Math.min(due, dialNanos);
            }
            do {
                lastDialled = (lastDialled + 1) % gateways.size();
            } while (current != null && lastDialled == current.index);
            candidate = new Line(lastDialled, nowNanos);
        }
        return candidate == null ? due : Math.min(due, candidate.logonDeadline());
    }

    /** Tries each gateway once without a pause, and then backs off, with jitter to spread a crowd. */
    private void scheduleRetry() {
        int rounds = ++failures - (current == null ? gateways.size() : 0);
        long floor = current == null ? MIN_RETRY_NANOS : silenceNanos / 2;
        long pause = rounds <= 0 ? 0 : Math.min(MAX_RETRY_NANOS, floor << Math.min(rounds - 1, 8));
        dialNanos = platform.nanos() + pause / 2 + platform.random().nextLong(pause / 2 + 1);
    }

    private final class Line implements Connection.Listener {
        final int index;
        final Connection connection;
        final long startNanos;
        int impairment;
        private boolean heard;
        private long heardNanos;
        private long pingNanos;
        private boolean pingUnanswered;

        Line(int index, long nowNanos) {
            this.index = index;
            startNanos = nowNanos;
            pingNanos = nowNanos;
            connection = platform.network().connect(address(), this);
        }

        Address address() {
            return gateways.get(index);
        }

        /** A logon takes two round trips and a listing, and the first also loads the process's network code. */
        long logonDeadline() {
            return startNanos + patienceNanos * 2;
        }

        /** Silence is timed from a ping, so that a pause of this process is not blamed on the gateway. */
        long watch(long nowNanos, boolean waiting) {
            if (heard) {
                heard = false;
                heardNanos = nowNanos;
                pingUnanswered = false;
                if (nowNanos - startNanos > STABLE_NANOS + patienceNanos) {
                    patienceNanos = silenceNanos;
                    failures = impairment == 0 ? 0 : failures;
                }
            }
            if (!pingUnanswered) {
                long due = Math.min(pingNanos + heartbeatNanos, waiting ? heardNanos + silenceNanos / 4 : NEVER);
                if (nowNanos < due) {
                    return due;
                }
                send(new ClientMessage.Ping());
                pingNanos = nowNanos;
                pingUnanswered = true;
            }
            long deadline = pingNanos + patienceNanos - silenceNanos / 4;
            if (nowNanos < deadline) {
                return deadline;
            }
            giveUp();
            return NEVER;
        }

        /** Each silence doubles the next wait, so that an overloaded venue is not also stormed with logons. */
        void giveUp() {
            patienceNanos = Math.max(silenceNanos, Math.min(MAX_PATIENCE_NANOS, patienceNanos * 2));
            onClose("no answer");
        }

        void hangUp() {
            connection.close();
            current = current == this ? null : current;
            candidate = candidate == this ? null : candidate;
        }

        @Override
        public void onOpen(Connection opened) {
            opened.limitFrames(Frames.MAX_GATEWAY_BYTES);
            new ClientMessage.Logon(Frames.VERSION, keyId, secret, venueVersion).write(out.clear());
            opened.send(out.array(), 0, out.size());
        }

        @Override
        public void onClose(String cause) {
            lastProblem = "gateway " + address() + ": " + cause;
            if (current == this) {
                lastDialled = index;
                failures = platform.nanos() - startNanos > STABLE_NANOS ? 0 : failures;
            }
            hangUp();
            scheduleRetry();
            owner.wake();
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            heard = true;
            owner.wake();
            try {
                int type = in.wrap(bytes, offset, length).u8();
                if (type > Frames.REPORTS) {
                    onMessage(GatewayMessage.read(type, in));
                } else if (current != this) {
                    throw new MalformedException("a frame came before the welcome");
                } else if (type == Frames.FUNDS) {
                    owner.onFunds(in.count(), in);
                } else {
                    owner.onReports(in);
                }
            } catch (MalformedException e) {
                // Some of the frame's reports may have been told, so resuming could repeat them.
                owner.onFailure(new ClientException("malformed", "from gateway " + address() + ": " + e.getMessage()));
            }
        }

        private void onMessage(GatewayMessage message) {
            switch (message) {
                case GatewayMessage.Closing(Closure closure, String detail) -> {
                    if (closure.retryable()) {
                        onClose(Words.of(closure) + ": " + detail);
                    } else {
                        owner.onFailure(new ClientException(Words.of(closure), detail));
                    }
                }
                case GatewayMessage.Welcome welcome -> onWelcome(welcome);
                case GatewayMessage.Status status
                when current == this -> {
                    setImpairment(status.impairment());
                    owner.onMessage(status);
                }
                default -> {
                    if (current == this) {
                        owner.onMessage(message);
                    }
                }
            }
        }

        private void onWelcome(GatewayMessage.Welcome welcome) {
            if (current != this && current != null && current.impairment <= welcome.impairment()) {
                onClose("no better than the one in use");
                return;
            }
            if (welcome.listing() != null && welcome.venueVersion() > venueVersion) {
                venueVersion = welcome.venueVersion();
                owner.onListing(welcome.listing());
            }
            if (closed || current == this) {
                return;
            }
            if (venueVersion < 0) {
                throw new MalformedException("the first welcome has no listing");
            }
            if (current != null) {
                current.hangUp();
            }
            current = this;
            candidate = null;
            connections++;
            setImpairment(welcome.impairment());
            owner.onConnected();
        }

        /** An election impairs every gateway for a moment, so the search for a better one starts a little later. */
        private void setImpairment(int level) {
            if (level > impairment) {
                dialNanos = platform.nanos() + silenceNanos / 4;
            }
            impairment = level;
        }
    }
}
