package kestrel.client;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import kestrel.platform.Agent;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.GatewayMessage.Dedicated;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client whose accounts are all in one funds partition away from <em>foreign</em> gateways: those that are dedicated to another.
 * One such client makes a gateway read a whole further partition's results. At a high rate that slows it, so that its own clients move
 * and do the same to the next. A foreign gateway is so used only when no other works. See journal/dedicated-gateways.md.
 *
 * <p>Gateways are named by their index in the client's list, in which those of this site come first.
 */
final class PartitionAffinity {
    /** How long a client with no working gateway still tries its own, once a foreign one has answered. */
    static final long PATIENCE_NANOS = 500_000_000;

    private static final long NEVER = Agent.IDLE;

    private final List<SharedGateways.View> views;
    private final int nearGateways;
    private final Accounts accounts;
    private final boolean keepsFirst;
    private final RandomGenerator random;

    /** The one that has all its accounts, of so many, or {@link Dedicated#NONE}. */
    private int partition = Dedicated.NONE;

    private int partitions;
    private int home;
    private boolean isStranded;
    private long foreignAnswerNanos = NEVER;

    PartitionAffinity(List<SharedGateways.View> views, ClientOptions options, RandomGenerator random) {
        this.views = views;
        this.random = random;
        nearGateways = options.gateways.size();
        accounts = options.accounts;
        keepsFirst = options.keepsFirstGateway;
    }

    /** The gateway to return to: the first of the list, unless that is foreign. */
    int home() {
        return home;
    }

    /** Takes what a gateway has said at a logon. Returns whether it is only now known to be foreign. */
    boolean onWelcome(int gateway, @Nullable Dedicated told, Listing listing) {
        boolean wasForeign = isForeign(gateway);
        SharedGateways.View view = views.get(gateway);
        if (view.isDedicatedOtherwise(told)) {
            // The gateways have been divided anew, and those that were foreign would never be asked again.
            views.forEach(other -> other.dedicated = null);
        }
        view.dedicated = told;
        if (told != null && partitions != listing.partitions()) {
            partitions = listing.partitions();
            Accounts followed = accounts.within(told.firstAccount(), told.lastAccount());
            int[] used = IntStream.range(0, partitions)
                    .filter(each -> followed.mayBeIn(each, listing))
                    .toArray();
            partition = used.length == 1 ? used[0] : Dedicated.NONE;
        }
        return !wasForeign && isForeign(gateway);
    }

    /** Returns whether it has chosen another home. That is drawn, since clients' lists would favour one of a partition's gateways. */
    boolean leaveForeignHome() {
        if (!isForeign(home)) {
            return false;
        }
        home = anyOtherThan(home);
        return true;
    }

    /** None is, where the client lists no other gateway of that site. */
    boolean isForeign(int gateway) {
        return servesAnother(gateway) && !siteAfter(gateway).allMatch(this::servesAnother);
    }

    /** Call it in each step. A client is stranded while it has no gateway, or one that is silent, is leaving or lacks funds. */
    void setStranded(boolean is) {
        isStranded = is;
        foreignAnswerNanos = is ? foreignAnswerNanos : NEVER;
    }

    /** {@code isTried} is whether a gateway has failed, or has a connection already. */
    boolean mayDial(int gateway, IntPredicate isTried) {
        return !isForeign(gateway) || (isStranded && IntStream.range(0, nearGateways).allMatch(each -> isForeign(each) || isTried.test(each)));
    }

    /** Returns whether it may be used later. The wait starts only now, since until then the whole site may have been away. */
    boolean onForeignAnswer(long nowNanos) {
        foreignAnswerNanos = isStranded ? Math.min(foreignAnswerNanos, nowNanos) : NEVER;
        return isStranded;
    }

    /** From when a foreign gateway may be used, or never. */
    long foreignDueNanos() {
        return foreignAnswerNanos == NEVER ? NEVER : foreignAnswerNanos + PATIENCE_NANOS;
    }

    /** Counts on from that gateway, through the others of its site that are not foreign. With no such it stays at that one. */
    int otherAfter(int gateway, int skipped) {
        int[] others = othersAfter(gateway);
        return others.length == 0 ? gateway : others[skipped % others.length];
    }

    int anyOtherThan(int gateway) {
        return otherAfter(gateway, random.nextInt(Math.max(1, othersAfter(gateway).length)));
    }

    private int[] othersAfter(int gateway) {
        return siteAfter(gateway).filter(each -> !isForeign(each)).toArray();
    }

    private IntStream siteAfter(int gateway) {
        int first = gateway < nearGateways ? 0 : nearGateways;
        int size = gateway < nearGateways ? nearGateways : views.size() - nearGateways;
        return IntStream.range(1, size).map(step -> first + (gateway - first + step) % size);
    }

    private boolean servesAnother(int gateway) {
        if (partition == Dedicated.NONE || (keepsFirst && gateway == 0)) {
            return false;
        }
        Dedicated told = views.get(gateway).dedicated;
        return told != null && told.partitions() == partitions && told.partition() != partition;
    }
}
