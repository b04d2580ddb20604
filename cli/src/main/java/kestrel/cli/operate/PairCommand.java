package kestrel.cli.operate;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.Map;
import kestrel.cli.input.PairTerms;
import kestrel.cli.options.Arguments;
import kestrel.cli.output.CsvOutput;
import kestrel.client.Amount;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.protocol.Asset;
import kestrel.protocol.Breaker;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Protection;
import kestrel.protocol.Words;
import kestrel.protocol.operate.BreakerChange;
import kestrel.protocol.operate.ChangeGuards;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.protocol.operate.WithReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "pair",
        description = "Adds and lists pairs, changes their terms, and halts, opens, auctions or ends them.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            PairCommand.Add.class,
            PairCommand.ListAll.class,
            PairCommand.Fees.class,
            PairCommand.Protect.class,
            PairCommand.State.class,
            PairCommand.Relist.class,
            PairCommand.Delist.class
        })
public final class PairCommand {
    private static final String STATES = "open|auction|post-only|cancel-only|halted";

    private PairCommand() {}

    private static PairState state(String word) {
        return PairState.SETTABLE.stream()
                .filter(state -> state.name().equalsIgnoreCase(word.replace('-', '_')))
                .findFirst()
                .orElseThrow(() -> new CommandException("a pair's state is one of " + STATES + ", not " + word));
    }

    private static int bps(int value) {
        if (value < 0) {
            throw new CommandException("a fee or band cannot be negative");
        }
        return value;
    }

    private static BigDecimal amount(String option, String text) {
        Amount amount = new Amount();
        if (!amount.parsePlain(text)) {
            throw new CommandException(option + " must be a plain number such as 0.01, not " + text);
        }
        return amount.value();
    }

    private static BigDecimal size(String option, String text) {
        BigDecimal size = amount(option, text);
        if (size.signum() == 0) {
            throw new CommandException(option + " must be a positive number such as 0.01, not " + text);
        }
        return size;
    }

    private static long lotUnits(Asset base, BigDecimal lotSize) {
        return PairTerms.units("the lot size", base, lotSize);
    }

    private static long tickLotUnits(Asset quote, BigDecimal tickSize, BigDecimal lotSize) {
        return PairTerms.units("the tick size times the lot size", quote, tickSize.multiply(lotSize));
    }

    /** Those that are not given stay as they are. */
    static final class Guards {
        @Option(
                names = "--collar-bps",
                paramLabel = "N",
                description = "How far above the last trade an order may buy, or below it sell. 0 for no limit.")
        @Nullable
        Integer collarBps;

        @Option(
                names = "--min-value",
                paramLabel = "X",
                description = "The least that an order may be worth, in the quote asset. 0 for no limit.")
        @Nullable
        String minValue;

        @Option(
                names = "--max-quantity",
                paramLabel = "X",
                description = "The largest quantity of one order. 0 for no limit.")
        @Nullable
        String maxQuantity;

        @Option(
                names = "--breaker-bps",
                paramLabel = "N",
                description = "How far apart trades within the window may be. An order that would go further starts an"
                        + " auction. 0 for no breaker. A new pair has 1000, except on a test cluster.")
        @Nullable
        Integer breakerBps;

        @Option(names = "--breaker-window-ms", paramLabel = "N", description = "A new breaker has 60000.")
        @Nullable
        Integer breakerWindowMillis;

        @Option(
                names = "--breaker-pause-ms",
                paramLabel = "N",
                description = "How long its auction lasts. A new breaker has 30000.")
        @Nullable
        Integer breakerPauseMillis;

        boolean isEmpty() {
            return collarBps == null
                    && minValue == null
                    && maxQuantity == null
                    && breaker().equals(BreakerChange.NONE);
        }

        private BreakerChange breaker() {
            return new BreakerChange(breakerBps, breakerWindowMillis, breakerPauseMillis);
        }

        ChangeGuards changeOf(Pair pair, Listing listing) {
            Protection all = of(pair, listing);
            return new ChangeGuards(
                    pair.id(),
                    collarBps,
                    minValue == null ? null : all.minValueUnits(),
                    maxQuantity == null ? null : all.maxLots(),
                    breaker());
        }

        Protection of(Pair pair, Listing listing) {
            return PairTerms.protection(
                    pair,
                    listing.assets().get(pair.base()),
                    listing.assets().get(pair.quote()),
                    collarBps == null ? pair.protection().collarBps() : collarBps,
                    minValue == null ? listing.minValue(pair) : amount("--min-value", minValue),
                    maxQuantity == null ? listing.maxQuantity(pair) : amount("--max-quantity", maxQuantity),
                    breaker());
        }
    }

    static final class Reference {
        @Option(
                names = "--reference-price",
                paramLabel = "X",
                description = "The price that auctions and the breaker go by until the pair's next trade.")
        @Nullable
        String price;

        Operation addTo(Operation change, Pair pair, Listing listing) {
            return price == null ? change : new WithReference(change, ticks(pair, listing));
        }

        long ticks(Pair pair, Listing listing) {
            BigDecimal tick = listing.tickSize(pair);
            BigDecimal[] ticks =
                    amount("--reference-price", requireNonNull(price)).divideAndRemainder(tick);
            if (ticks[0].signum() <= 0
                    || ticks[1].signum() != 0
                    || ticks[0].toBigInteger().bitLength() >= Long.SIZE) {
                throw new CommandException("--reference-price must be a price that an order could have, in steps of "
                        + tick.toPlainString() + ", not " + price);
            }
            return ticks[0].longValueExact();
        }
    }

    @Command(
            name = "add",
            description = "Lists a new pair of two listed assets, on the shard with the fewest pairs.",
            sortOptions = false)
    static final class Add extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "Up to 32 letters, digits and . _ - / :")
        String name = "";

        @Option(names = "--base", required = true, paramLabel = "ASSET", description = "What is bought and sold.")
        String base = "";

        @Option(names = "--quote", required = true, paramLabel = "ASSET", description = "What prices are in.")
        String quote = "";

        @Option(names = "--tick-size", required = true, paramLabel = "X", description = "The step of prices.")
        String tick = "";

        @Option(names = "--lot-size", required = true, paramLabel = "X", description = "The step of quantities.")
        String lot = "";

        @Option(names = "--maker-fee-bps", paramLabel = "N", description = "Default: 0.")
        int makerBps;

        @Option(names = "--taker-fee-bps", paramLabel = "N", description = "Default: 0.")
        int takerBps;

        @Option(
                names = "--market-band-bps",
                paramLabel = "N",
                description = "How far a market order may move the price. Default: ${DEFAULT-VALUE}.")
        int bandBps = Pair.DEFAULT_MARKET_BAND_BPS;

        @Mixin
        Guards guards = new Guards();

        @Mixin
        Reference reference = new Reference();

        @Option(
                names = "--state",
                paramLabel = STATES,
                description = "Default: open. Start in an auction, so that no single order sets the first price.")
        String state = "open";

        @Override
        void run(BlockingClient client) {
            Listing listing = client.markets().listing();
            Asset baseAsset = asset(listing, base);
            Asset quoteAsset = asset(listing, quote);
            BigDecimal lotSize = size("--lot-size", lot);
            long lotUnits = lotUnits(baseAsset, lotSize);
            long tickLotUnits = tickLotUnits(quoteAsset, size("--tick-size", tick), lotSize);
            Pair pair = new Pair(
                    0,
                    name,
                    baseAsset.id(),
                    quoteAsset.id(),
                    lotUnits,
                    tickLotUnits,
                    bps(makerBps),
                    bps(takerBps),
                    bps(bandBps),
                    0);
            Protection start =
                    Protection.NONE.with(Breaker.forNewPairs(dir.open().file().test()));
            Pair terms = pair.withState(state(state)).withProtection(guards.of(pair.withProtection(start), listing));
            operate(client, reference.addTo(new ListPair(terms), terms, listing));
        }

        private static Asset asset(Listing listing, String name) {
            return listing.assets().stream()
                    .filter(asset -> asset.name().equalsIgnoreCase(name))
                    .findFirst()
                    .orElseThrow(() ->
                            new CommandException("there is no asset " + name + "; list it with kestrel asset add"));
        }
    }

    @Command(name = "list", description = "Prints the pairs as CSV, with their fees, states and protection.")
    static final class ListAll extends OperatorCommand {
        private static final String HEADER =
                "pair,base,quote,tick_size,lot_size,maker_fee_bps,taker_fee_bps,market_band_bps,state,shard,collar_bps,min_value,max_quantity"
                        + ",breaker_bps,breaker_window_ms,breaker_pause_ms,paused_until_us";

        @Override
        void run(BlockingClient client) {
            Listing listing = client.markets().listing();
            Map<Integer, Long> pauses = client.pauses();
            try (CsvOutput out = CsvOutput.toStandardOutput(HEADER)) {
                for (Pair pair : listing.latestPairs()) {
                    out.text(pair.name())
                            .text(listing.assets().get(pair.base()).name())
                            .text(listing.assets().get(pair.quote()).name());
                    out.decimal(listing.tickSize(pair)).decimal(listing.lotSize(pair));
                    out.number(pair.makerFeeBps()).number(pair.takerFeeBps()).number(pair.marketBandBps());
                    long pausedUntil = pauses.getOrDefault(pair.id(), 0L);
                    PairState state = Phase.shown(pair, pauses.containsKey(pair.id()));
                    out.text(Words.of(state)).number(pair.shard());
                    out.number(pair.protection().collarBps())
                            .decimal(listing.minValue(pair))
                            .decimal(listing.maxQuantity(pair));
                    Breaker breaker = pair.protection().breaker();
                    out.number(breaker.bps()).number(breaker.windowMillis()).number(breaker.pauseMillis());
                    (pausedUntil == 0 ? out.empty() : out.number(pausedUntil)).endRow();
                }
            }
        }
    }

    @Command(name = "fees", description = "Sets a pair's fees for every later trade, those of resting orders included.")
    static final class Fees extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "The pair.")
        String name = "";

        @Option(names = "--maker-fee-bps", required = true, paramLabel = "N", description = "From 0 to 10000.")
        int makerBps;

        @Option(names = "--taker-fee-bps", required = true, paramLabel = "N", description = "From 0 to 10000.")
        int takerBps;

        @Override
        void run(BlockingClient client) {
            operate(
                    client,
                    new SetFees(Arguments.pair(client.markets().listing(), name).id(), bps(makerBps), bps(takerBps)));
        }
    }

    @Command(
            name = "protect",
            description = "Sets a pair's breaker, reference price, collar, smallest value or largest quantity.",
            sortOptions = false)
    static final class Protect extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "The pair.")
        String name = "";

        @Mixin
        Guards guards = new Guards();

        @Mixin
        Reference reference = new Reference();

        @Override
        void run(BlockingClient client) {
            if (guards.isEmpty() && reference.price == null) {
                throw new CommandException(
                        "give --collar-bps, --min-value, --max-quantity, --reference-price or a --breaker option");
            }
            Listing listing = client.markets().listing();
            Pair pair = Arguments.pair(listing, name);
            operate(
                    client,
                    guards.isEmpty()
                            ? new SetReference(pair.id(), reference.ticks(pair, listing))
                            : reference.addTo(guards.changeOf(pair, listing), pair, listing));
        }
    }

    @Command(
            name = "state",
            description = "Changes what a pair takes. Resting orders stay, and cancels always work.",
            footer = {
                "",
                "  auction      collects orders, which trade at one price on a move to open or post-only",
                "  post-only    takes only new post_only orders",
                "  cancel-only  rejects orders and replaces",
                "  halted       refuses them, so that clients may send them again later"
            })
    static final class State extends OperatorCommand {
        @Parameters(index = "0", paramLabel = "NAME", description = "The pair.")
        String name = "";

        @Parameters(index = "1", paramLabel = "STATE", description = STATES)
        String state = "";

        @Mixin
        Reference reference = new Reference();

        @Override
        void run(BlockingClient client) {
            Listing listing = client.markets().listing();
            Pair pair = Arguments.pair(listing, name);
            operate(client, reference.addTo(new SetPairState(pair.id(), state(state)), pair, listing));
        }
    }

    @Command(name = "relist", description = "Cancels all of a pair's orders, and gives it a new tick or lot.")
    static final class Relist extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "The pair.")
        String name = "";

        @Option(names = "--tick-size", paramLabel = "X", description = "The new step of prices.")
        @Nullable
        String tick;

        @Option(names = "--lot-size", paramLabel = "X", description = "The new step of quantities.")
        @Nullable
        String lot;

        @Override
        void run(BlockingClient client) {
            if (tick == null && lot == null) {
                throw new CommandException("give --tick-size, --lot-size or both");
            }
            Listing listing = client.markets().listing();
            Pair pair = Arguments.pair(listing, name);
            BigDecimal tickSize = tick == null ? listing.tickSize(pair) : size("--tick-size", tick);
            BigDecimal lotSize = lot == null ? listing.lotSize(pair) : size("--lot-size", lot);
            operate(
                    client,
                    new RelistPair(
                            pair.id(),
                            lotUnits(listing.assets().get(pair.base()), lotSize),
                            tickLotUnits(listing.assets().get(pair.quote()), tickSize, lotSize)));
        }
    }

    @Command(
            name = "delist",
            description =
                    "Cancels all of a pair's orders, and ends it. Its trades stay, and pair add can bring it back.")
    static final class Delist extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "The pair.")
        String name = "";

        @Override
        void run(BlockingClient client) {
            operate(
                    client,
                    new DelistPair(
                            Arguments.pair(client.markets().listing(), name).id()));
        }
    }
}
