package kestrel.cli.warm.driver;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import kestrel.bench.api.ApiClient;
import kestrel.bench.api.ApiEndpoints;
import kestrel.bench.api.ApiKind;
import kestrel.bench.api.ClientContext;
import kestrel.bench.workload.Message;
import kestrel.cli.warm.WarmUpPlan;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.runtime.EventLoop;

/** The part of a {@link WarmUpTraffic} that goes through FIX, WebSocket and HTTP. Each has a client on every gateway. */
final class ApiTraffic {
    /** The accounts from here on are the APIs'. They get a market maker each. */
    static final long FIRST_ACCOUNT = WarmUpPlan.ACCOUNTS * 7 / 10 + 1;

    private static final List<ApiKind> APIS = List.of(ApiKind.FIX, ApiKind.WEBSOCKET, ApiKind.HTTP);
    private static final int MAX_OUTSTANDING = 200;
    /** Each takes a connection. */
    private static final int MAX_OUTSTANDING_POSTS = 16;

    /** After a gateway's death its FIX sessions wait while their stores are loaded, so that code must be compiled too. */
    private static final int REQUESTS_PER_MOVE = 3000;

    private final List<Trader> traders = new ArrayList<>();
    private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
    private final long accountsEach;

    private static final class Trader {
        final ApiClient client;
        int room;
        int sent;

        Trader(ApiKind api, ApiEndpoints endpoints, ClientContext clientContext) {
            room = api == ApiKind.HTTP ? MAX_OUTSTANDING_POSTS : MAX_OUTSTANDING;
            client = api.connect(endpoints, clientContext);
        }
    }

    /** @param reader reads balances for the APIs that have no message for it */
    ApiTraffic(EventLoop loop, ClusterFolder folder, Listing listing, Client reader) {
        ApiEndpoints endpoints = new ApiEndpoints(ApiKind.ALL, folder, folder.members(Role.GATEWAY), listing);
        int gateways = folder.gateways().size();
        accountsEach = Math.ceilDiv(WarmUpPlan.ACCOUNTS - FIRST_ACCOUNT + 1, APIS.size() * gateways);
        for (int i = 0; i < APIS.size() * gateways; i++) {
            int number = i;
            long first = FIRST_ACCOUNT + i * accountsEach;
            Accounts.Slice accounts = new Accounts.Slice(first, first + accountsEach - 1, 1, 0);
            ClientContext clientContext = new ClientContext(
                    loop,
                    i,
                    i,
                    accounts,
                    report -> onReport(number, report),
                    () -> reader,
                    () -> reader,
                    endOfTurn::add);
            traders.add(new Trader(APIS.get(i / gateways), endpoints, clientContext));
        }
    }

    /** An API that is behind misses the message, so that it does not hold up the rest of the traffic. */
    void send(Message message) {
        Trader trader = traders.get((int) ((message.request.account - FIRST_ACCOUNT) / accountsEach));
        if (trader.room <= 0 || !trader.client.whenReady().isDone()) {
            return;
        }
        if (message.kind == Message.Kind.READ) {
            trader.room--;
            var _ = trader.client.balances(message.request.account).whenComplete((_, _) -> trader.room++);
        } else if (trader.client.offer(message.request, 0)) {
            trader.room--;
            if (++trader.sent % REQUESTS_PER_MOVE == 0) {
                trader.client.moveSession();
            }
        }
    }

    void endTurn() {
        while (!endOfTurn.isEmpty()) {
            endOfTurn.removeFirst().run();
        }
    }

    private void onReport(int number, Report report) {
        if (report.own && (report.firstResult || report.event == Event.REFUSED || report.event == Event.REJECTED)) {
            traders.get(number).room++;
        }
    }
}
