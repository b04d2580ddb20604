package kestrel.pipeline.mesh;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Secrets;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.UnknownFormatException;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A process's links. It dials those whose services it wants, and answers on the link that a message came by, so all
 * that it wants from one process shares one connection.
 */
public final class Mesh implements Agent {
    private static final long NOTE_GAP_NANOS = 10_000_000_000L;

    /** Takes one type of message, whose bytes are valid only during the call. */
    @FunctionalInterface
    public interface Handler {
        void onMessage(Link from, Decoder message);
    }

    /** Answers a {@link Link#call}, once, now or later. */
    @FunctionalInterface
    public interface CallHandler {
        void onCall(Decoder question, Consumer<Encoder> answer);
    }

    /** Who has made a {@link Link#call}. */
    public interface Caller {
        String peer();

        /** False once the call's connection has closed. */
        boolean isWaiting();

        /** Once at most. */
        void answer(Encoder answer);
    }

    private record Call(Link from, int generation, long id) implements Caller {
        @Override
        public String peer() {
            return from.peer();
        }

        @Override
        public boolean isWaiting() {
            return from.isOpen() && from.generation() == generation;
        }

        @Override
        public void answer(Encoder answer) {
            if (isWaiting()) {
                from.begin(MessageType.REPLY).varint(id).raw(answer);
                from.send();
            }
        }
    }

    private final Platform platform;
    private final Network network;

    private final String self;
    private final long timeoutNanos;
    private final Map<String, Link> dialled = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private final List<Link> unflushed = new ArrayList<>();
    private final Map<MessageType, Handler> handlers = new EnumMap<>(MessageType.class);
    private final List<Consumer<Link>> watchers = new ArrayList<>();
    private final Encoder outgoing = new Encoder(4096);
    private final List<String> ending = new ArrayList<>();
    private final Tunnels tunnels;
    private Secrets secrets;
    private ClusterSpec filed;
    private ClusterSpec spec;
    private VersionRange versions;
    private @Nullable UnknownFormatException outdated;
    private boolean superseded;
    private MemberAddresses memberAddresses = MemberAddresses.NONE;
    private @Nullable String lastRefusal;
    private long linkSerial;
    private long tickAt;
    private long noteAt;

    /** A tool takes any name that no process has. */
    public Mesh(Platform platform, ClusterSpec spec, String self) {
        this.platform = platform;
        network = spec.tls() == null ? platform.network() : platform.network().secured(spec.tls());
        this.spec = spec;
        filed = spec;
        secrets = spec.secret().get();
        this.self = self;
        versions = spoken(VersionRange.from(Rulebook.BASE));
        timeoutNanos = spec.tuning().nanos(Setting.LINK_TIMEOUT_MS);
        tunnels = new Tunnels(this);
        platform.network().paceFor(spec.partitions());
        on(MessageType.PROVE_AGAIN, Link::onProvedAgain);
        on(MessageType.ENDING, (_, message) -> hangUpOn(message.text()));
        onCall(MessageType.ECHO, (_, answer) -> answer.accept(new Encoder(0)));
    }

    public Platform platform() {
        return platform;
    }

    /** Encrypted if the cluster is. */
    public Network network() {
        return network;
    }

    public ClusterSpec spec() {
        return spec;
    }

    /** For a tool that outlives a change to its cluster file. */
    public void refile(List<ProcessSpec> processes, Placement placement) {
        filed = new ClusterSpec(filed.id(), filed.secret(), processes, filed.tuning(), filed.tls());
        enrol(placement, memberAddresses);
    }

    /** Takes the funds log's word on which processes there are, and where. */
    void enrol(Placement placement, MemberAddresses known) {
        memberAddresses = known;
        links.forEach(Link::reviewDialer);
        ClusterSpec before = spec;
        spec = filed.with(known.over(placement));
        superseded = !spec.find(self)
                .map(ProcessSpec::address)
                .equals(filed.find(self).map(ProcessSpec::address));
        if (spec.equals(before)) {
            return;
        }
        platform.network().paceFor(spec.partitions());
        for (ProcessSpec process : spec.processes()) {
            Link link = dialled.get(process.name());
            if (link != null) {
                dial(link, process);
            }
        }
    }

    /** Everyone with whom a link is open, in either direction. */
    public List<String> linked() {
        return links.stream().filter(Link::isOpen).map(Link::peer).distinct().toList();
    }

    /** In either direction. */
    public List<Link> openLinks(String process) {
        return links.stream()
                .filter(link -> link.isOpen() && link.peer().equals(process))
                .toList();
    }

    /** Whether that process has a link open to this one, and so takes this machine for the holder of its name. */
    public boolean isDialledBy(String process) {
        return openLinks(process).stream().anyMatch(link -> !link.equals(dialled.get(process)));
    }

    public MemberAddresses memberAddresses() {
        return memberAddresses;
    }

    VersionRange versions() {
        return versions;
    }

    /** Whether these rules are known to be active, so that no process can go back to a release before them. */
    public boolean isActive(Rulebook rules) {
        return versions.active() >= rules.version();
    }

    /** Holds for the links that open from now on. A peer that is too old stops by itself, once it hears of the venue. */
    void speak(VersionRange range) {
        versions = spoken(range);
    }

    /** A tool claims no more than it has heard, since the claim would stop an earlier release's processes. */
    private VersionRange spoken(VersionRange heard) {
        Rulebook least = ownAddress().isEmpty() ? Rulebook.BASE : filed.leastRulebook();
        return new VersionRange(Math.max(heard.active(), least.version()), heard.latest());
    }

    /** Throws unless both ends can read each other. A process that is itself too old stops at its next step. */
    void requireOverlap(VersionRange peers) {
        if (versions.isBehind(peers)) {
            UnknownFormatException cause = UnknownFormatException.ofActive(peers.active());
            outdated = ownAddress().isEmpty() ? null : cause;
            throw new MalformedException(String.valueOf(cause.getMessage()));
        }
        if (peers.isBehind(versions)) {
            throw new MalformedException("it runs a release from before the last upgrade finalize");
        }
    }

    /** Where this process's own cluster file has it. A tool has no address. */
    String ownAddress() {
        return filed.find(self).map(found -> found.address().toString()).orElse("");
    }

    private void dial(Link link, ProcessSpec process) {
        List<String> relays = Relays.between(spec, self, process.name());
        link.moveTo(process.address(), relays.isEmpty() ? null : new Route(this, tunnels, process.name(), relays));
        if (!links.contains(link)) {
            links.add(link);
            link.tick(platform.nanos(), timeoutNanos);
        }
    }

    /** Whether the latest venue heard of has this process's name at another address. */
    public boolean isSuperseded() {
        return superseded;
    }

    /** Why a connection last failed its handshake, if one has. */
    public @Nullable String lastRefusal() {
        return lastRefusal;
    }

    public String self() {
        return self;
    }

    public void listen() {
        network.listen(spec.process(self).address(), this::accept);
    }

    Connection.Listener accept() {
        Link link = new Link(this, "", null);
        links.add(link);
        return link.listener();
    }

    /** The timeout of a link that carries others: a sixth of the usual one, but several ticks. */
    static long closeTimeoutNanos(long usualNanos) {
        return Math.max(usualNanos / 6, 6 * tickNanos(usualNanos));
    }

    private static long tickNanos(long timeoutNanos) {
        return Math.min(MaintenanceSchedule.TICK_NANOS, timeoutNanos / 8);
    }

    /** The link to a process, dialled from now on. An old placement may name one that has gone; its link stays closed. */
    public Link link(String process) {
        platform.requireOwnThread();
        Link known = dialled.get(process);
        if (known != null) {
            return known;
        }
        Link link = new Link(this, process, null);
        // Dialling may ask for the link to a relay, so this one is filed first.
        dialled.put(process, link);
        spec.find(process).ifPresent(found -> dial(link, found));
        return link;
    }

    public void on(MessageType type, Handler handler) {
        Invariant.check(handlers.put(type, handler) == null, "a message type has one handler");
    }

    public void onCall(MessageType type, CallHandler handler) {
        onLongCall(type, (question, caller) -> handler.onCall(question, caller::answer));
    }

    /** The same, for work that should stop if its caller has gone. */
    public void onLongCall(MessageType type, BiConsumer<Decoder, Caller> handler) {
        on(type, (from, message) -> handler.accept(message, new Call(from, from.generation(), message.varint())));
    }

    /** Told whenever any link opens or closes. */
    public void onLinkChange(Consumer<Link> watcher) {
        watchers.add(watcher);
    }

    /** Closes the links with a process at the end of this turn, which no message handler is in the middle of. */
    public void hangUpOn(String process) {
        ending.add(process);
    }

    /** Sends what is queued, ahead of the turn's less urgent work. */
    public void flush() {
        for (int i = 0; i < unflushed.size(); i++) {
            unflushed.get(i).flush();
        }
        unflushed.clear();
    }

    @Override
    public long step(long nowNanos) {
        if (outdated != null) {
            throw outdated;
        }
        if (nowNanos >= tickAt) {
            tickAt = nowNanos + tickNanos(timeoutNanos);
            followSecrets();
            for (int i = 0; i < links.size(); i++) {
                links.get(i).tick(nowNanos, timeoutNanos);
            }
            links.removeIf(Link::isFinished);
        }
        flush();
        if (ending.isEmpty()) {
            return tickAt;
        }
        links.stream().filter(link -> ending.contains(link.peer())).toList().forEach(Link::close);
        ending.clear();
        return nowNanos;
    }

    private void followSecrets() {
        Secrets now = spec.secret().get();
        if (!now.equals(secrets)) {
            secrets = now;
            List.copyOf(links).forEach(Link::onSecretsChanged);
        }
    }

    /** Ends every connection, and dials again. No message handler may call it. */
    public void reconnect() {
        List.copyOf(links).forEach(Link::close);
    }

    /** Closes every link, for a tool that has finished. */
    public void close() {
        reconnect();
        links.clear();
    }

    long nextLinkSerial() {
        return ++linkSerial;
    }

    Encoder outgoing() {
        return outgoing;
    }

    void flushLater(Link link) {
        unflushed.add(link);
    }

    void flushFirst(Link link) {
        unflushed.remove(link);
        unflushed.addFirst(link);
    }

    void dispatch(MessageType type, Link from, Decoder message) {
        Handler handler = handlers.get(type);
        if (handler != null) {
            handler.onMessage(from, message);
        }
    }

    void changed(Link link) {
        for (int i = 0; i < watchers.size(); i++) {
            watchers.get(i).accept(link);
        }
    }

    void refused(@Nullable String cause) {
        lastRefusal = cause;
        if (platform.nanos() >= noteAt) {
            noteAt = platform.nanos() + NOTE_GAP_NANOS;
            platform.note("refused a connection: " + cause
                    + ". If it is one of this cluster's, give its host the same release, cluster file and credentials");
        }
    }
}
