package kestrel.bench.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.stream.IntStream;
import kestrel.bench.Latency;
import kestrel.bench.Settings;
import kestrel.bench.api.ApiKind;
import kestrel.bench.load.Load;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.cluster.CommandException;
import kestrel.cluster.LocalProcesses;
import kestrel.operations.Losses;
import kestrel.operations.Site;
import kestrel.operations.Standby;
import kestrel.operations.StandbyLosses;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.SetHalted;

/** Chaos scenarios in which the venue moves to its standby site while traffic runs. */
enum SiteChange implements Scenario {
    /** Every process of the first site is killed, and the standby is promoted by force. */
    LOSE_SITE {
        @Override
        void move(Stage stage, Standby standby, Scale scale) {
            Path old = stage.target.folder().path();
            LastReports told = new LastReports(stage.run.load(), stage.target.listing());
            long account = stage.run.population().accounts().last() + 1;
            withClient(
                    stage,
                    client -> client.transfer(new TransferBatch("last", List.of(new Row(account, 0, 1))), _ -> {}));

            // On one host the standby is a millisecond behind. This stands in for the distance, so that something is
            // lost.
            List<String> members = stage.processes(Role.FUNDS);
            LocalProcesses far = stage.target.standby().processes();
            far.kill(members);
            stage.awaitResults();
            // The clients hear all that the first site has done, so that its list of losses can be checked both ways.
            stage.run.load().stopAt(System.nanoTime());
            stage.expect("the last results", stage.run.load()::drain);
            stage.kill(stage.processes());
            stage.run.cutShort();
            far.start(members);
            stage.expect(
                    "the standby ready",
                    () -> stage.target
                            .standby()
                            .sites()
                            .filter(view -> view.whyNotReady().isEmpty())
                            .isPresent());

            long sinceNanos = System.nanoTime();
            var _ = standby.promote(true);
            stage.target.moveToStandby();
            long[] keptSeqs = lastPairSeqs(stage);
            stage.run.figure("promote_ms", (System.nanoTime() - sinceNanos) / 1_000_000);

            if (withClient(stage, client -> client.balances(account)).isEmpty()) {
                stage.run.violation("the standby lacks a deposit that was confirmed");
            }
            try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
                Losses losses = StandbyLosses.find(site, old);
                stage.run.figure("lost_requests", losses.count("request"));
                stage.run.figure("lost_trades", losses.count("trade"));
                told.misfits(losses, keptSeqs).forEach(stage.run::violation);
            }
            withClient(stage, client -> client.operate(new SetHalted(false)));
            stage.target.audit().forEach(problem -> stage.run.violation("audit: " + problem));
        }
    },

    /** A planned promotion. The clients go on at the other site, and their whole record is checked there. */
    SWITCH_SITE {
        @Override
        void move(Stage stage, Standby standby, Scale scale) {
            long sinceNanos = System.nanoTime();
            var _ = standby.promote(false);
            stage.run.figure("promote_ms", (System.nanoTime() - sinceNanos) / 1_000_000);
            stage.target.moveToStandby();
            stage.injected("promoted the standby");
            stage.awaitResults();
            stage.run.pass(scale.outage());
        }
    };

    private static final Duration LAG_LOOK = Duration.ofMillis(100);

    abstract void move(Stage stage, Standby standby, Scale scale);

    @Override
    public boolean needsStandby() {
        return true;
    }

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        if (this == LOSE_SITE && settings.api != ApiKind.BINARY) {
            throw new CommandException("lose-site uses only the binary API");
        }
        return Scenario.snapshotsWithinSeconds(settings);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        Standby standby = new Standby(stage.target.standby(), Load.PATIENCE);
        Latency lag = new Latency();
        stage.run.load().beginPhase("with_standby");
        for (long end = System.nanoTime() + 5 * scale.outage().toNanos(); end - System.nanoTime() > 0; ) {
            stage.target
                    .cluster()
                    .sites()
                    .ifPresent(view -> lag.record(view.best().lagNanos()));
            stage.run.pass(LAG_LOOK);
        }
        stage.run.figure("standby_lag_ms", Math.round(lag.percentileMicros(99) / 100.0) / 10.0);
        stage.expect("the standby caught up", () -> standby.view().lagMillis() < 500);
        stage.run.load().beginPhase("moving");
        move(stage, standby, scale);
    }

    /** By pair, the last {@code pair_seq} that the site has. A cancel of nothing takes the next. */
    private static long[] lastPairSeqs(Stage stage) {
        AtomicLongArray seqs =
                new AtomicLongArray(stage.target.listing().pairs().size());
        ClientOptions options = stage.target.clientOptions().apply(0).accounts(Accounts.range(1, 1));
        try (BlockingClient client = BlockingClient.connect(options, Load.PATIENCE, report -> {
            if (report.own && report.firstResult) {
                seqs.compareAndSet(report.pair, 0, report.pairSeq);
            }
        })) {
            long[] id = {Long.MAX_VALUE};
            stage.expect("cancels taken", () -> {
                IntStream.range(0, seqs.length())
                        .filter(pair -> seqs.get(pair) == 0)
                        .forEach(pair -> client.send(new Request().cancel(1, --id[0], pair, Long.MAX_VALUE), 0));
                client.drain();
                return IntStream.range(0, seqs.length()).allMatch(pair -> seqs.get(pair) > 0);
            });
        }
        return IntStream.range(0, seqs.length())
                .mapToLong(pair -> seqs.get(pair) - 1)
                .toArray();
    }

    private static <T> T withClient(Stage stage, Function<BlockingClient, T> use) {
        ClientOptions options = stage.target.clientOptions().apply(0).accounts(Accounts.none());
        try (BlockingClient client = BlockingClient.connect(options, Load.PATIENCE, _ -> {})) {
            return use.apply(client);
        }
    }
}
