package kestrel.peers.exchangecore;

import exchange.core2.core.ExchangeApi;
import exchange.core2.core.ExchangeCore;
import exchange.core2.core.common.BalanceAdjustmentType;
import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.CoreWaitStrategy;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.api.ApiNop;
import exchange.core2.core.common.api.binary.BatchAddSymbolsCommand;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.config.ExchangeConfiguration;
import exchange.core2.core.common.config.InitialStateConfiguration;
import exchange.core2.core.common.config.OrdersProcessingConfiguration;
import exchange.core2.core.common.config.PerformanceConfiguration;
import exchange.core2.core.common.config.SerializationConfiguration;
import exchange.core2.core.processors.journaling.DiskSerializationProcessor;
import exchange.core2.core.processors.journaling.DiskSerializationProcessorConfiguration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import kestrel.bench.Summary;
import kestrel.bench.workload.Population;
import kestrel.peers.Jvm;
import kestrel.peers.Schedule;
import kestrel.peers.Trial;
import kestrel.peers.Tuning;
import kestrel.protocol.Pair;

/** Funds the accounts of {@code kestrel bench} in exchange-core, and sends it that command's orders. */
public final class ExchangeCoreRun {
    private static final long PARK_NANOS = 1000;

    private final Trial trial;
    private final Population population;
    private final Results results = new Results();
    private final ExchangeApi api;
    private long transfers;

    private ExchangeCoreRun(Trial trial) {
        this.trial = trial;
        Tuning.apply(trial, "exchange-core");
        population = trial.population();
        ExchangeCore core = new ExchangeCore(results, configuration(trial));
        core.startup();
        api = core.getApi();
    }

    public static void main(String[] args) {
        Jvm.report(() -> new ExchangeCoreRun(Trial.parse(args[0])).run());
    }

    /** A young generation that a short run does not fill, and the internals that its Chronicle libraries reach into. */
    public static List<String> jvmOptions() {
        return List.of(
                "-XX:InitialRAMPercentage=20",
                "-XX:MaxRAMPercentage=20",
                "-XX:NewRatio=1",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-Dchronicle.analytics.disable=true",
                "-Dchronicle.announcer.disable=true",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--add-opens=java.base/java.lang.reflect=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/jdk.internal.ref=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED");
    }

    private Summary run() {
        listPairs();
        fundAccounts();
        System.gc();
        Orders orders = new Orders(api, population.listing());
        Schedule schedule = new Schedule(trial);
        results.expect(schedule);
        for (long now = System.nanoTime(); !schedule.isOver(now); now = System.nanoTime()) {
            if (orders.submitDue(schedule, now) == 0 && !trial.spin()) {
                LockSupport.parkNanos(PARK_NANOS);
            }
        }
        awaitResults();
        return results.finish(schedule.isExhausted());
    }

    private void listPairs() {
        var symbols = population.listing().pairs().stream()
                .map(ExchangeCoreRun::symbol)
                .toList();
        CommandResultCode code =
                api.submitBinaryDataAsync(new BatchAddSymbolsCommand(symbols)).join();
        if (code != CommandResultCode.SUCCESS) {
            throw new IllegalStateException("exchange-core refused the pairs: " + code);
        }
    }

    private void fundAccounts() {
        for (long account = 1; account <= trial.accounts(); account++) {
            api.createUser(0, 0, 0, account);
            population.holdings(account, this::deposit);
        }
        awaitResults();
    }

    private void deposit(long account, int asset, long units) {
        api.balanceAdjustment(0, 0, 0, account, ++transfers, asset, units, BalanceAdjustmentType.ADJUSTMENT);
    }

    private void awaitResults() {
        api.submitCommandAsync(ApiNop.builder().build()).join();
    }

    private static CoreSymbolSpecification symbol(Pair pair) {
        return CoreSymbolSpecification.builder()
                .symbolId(pair.id())
                .type(SymbolType.CURRENCY_EXCHANGE_PAIR)
                .baseCurrency(pair.base())
                .quoteCurrency(pair.quote())
                .baseScaleK(pair.lotUnits())
                .quoteScaleK(pair.tickLotUnits())
                .build();
    }

    private static ExchangeConfiguration configuration(Trial trial) {
        // The journal is opened with O_DSYNC, so each write is a sync.
        var journal = DiskSerializationProcessorConfiguration.builder()
                .storageFolder(trial.disk().toString())
                .snapshotLz4CompressorFactory(DiskSerializationProcessorConfiguration.LZ4_FAST)
                .journalLz4CompressorFactory(DiskSerializationProcessorConfiguration.LZ4_FAST)
                .journalFileMaxSize(Long.MAX_VALUE)
                .journalBufferSize(Tuning.number("core.journal.buffer.bytes"))
                .journalBatchCompressThreshold(Tuning.number("core.journal.compress.bytes"))
                .build();
        return ExchangeConfiguration.defaultBuilder()
                .initStateCfg(InitialStateConfiguration.cleanStartJournaling("peer"))
                .ordersProcessingCfg(OrdersProcessingConfiguration.builder()
                        .riskProcessingMode(OrdersProcessingConfiguration.RiskProcessingMode.FULL_PER_CURRENCY)
                        .marginTradingMode(OrdersProcessingConfiguration.MarginTradingMode.MARGIN_TRADING_DISABLED)
                        .build())
                .performanceCfg(PerformanceConfiguration.throughputPerformanceBuilder()
                        .ringBufferSize(Tuning.number("core.ring.size"))
                        .matchingEnginesNum(Tuning.number("core.matching.engines"))
                        .riskEnginesNum(Tuning.number("core.risk.engines"))
                        .msgsInGroupLimit(Tuning.number("core.group.messages"))
                        .maxGroupDurationNs(Tuning.number("core.group.nanos"))
                        .threadFactory(Thread::new)
                        .waitStrategy(trial.spin() ? CoreWaitStrategy.BUSY_SPIN : CoreWaitStrategy.BLOCKING)
                        .build())
                .serializationCfg(SerializationConfiguration.builder()
                        .enableJournaling(true)
                        .serializationProcessorFactory(all -> new DiskSerializationProcessor(all, journal))
                        .build())
                .build();
    }
}
