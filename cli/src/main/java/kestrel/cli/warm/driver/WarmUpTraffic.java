package kestrel.cli.warm.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.bench.workload.Message;
import kestrel.cli.warm.WarmUpPlan;
import kestrel.client.Client;
import kestrel.client.ClientGroup;
import kestrel.client.Report;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Sends a warm-up's traffic to the throwaway cluster, as its clients and its operator. It sends no faster than it is
 * answered.
 */
final class WarmUpTraffic implements Agent {
    private static final int MAX_OUTSTANDING = 1000;
    private static final long MAX_BEHIND_NANOS = 5_000_000;

    /** A real leader starts with a backlog, so this much traffic is sent at once now and then. */
    private static final long BURST_NANOS = 100_000_000;

    private static final long BURST_GAP_NANOS = 1_100_000_000;

    private final ClientGroup group;
    private final List<Client> clients = new ArrayList<>();
    private final Inspector inspector;
    private final MixedDay day;
    private final RareTraffic rare;
    private final @Nullable ResumingClients resuming;
    private final Message message = new Message();
    private final CompletableFuture<?> funded;
    private final long lastOwnAccount;
    private @Nullable ApiTraffic apis;
    private long startNanos;
    private long burstAt = Long.MIN_VALUE;
    private long results;

    WarmUpTraffic(EventLoop platform, ClusterFolder folder, Listing listing, WarmUpPlan plan) {
        day = new MixedDay(listing, plan.rate());
        group = new ClientGroup(platform);
        inspector = new Inspector(platform, folder.spec());
        lastOwnAccount = plan.hasApis() ? ApiTraffic.FIRST_ACCOUNT - 1 : Long.MAX_VALUE;
        int count = 2 * folder.gateways().size();
        for (int i = 0; i < count; i++) {
            var options = folder.clientOptions(folder.operator(), i)
                    .accounts(new Accounts(List.of(new Accounts.Slice(1, lastOwnAccount, count, i))));
            clients.add(group.add(options, this::onReport));
        }
        rare = new RareTraffic(listing, clients);
        resuming = plan.hasApis() ? new ResumingClients(group, folder) : null;
        Client first = clients.getFirst();
        funded = first.whenReady()
                .thenCompose(_ -> first.transfer(day.deposits(), _ -> {}))
                .thenCompose(_ -> first.transfer(rare.deposits(), _ -> {}))
                .thenRun(() -> apis = plan.hasApis() ? new ApiTraffic(platform, folder, listing, first) : null);
    }

    long results() {
        return results;
    }

    /** Asks every other member, since only the leader will act. */
    void handOverTo(String successor, List<String> members) {
        for (String member : members) {
            if (!member.equals(successor)) {
                inspector.call(member, MessageType.HAND_OVER, new Encoder().text(successor), _ -> {});
            }
        }
    }

    @Override
    public long step(long nowNanos) {
        long dueNanos = funded.isDone() ? send(nowNanos) : nowNanos + MAX_BEHIND_NANOS;
        if (apis != null) {
            apis.endTurn();
        }
        return Math.min(dueNanos, Math.min(group.step(nowNanos), inspector.step(nowNanos)));
    }

    private long send(long nowNanos) {
        rare.step(nowNanos);
        if (resuming != null) {
            resuming.step(nowNanos);
        }
        if (nowNanos >= burstAt) {
            burstAt = nowNanos + BURST_GAP_NANOS;
            startNanos = nowNanos - BURST_NANOS - day.dueNanos();
        } else if (nowNanos >= burstAt - BURST_GAP_NANOS + BURST_NANOS) {
            startNanos = Math.max(startNanos, nowNanos - MAX_BEHIND_NANOS - day.dueNanos());
        }
        while (startNanos + day.dueNanos() <= nowNanos) {
            day.next(message);
            if (apis != null && message.request.account > lastOwnAccount) {
                apis.send(message);
                continue;
            }
            Client client = clients.get((int) (message.request.account % clients.size()));
            if (!client.isReady() || client.outstanding() >= MAX_OUTSTANDING) {
                return nowNanos + MAX_BEHIND_NANOS;
            }
            if (message.kind == Message.Kind.READ) {
                var _ = client.balances(message.request.account);
            } else {
                // What is lost or refused only makes a later cancel too late, which is worth running too.
                var _ = client.offer(message.request, 0);
            }
        }
        return startNanos + day.dueNanos();
    }

    private void onReport(Report report) {
        results += report.own && report.firstResult ? 1 : 0;
    }
}
