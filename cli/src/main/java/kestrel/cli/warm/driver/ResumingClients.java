package kestrel.cli.warm.driver;

import java.util.ArrayList;
import java.util.List;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientGroup;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.cluster.ClusterFolder;
import kestrel.protocol.client.Accounts;

/** Clients of a {@link WarmUpTraffic} that keep resuming from a slightly old cursor. A gateway first needs that code when its neighbour fails. */
final class ResumingClients {
    private static final long AWAY_NANOS = 10_000_000;
    /** One has missed a few entries each time, and the other many. */
    private static final List<Accounts> FOLLOWED = List.of(Accounts.range(2, 200), Accounts.all());

    private static final ReportListener DEAF = new ReportListener() {
        @Override
        public void onReport(Report report) {}

        @Override
        public boolean onGap(Gap gap) {
            return true;
        }

        // A throwaway cluster keeps next to nothing of its logs, and the traffic can do without these clients.
        @Override
        public void onFailure(ClientException failure) {}
    };

    private final List<Client> clients = new ArrayList<>();
    private boolean areAway;
    private long changeNanos;

    ResumingClients(ClientGroup group, ClusterFolder folder) {
        for (int gateway = 0; gateway < folder.gateways().size(); gateway++) {
            for (Accounts accounts : FOLLOWED) {
                clients.add(group.add(
                        folder.clientOptions(folder.operator(), gateway).accounts(accounts), DEAF));
            }
        }
    }

    /** A client that has let reports pass connects again to fetch them. */
    void step(long nowNanos) {
        if (nowNanos >= changeNanos) {
            changeNanos = nowNanos + AWAY_NANOS;
            areAway = !areAway;
            clients.forEach(client -> client.holdReports(areAway));
        }
    }
}
