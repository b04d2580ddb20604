package kestrel.audit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import kestrel.cluster.CommandException;
import kestrel.funds.FundsMachine;
import kestrel.funds.changes.ChangeText;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.log.ForeignDataException;
import kestrel.log.LoneFile;
import kestrel.log.SnapshotFile;
import kestrel.log.SnapshotHeader;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.OrderMachine;
import kestrel.runtime.FolderDisk;
import kestrel.settlement.SettlementMachine;
import org.jspecify.annotations.Nullable;

/** Prints any service's segment or snapshot from the file alone. */
public final class FileDump {
    private static final Pattern SERVICE = Pattern.compile("funds-[0-9]{1,3}|shard-[0-9]{1,4}|transfers|settlement");

    private final String service;
    private final Consumer<String> lines;
    private final Consumer<String> indented;

    private FileDump(String service, Consumer<String> lines) {
        this.service = service;
        this.lines = lines;
        indented = line -> lines.accept("  " + line);
    }

    /** Throws {@link CommandException}, after printing what comes before the damage, if the file cannot be read. */
    public static void print(Path file, @Nullable String service, Consumer<String> lines) {
        Path folder = file.toAbsolutePath().normalize().getParent();
        if (folder == null || !Files.isRegularFile(file)) {
            throw new CommandException(
                    "cannot read " + file + ": " + (Files.exists(file) ? "it is not a file" : "no such file"));
        }
        String name = String.valueOf(file.getFileName());
        if (!name.endsWith(".segment") && !name.endsWith(".snapshot")) {
            throw new CommandException(file + " is not a .segment or .snapshot file");
        }
        String owner = service != null
                ? service
                : String.valueOf(folder.getFileName()).replace("ledger", ServiceNames.SETTLEMENT);
        if (!SERVICE.matcher(owner).matches()) {
            throw new CommandException(
                    "say whose file " + file + " is with --service: funds-N, shard-N, transfers or settlement");
        }
        try {
            Folder files = LoneFile.folder(FolderDisk.readOnly(folder), name);
            lines.accept("service=" + owner + " cluster=" + files.clusterId());
            FileDump dump = new FileDump(owner, lines);
            if (name.endsWith(".segment")) {
                dump.segment(files, name);
            } else {
                dump.snapshot(files, name);
            }
        } catch (MalformedException | ForeignDataException | IllegalStateException | IndexOutOfBoundsException e) {
            throw new CommandException("cannot read " + file + " as a file of " + owner + ": " + e.getMessage(), e);
        }
    }

    private void segment(Folder folder, String name) {
        long rest = LoneFile.readSegment(folder, name, (entry, position) -> {
            lines.accept("entry position=%d %s".formatted(position, stamp(entry.stamp())));
            if (service.startsWith("funds")) {
                batch(entry.payload());
            } else if (service.startsWith("shard")) {
                results(entry.payload());
            } else if (service.equals(ServiceNames.TRANSFERS)) {
                slice(entry.payload(), "");
            } else {
                new LedgerReader().wrap(entry.payload()).visit(entry.stamp(), this::settled);
            }
        });
        lines.accept(
                rest == 0
                        ? "end"
                        : "end; the " + rest
                                + " bytes that follow are not valid entries: damage, a torn write, or an earlier use of the file");
    }

    private void batch(Decoder payload) {
        BatchReader batch = new BatchReader().read(payload, new FeedbackCursors(List.of()));
        for (int lane = 0; lane < batch.laneLimit(); lane++) {
            slice(batch.slice(lane), "lane " + lane + ": ");
        }
        if (!service.equals(ServiceNames.ORDER)) {
            ChangeText.print(batch.body(), indented);
        } else {
            OrderMachine.batchStamps(batch.body()).forEach(own -> indented.accept("orders the batch " + stamp(own)));
        }
    }

    private void slice(Decoder payload, String prefix) {
        SliceReader slice = new SliceReader().wrap(payload);
        while (slice.hasNext()) {
            indented.accept(prefix
                    + switch (slice.next()) {
                        case REQUEST -> slice.request;
                        case TRANSFER -> transfer(slice.transfer);
                        case OPERATION -> slice.operated();
                        case RESUME -> "resume";
                        case END_PAUSE ->
                            "end the pause of pair " + slice.prompt().pair();
                        case END_EXPIRED -> "end expired orders";
                        case VALUE_LIMIT, NUMBERED_LIMIT -> slice.valueLimit();
                        case PROMPT -> slice.prompt();
                        case STOPGAP -> "stopgap " + slice.stopgap().operation();
                        case STRANDED -> "stranded " + slice.stranded();
                        default -> slice.pair();
                    });
        }
    }

    private static String describeCross(ResultReader result) {
        return " in the uncross with pair_seq=%d of pair=%d taker_account=%d taker_order=%d maker_released=%d"
                .formatted(
                        result.pairSeq,
                        result.request.pair,
                        result.request.account,
                        result.request.clientOrderId,
                        result.trade.makerReleased);
    }

    private void results(Decoder payload) {
        ResultReader result = new ResultReader().wrap(payload);
        Trade trade = result.trade;
        if (result.isContinued()) {
            indented.accept("continued " + result.request + " pair_seq=" + result.pairSeq);
        }
        while (result.hasNext()) {
            indented.accept(
                    switch (result.next()) {
                        case REQUEST -> result.request + " pair_seq=" + result.pairSeq;
                        case TRADE ->
                            "  trade trade_seq=%d maker_account=%d maker_order=%d price=%d quantity=%d maker_fee=%d taker_fee=%d released=%d"
                                            .formatted(
                                                    trade.tradeSeq,
                                                    trade.makerAccount,
                                                    trade.makerOrder,
                                                    trade.price,
                                                    trade.quantity,
                                                    trade.makerFee,
                                                    trade.takerFee,
                                                    trade.takerReleased)
                                    + (trade.rebate == 0 ? "" : " rebate=" + trade.rebate)
                                    + (trade.inUncross ? describeCross(result) : "");
                        case PHASE -> result.phase().toString();
                        case PROMPT ->
                            result.restUntilMicros != 0
                                    ? "stops of pair " + result.restingPair + " rest until " + result.restUntilMicros
                                    : result.cascade == null ? "prompt answered" : result.cascade.toString();
                        case LADDER -> "  " + result.ladder;
                        case RESTING ->
                            "  %s quantity=%d released=%d"
                                    .formatted(
                                            result.waits() ? "waiting" : "resting", result.quantity, result.released);
                        default ->
                            "  done account=%d id=%d %s released=%d"
                                    .formatted(
                                            result.account,
                                            result.clientOrderId,
                                            Words.of(result.outcome),
                                            result.released);
                    });
        }
    }

    private void settled(long stamp, LedgerRecord kind, LedgerReader record) {
        LedgerTrade trade = record.trade;
        indented.accept(
                switch (kind) {
                    case TRADE ->
                        "trade pair=%d pair_seq=%d trade_seq=%d maker_account=%d maker_order=%d taker_account=%d taker_order=%d taker_side=%s price=%d quantity=%d"
                                .formatted(
                                        trade.pair,
                                        trade.pairSeq,
                                        trade.tradeSeq,
                                        trade.makerAccount,
                                        trade.makerOrder,
                                        trade.takerAccount,
                                        trade.takerOrder,
                                        Words.of(trade.takerSide),
                                        trade.price,
                                        trade.quantity);
                    case TRANSFER -> transfer(record.transfer);
                    case PAIR -> record.pair().toString();
                    case OPERATION -> record.operated().toString();
                });
        record.postings((account, asset, units) ->
                indented.accept("  posting account=%d asset=%d units=%d".formatted(account, asset, units)));
    }

    private void snapshot(Folder folder, String name) {
        SnapshotHeader header = SnapshotFile.header(folder, name);
        lines.accept("snapshot position=%d %s upstream=%s"
                .formatted(
                        header.output().position(),
                        stamp(header.stamp()),
                        header.inputs().stream().map(Cursor::position).toList()));
        if (service.equals(ServiceNames.ORDER)) {
            SnapshotFile.load(folder, name, OrderMachine::new)
                    .machine()
                    .lastStamps()
                    .forEach(last -> lines.accept("ordered " + stamp(last)));
        } else if (service.startsWith("funds")) {
            int partition = Integer.parseInt(service.substring(service.indexOf('-') + 1));
            FundsMachine funds = SnapshotFile.load(folder, name, memory -> new FundsMachine(memory, partition))
                    .machine();
            Optional.ofNullable(funds.venue()).ifPresent(venue -> ChangeText.print(venue, lines));
            funds.forEachBalance(balance -> lines.accept(balance.toString()));
            funds.forEachOpenOrder(order -> lines.accept(order.toString()));
        } else if (service.startsWith("shard")) {
            MatchingMachine shard =
                    SnapshotFile.load(folder, name, MatchingMachine::new).machine();
            shard.pairs().forEach(pair -> sequences(pair, shard.lastPairSeq(pair.id()), shard.lastTradeSeq(pair.id())));
            shard.forEachOrder(order -> lines.accept(order.toString()));
        } else if (service.equals(ServiceNames.SETTLEMENT)) {
            SettlementMachine settlement = SnapshotFile.load(folder, name, memory -> new SettlementMachine(memory, 1))
                    .machine();
            settlement.pairs().forEach(pair -> lines.accept(pair + " trade_seq=" + settlement.lastTradeSeq(pair.id())));
            settlement.forEachBalance((account, asset, total) ->
                    lines.accept("balance account=%d asset=%d total=%d".formatted(account, asset, total)));
        } else {
            SnapshotFile.verify(folder, name);
        }
        lines.accept("end");
    }

    private void sequences(Pair pair, long pairSeq, long tradeSeq) {
        lines.accept(pair + " pair_seq=" + pairSeq + " trade_seq=" + tradeSeq);
    }

    private static String transfer(Transfer transfer) {
        return "transfer account=%d asset=%d units=%d".formatted(transfer.account, transfer.asset, transfer.units)
                + (transfer.keyId.isEmpty() ? "" : " key=" + transfer.keyId);
    }

    private static String stamp(long stamp) {
        return "time=%s partition=%d"
                .formatted(Instant.EPOCH.plus(Stamp.micros(stamp), ChronoUnit.MICROS), Stamp.partition(stamp));
    }
}
