package kestrel.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * A FIX initiator that shares no code with the venue's. It moves between gateways with its numbers intact, garbles a few of
 * its messages, and fails the run if the venue breaks a rule of the session layer. Messages have | between their fields.
 */
final class FixEngine implements Agent {
    static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private static final long TICK_NANOS = 20_000_000;
    private static final long PROBE_NANOS = 300_000_000;
    private static final long SILENCE_NANOS = 2_500_000_000L;
    private static final int MAX_WRITE_BYTES = 400;
    private static final Set<String> SESSION_TYPES = Set.of("0", "1", "2", "4", "5", "A");
    private static final List<Integer> MAY_DIFFER_WHEN_RESENT = List.of(9, 10, 43, 52, 122);

    /** @param resends false for a firm that holds old requests too risky to send again, and fills their gap */
    record Settings(String firm, String target, String logon, boolean resends) {}

    private record Sent(String body, long nanos) {}

    private final Platform platform;
    private final Settings settings;
    private final List<String> gateways;
    private final ToLongFunction<String> clocks;
    private final Consumer<Map<Integer, String>> application;
    private final RandomGenerator random;
    private final TreeMap<Long, Sent> sent = new TreeMap<>();
    private final Map<Long, Map<Integer, String>> received = new HashMap<>();
    private @Nullable Line line;
    private long nextOut = 1;
    private long nextIn = 1;
    private long dialAtNanos;
    private long syncsAsked;
    private long syncsAnswered;
    private String lastLogout = "";

    /** The engine reads each gateway's clock, so that a wrong one does not lock it out for the rest of the run. */
    FixEngine(
            Platform platform,
            Settings settings,
            List<String> gateways,
            ToLongFunction<String> clocks,
            Consumer<Map<Integer, String>> application) {
        this.platform = platform;
        this.settings = settings;
        this.gateways = gateways;
        this.clocks = clocks;
        this.application = application;
        random = platform.random();
    }

    boolean isLoggedOn() {
        return line != null && line.loggedOn;
    }

    /** The session must be logged on. */
    void send(String body) {
        sent.put(nextOut, new Sent(body, platform.nanos()));
        Objects.requireNonNull(line).write(nextOut++, body);
    }

    /** Drops the connection, if any, and stays away. */
    void leave(Duration outage, boolean politely) {
        if (politely && isLoggedOn()) {
            Objects.requireNonNull(line).write(nextOut++, "35=5");
        }
        hangUp();
        dialAtNanos = Math.max(dialAtNanos, platform.nanos() + outage.toNanos());
    }

    void askToSync() {
        syncsAsked++;
    }

    /** Whether the venue has reported all that it had accepted at the last {@link #askToSync}. */
    boolean isSynced() {
        return syncsAnswered == syncsAsked;
    }

    @Override
    public long step(long nowNanos) {
        if (line == null && nowNanos >= dialAtNanos) {
            line = new Line(Dice.pick(random, gateways));
        } else if (line != null && nowNanos - line.heardNanos > SILENCE_NANOS) {
            hangUp();
        } else if (line != null && line.loggedOn && nowNanos - line.probedNanos > PROBE_NANOS) {
            // A probe also brings to light a message that was lost, either way.
            line.probedNanos = nowNanos;
            line.askedForGap = false;
            line.write(nextOut++, "35=1|112=probe");
            if (!isSynced()) {
                line.write(nextOut++, "35=1|112=sync" + syncsAsked);
            }
        }
        return nowNanos + TICK_NANOS;
    }

    @Override
    public String toString() {
        return settings.firm + (isLoggedOn() ? " is logged on" : " is not logged on") + ", in " + nextIn + ", out "
                + nextOut + ", last Logout '" + lastLogout + "'";
    }

    private void hangUp() {
        if (line != null) {
            line.link.close();
        }
        line = null;
        dialAtNanos = platform.nanos() + random.nextLong(TICK_NANOS, 5 * TICK_NANOS);
    }

    private Failure broken(String rule, Map<Integer, String> message) {
        return new Failure(this + ": " + rule + ": " + new TreeMap<>(message));
    }

    /** {@code lengthError} is added to the BodyLength. */
    static byte[] frame(String fields, String firm, String target, long seq, String time, int lengthError) {
        String body = (fields + "|")
                .replaceFirst("\\|", "|49=" + firm + "|56=" + target + "|34=" + seq + "|52=" + time + "|");
        String head = "8=FIX.4.4|9=" + (body.length() + lengthError) + "|" + body;
        return (head + checksum(head)).replace('|', '\u0001').getBytes(ISO_8859_1);
    }

    private static String checksum(String text) {
        return String.format(
                Locale.ROOT, "10=%03d|", text.replace('|', '\u0001').chars().sum() % 256);
    }

    /** One connection. */
    private final class Line implements Connection.Listener {
        final String gateway;
        final Connection link;
        final StringBuilder input = new StringBuilder();
        boolean loggedOn;
        boolean askedForGap;
        long heardNanos = platform.nanos();
        long probedNanos;

        Line(String gateway) {
            this.gateway = gateway;
            link = platform.network().connect(new Address(gateway, FixGateway.PORT), this);
        }

        @Override
        public void onOpen(Connection connection) {
            connection.limitFrames(FixGateway.MAX_CHUNK_BYTES);
            write(nextOut++, "35=A|98=0|108=30" + settings.logon + (random.nextInt(3) == 0 ? "|789=" + nextIn : ""));
        }

        @Override
        public void onFrame(byte[] bytes, int offset, int length) {
            heardNanos = platform.nanos();
            input.append(new String(bytes, offset, length, ISO_8859_1).replace('\u0001', '|'));
            for (int end = input.indexOf("|10="); end >= 0 && equals(line); end = input.indexOf("|10=")) {
                String head = input.substring(0, end + 1);
                Map<Integer, String> message = new HashMap<>();
                for (String field : head.substring(0, end).split("\\|", -1)) {
                    String[] parts = field.split("=", 2);
                    message.put(Integer.valueOf(parts[0]), parts[1]);
                }
                if (input.indexOf(head + checksum(head)) != 0) {
                    throw broken("the checksum is wrong", message);
                }
                input.delete(0, head.length() + checksum(head).length());
                onMessage(message);
            }
        }

        @Override
        public void onClose(String cause) {
            if (equals(line)) {
                hangUp();
            }
        }

        void write(long seq, String fields) {
            int error = loggedOn && random.nextInt(150) == 0 ? random.nextInt(-20, 200) : 0;
            byte[] bytes = frame(fields, settings.firm, settings.target, seq, time(0), error);
            for (int at = 0; at < bytes.length; ) {
                int length = Math.min(bytes.length - at, random.nextInt(1, MAX_WRITE_BYTES));
                link.send(bytes, at, length);
                at += length;
            }
        }

        private String time(long ageNanos) {
            return TIME.format(Instant.EPOCH.plus(clocks.applyAsLong(gateway) - ageNanos / 1000, ChronoUnit.MICROS));
        }

        private void onMessage(Map<Integer, String> message) {
            long seq = number(message, 34);
            String type = message.getOrDefault(35, "");
            if (type.equals("5")) {
                lastLogout = message.getOrDefault(58, "");
                if (!lastLogout.matches("|timed_out.*|tag 52 .*|malformed: a message took too long.*|not_ready.*"
                        + "|shard_recovering: the funds partition that stores this session is away.*")) {
                    throw broken("it was logged out for no good reason", message);
                }
                hangUp();
                return;
            }
            if (seq < nextIn && !message.containsKey(43)) {
                throw broken("a number was used again", message);
            }
            requireSameAsBefore(seq, type, message);
            if (type.equals("A")) {
                loggedOn = true;
                if (message.containsKey(789)) {
                    resend(number(message, 789));
                }
            } else if (type.equals("2") && !message.containsKey(43)) {
                resend(number(message, 7));
            }
            if (type.equals("4") && seq <= nextIn) {
                nextIn = Math.max(nextIn, number(message, 36));
            } else if (seq == nextIn) {
                nextIn++;
                onExpected(type, message);
            } else if (seq > nextIn && !askedForGap) {
                askedForGap = true;
                // It asks for a little that it has had, to see that it comes the same.
                write(nextOut++, "35=2|7=" + Math.max(1, nextIn - random.nextInt(10)) + "|16=0");
            }
        }

        private void requireSameAsBefore(long seq, String type, Map<Integer, String> message) {
            if (!type.equals("4")) {
                Map<Integer, String> content = new HashMap<>(message);
                content.keySet().removeAll(MAY_DIFFER_WHEN_RESENT);
                if (!received.computeIfAbsent(seq, _ -> content).equals(content)) {
                    throw broken("it had " + received.get(seq) + " under the same number", message);
                }
            }
        }

        private void onExpected(String type, Map<Integer, String> message) {
            String id = message.getOrDefault(112, "");
            if (type.equals("1")) {
                write(nextOut++, "35=0|112=" + id);
            } else if (type.equals("0") && id.equals("sync" + syncsAsked)) {
                syncsAnswered = syncsAsked;
            } else if (!SESSION_TYPES.contains(type)) {
                application.accept(message);
            }
        }

        private void resend(long first) {
            long next = first;
            for (Map.Entry<Long, Sent> old :
                    sent.tailMap(settings.resends ? first : nextOut).entrySet()) {
                fillGap(next, old.getKey());
                String firstSent = time(platform.nanos() - old.getValue().nanos);
                write(old.getKey(), old.getValue().body.replaceFirst("\\|", "|43=Y|122=" + firstSent + "|"));
                next = old.getKey() + 1;
            }
            fillGap(next, nextOut);
        }

        private void fillGap(long from, long to) {
            if (from < to) {
                write(from, "35=4|43=Y|123=Y|36=" + to);
            }
        }

        private static long number(Map<Integer, String> message, int tag) {
            return Long.parseLong(Objects.requireNonNull(message.get(tag)));
        }
    }
}
