package kestrel.client;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import kestrel.platform.Address;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.platform.Tls;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.RequestRun;
import kestrel.runtime.Pem;
import org.jspecify.annotations.Nullable;

/** How a client connects. A client reads its options once, when it is made. */
public final class ClientOptions {
    /** Half of what funds remembers, so that one slow answer does not stop the rest at once. */
    public static final int MAX_WINDOW = RequestRun.WINDOW / 2;

    final List<Address> gateways;
    List<Address> otherSite = List.of();
    final String keyId;
    final String secret;
    Accounts accounts = Accounts.all();
    OptionalLong session = OptionalLong.empty();
    OptionalLong rank = OptionalLong.empty();
    int window = 1 << 16;
    boolean inOrder;
    boolean awaitsFirm;
    boolean shared;
    boolean promptAnswers;
    boolean namesPairs;
    boolean pacesTimers;
    boolean refusesStuckReads;
    boolean refusesReadsBeyondRate;
    int copyCost = 1;
    boolean keepsStandby = true;
    boolean keepsFirstGateway;
    long silenceNanos = Duration.ofMillis(120).toNanos();
    long heartbeatNanos = Duration.ofMillis(500).toNanos();
    long callTimeoutNanos = Duration.ofSeconds(60).toNanos();

    @Nullable
    Checkpoint checkpoint;

    @Nullable
    ReportCursor from;

    @Nullable
    Accounts needed;

    private @Nullable String authority;
    private boolean plaintext;

    /** The client tries the gateways in order, so rotate the list to spread many clients. */
    public ClientOptions(List<Address> gateways, String keyId, String secret) {
        require(!gateways.isEmpty(), "a client needs a gateway's address");
        require(keyId.length() + secret.length() <= 1000, "the key id and secret are too long");
        this.gateways = List.copyOf(gateways);
        this.keyId = keyId;
        this.secret = secret;
    }

    /**
     * Uses TLS, and trusts only these certificates, given as PEM. Without this, a gateway off loopback needs a
     * certificate that the JDK trusts, and one on loopback is reached without TLS.
     */
    public ClientOptions trust(String authorityPem) {
        var _ = Pem.certificates(authorityPem);
        authority = authorityPem;
        plaintext = false;
        return this;
    }

    /**
     * Never uses TLS, so that the secret and all traffic cross the network in the clear. It is off for that reason: use
     * it only for a venue without TLS on a network that you trust. In single runs, a cluster with no TLS had a result
     * p50 / p99 of 4.8 / 9.9 ms, against 4.9 / 11.7 and 5.6 / 14.6. The client's own part was not measured
     * (journal/small-machines.md).
     */
    public ClientOptions plaintext() {
        plaintext = true;
        return this;
    }

    /** The gateways of a standby site. They are tried after this site's, and a crowd that loses a gateway does not spread over them. */
    public ClientOptions otherSite(List<Address> addresses) {
        otherSite = List.copyOf(addresses);
        return this;
    }

    /**
     * By default a busy client stays logged on to a second gateway, so that it can leave a silent one within tens of milliseconds. This
     * saves that connection, and the client then waits for its {@link #silence}.
     */
    public ClientOptions withoutStandby() {
        keepsStandby = false;
        return this;
    }

    /** Whose reports to get; by default all the key's accounts. Requests are answered whatever this is. */
    public ClientOptions accounts(Accounts wanted) {
        accounts = wanted;
        return this;
    }

    /** How many requests may wait for an answer or a first matching event. */
    public ClientOptions window(int requests) {
        require(requests >= 1 && requests <= MAX_WINDOW, "the window must be from 1 to " + MAX_WINDOW);
        window = requests;
        return this;
    }

    /**
     * Has each funds partition decide the session's requests in the order sent, across accounts too, unless one is
     * refused or short of money. The whole session then waits whenever one request does. That is why it is off. Turn it
     * on where the order across accounts must be repeatable, as when a file is replayed. What it costs was not
     * measured; journal/funds.md says which requests wait.
     */
    public ClientOptions inOrder(boolean wanted) {
        inOrder = wanted;
        return this;
    }

    /** How long a gateway may be silent, while the client waits for something, before the client tries another. */
    public ClientOptions silence(Duration limit) {
        require(limit.toMillis() >= 4, "the silence limit must be at least 4 ms");
        silenceNanos = limit.toNanos();
        return this;
    }

    /** How often a client that waits for nothing checks its gateway and advances its cursor. */
    public ClientOptions heartbeat(Duration interval) {
        require(interval.toMillis() >= 1 && interval.toSeconds() < 10, "heartbeats must be from 1 ms to under 10 s");
        heartbeatNanos = interval.toNanos();
        return this;
    }

    /** How long a read, a page or a chunk of transfers is retried before it fails as {@code timed_out}. */
    public ClientOptions callTimeout(Duration limit) {
        require(limit.isPositive(), "the call timeout must be positive");
        callTimeoutNanos = limit.toNanos();
        return this;
    }

    /** Takes over a saved session: resends its open requests, and goes on from its cursor. */
    public ClientOptions resume(Checkpoint saved) {
        checkpoint = saved;
        return this;
    }

    /** Starts a new session's reports just after this cursor. A checkpoint's own cursor takes precedence. */
    public ClientOptions from(ReportCursor cursor) {
        from = cursor.copy();
        return this;
    }

    /** Takes over the session of this id, or starts it. What its earlier clients sent is then either decided or dropped. */
    public ClientOptions takeOver(long sessionId) {
        session = OptionalLong.of(sessionId);
        return this;
    }

    /**
     * For the venue's own APIs: the client takes its session only from those of a lower rank, and otherwise stops as
     * {@code session_taken}. Ranks are times in microseconds. Without one, whichever client attaches last has the session.
     */
    public ClientOptions rank(long micros) {
        rank = OptionalLong.of(micros);
        return this;
    }

    /**
     * For the venue's own APIs: the client first gets a rank from funds, and takes its session only after {@link Proxy#onPresent}. So
     * a logon that the firm has given up displaces nobody, and nor does one that is held up until the firm has logged on again.
     */
    public ClientOptions awaitsFirm() {
        awaitsFirm = true;
        return this;
    }

    /**
     * For the venue's own APIs: the session carries unrelated senders, so no timer fences it and no call depends on
     * it. It is off since a firm's own session needs both guards. It has no measured gain, and no journal entry; the
     * nearest is journal/http.md.
     */
    public ClientOptions shared() {
        shared = true;
        return this;
    }

    /** For the venue's own APIs: a replace is accepted as soon as funds says so, without the side that its shard would add. */
    public ClientOptions promptAnswers() {
        promptAnswers = true;
        return this;
    }

    /**
     * For the venue's own APIs, whose users name a pair and not one of its listings. Where the API had yet to hear of a relisting, the
     * request is refused as {@code not_ready}, and not rejected as {@code pair_relisted}.
     */
    public ClientOptions namesPairs() {
        namesPairs = true;
        return this;
    }

    /** For the venue's own APIs: starting a timer fails at once as {@code rate_limited}, so that the API chooses which goes next. */
    public ClientOptions pacesTimers() {
        pacesTimers = true;
        return this;
    }

    /**
     * For the venue's own APIs: a client that takes a session over waits for an absent partition only if that may have one of
     * these accounts. Until it has the session in a partition, it refuses requests for that one, and its calls wait.
     */
    public ClientOptions needsOnly(Accounts accountsNeeded) {
        needed = accountsNeeded;
        return this;
    }

    /** For the venue's own APIs: a read that funds puts off while a partition is away fails then, and is not sent again. */
    public ClientOptions refusesStuckReads() {
        refusesStuckReads = true;
        return this;
    }

    /** For the venue's own APIs: a read of an account fails at once as {@code rate_limited}, and does not wait for the rate. */
    public ClientOptions refusesReadsBeyondRate() {
        refusesReadsBeyondRate = true;
        return this;
    }

    /** For the venue's own APIs: the first gateway is in this process, and is preferred even if it is dedicated to another partition. */
    public ClientOptions keepsFirstGateway() {
        keepsFirstGateway = true;
        return this;
    }

    /** For the venue's own APIs: see {@link kestrel.protocol.client.ClientMessage.Subscribe}. */
    public ClientOptions copyCost(int times) {
        copyCost = times;
        return this;
    }

    List<Address> allGateways() {
        return otherSite.isEmpty()
                ? gateways
                : Stream.concat(gateways.stream(), otherSite.stream()).toList();
    }

    Network network(Platform platform) {
        return isClear(allGateways()) ? platform.network() : platform.network().secured(new Tls(authority, null));
    }

    /** Whether these are reached without TLS. */
    boolean isClear(List<Address> addresses) {
        return plaintext || (authority == null && addresses.stream().allMatch(Address::isLoopback));
    }

    HttpClient httpClient() {
        HttpClient.Builder builder = HttpClient.newBuilder();
        return (authority == null ? builder : builder.sslContext(Pem.trusting(authority))).build();
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalArgumentException(problem);
        }
    }
}
