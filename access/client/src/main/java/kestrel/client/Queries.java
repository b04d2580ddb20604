package kestrel.client;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.Listing;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.Stopgap;
import org.jspecify.annotations.Nullable;

/** Reads that span pages or partitions. */
final class Queries {
    private record Page<T>(List<T> rows, int nextCursor) {}

    private interface Pages<T> {
        CompletableFuture<Page<T>> read(int partition, int cursor);
    }

    private final Calls calls;
    private final Supplier<Listing> listing;

    Queries(Calls calls, Supplier<Listing> listing) {
        this.calls = calls;
        this.listing = listing;
    }

    CompletableFuture<List<Balance>> balances(long account) {
        return calls.make(ownerOf(account), id -> new Call.ReadBalances(id, account), Reply.Balances.class)
                .thenApply(Reply.Balances::rows);
    }

    CompletableFuture<Fate> fate(long account, long clientOrderId, boolean ofRepeat) {
        return fate(account, clientOrderId, ofRepeat, 0);
    }

    CompletableFuture<Fate> fate(long account, long clientOrderId, boolean ofRepeat, int origin) {
        return fate(account, id -> new AccountCall.ReadFate(id, account, clientOrderId, ofRepeat, origin, 0));
    }

    CompletableFuture<Fate> fateOfFirst(Request repeated) {
        long account = repeated.account;
        long clientOrderId = repeated.clientOrderId;
        int origin = repeated.origin();
        int pair = Quotes.pairOf(repeated);
        return fate(account, id -> new AccountCall.ReadFate(id, account, clientOrderId, true, origin, 0, pair));
    }

    CompletableFuture<Fate> fate(long account, LongFunction<Call> read) {
        return calls.make(ownerOf(account), read, AccountReply.FateOf.class).thenApply(AccountReply.FateOf::fate);
    }

    CompletableFuture<Long> lastQuoteNumber(long account, int pair) {
        return calls.make(
                        ownerOf(account),
                        id -> new AccountCall.ReadLastQuote(id, account, pair),
                        AccountReply.LastQuote.class)
                .thenApply(AccountReply.LastQuote::number);
    }

    CompletableFuture<AccountOrders> openOrders(long account, int pair, IntPredicate hasRoom, Runnable onPutOff) {
        return calls.readOrders(
                        ownerOf(account), id -> new AccountCall.ReadOrders(id, account, pair), hasRoom, onPutOff)
                .thenApply(all -> {
                    all.rows().sort(Comparator.comparingLong(OpenOrder::clientOrderId));
                    return new AccountOrders(
                            all.cursor().inHistory(listing.get().history()), all.rows());
                });
    }

    CompletableFuture<AccountReply.Fills> fills(long account, int limit, FillsMark from) {
        return calls.make(
                ownerOf(account),
                id -> new AccountCall.ReadFills(id, account, Math.max(0, limit), from),
                AccountReply.Fills.class);
    }

    /** Adds pages to {@code rows} until it has {@code limit}, or the account has no more. */
    CompletableFuture<List<Fill>> fills(long account, int limit, FillsMark from, List<Fill> rows) {
        return fills(account, limit - rows.size(), from).thenCompose(page -> {
            rows.addAll(page.rows());
            return page.next() == null || rows.size() >= limit
                    ? CompletableFuture.completedFuture(rows)
                    : fills(account, limit, page.next(), rows);
        });
    }

    CompletableFuture<AccountReply.ClosedOrders> closedOrders(long account, int pair, int limit, FillsMark from) {
        return calls.make(
                ownerOf(account),
                id -> new AccountCall.ReadClosedOrders(id, account, pair, Math.max(0, limit), from),
                AccountReply.ClosedOrders.class);
    }

    /** The partitions that have not answered within a failover's time, while the gateway lacks one. */
    CompletableFuture<List<Integer>> absentPartitions() {
        List<CompletableFuture<Boolean>> answers = IntStream.range(0, partitions())
                .mapToObj(partition ->
                        calls.makeUnlessAway(partition, idleQuestion(partition)).exceptionally(_ -> true))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> IntStream.range(0, answers.size())
                        .filter(partition -> !answers.get(partition).join())
                        .boxed()
                        .toList());
    }

    CompletableFuture<Void> listBalances(IntPredicate partitions, Consumer<Balance> rows) {
        return list(
                partitions,
                rows,
                (partition, cursor) -> calls.make(
                                partition, id -> new Call.ListBalances(id, cursor), Reply.Balances.class)
                        .thenApply(page -> new Page<>(page.rows(), page.nextCursor())));
    }

    CompletableFuture<Void> listOrderPages(IntPredicate partitions, Consumer<AccountOrders> pages) {
        return list(partitions, pages, this::orderPage);
    }

    CompletableFuture<Void> listOrderPagesAtOnce(Accounts wanted, Consumer<AccountOrders> pages) {
        return list(
                partition -> wanted.mayBeIn(partition, listing.get()),
                pages,
                (partition, cursor) -> orderPage(partition, cursor == 0 ? Call.ListOrders.AT_ONCE : cursor));
    }

    private CompletableFuture<Page<AccountOrders>> orderPage(int partition, int cursor) {
        return calls.make(partition, id -> new Call.ListOrders(id, cursor), Reply.Orders.class)
                .thenApply(
                        page -> new Page<>(List.of(new AccountOrders(page.trueAt(), page.rows())), page.nextCursor()));
    }

    CompletableFuture<Map<Integer, Long>> pauses(boolean toAny) {
        return fromLeader(toAny, partition -> calls.make(partition, Call.ReadPauses::new, Reply.Pauses.class))
                .thenApply(pauses -> pauses.rows().stream()
                        .collect(Collectors.toUnmodifiableMap(
                                Reply.Pauses.Pause::pair, Reply.Pauses.Pause::endsAtMicros)));
    }

    CompletableFuture<Reply.Progress> progress() {
        return progress(_ -> true);
    }

    /** Of all partitions, if none is wanted. */
    CompletableFuture<Reply.Progress> progress(IntPredicate wanted) {
        return IntStream.range(0, partitions())
                .filter(wanted)
                .mapToObj(partition -> calls.make(partition, Call.ReadProgress::new, Reply.Progress.class))
                .reduce((one, other) -> one.thenCombine(other, Queries::merge))
                .orElseGet(this::progress);
    }

    CompletableFuture<Long> cancelOrdersOfKey(String keyId) {
        CompletableFuture<Long> all = CompletableFuture.completedFuture(0L);
        int asked = partitions();
        for (int partition = 0; partition < asked; partition++) {
            all = all.thenCombine(
                    calls.makeUnique(partition, id -> new Call.CancelKeyOrders(id, keyId), Reply.Cancelled.class),
                    (sum, part) -> sum + part.orders());
        }
        // A partition that was added meanwhile has taken some of the orders with it.
        return all.thenCompose(sum -> partitions() == asked
                ? CompletableFuture.completedFuture(sum)
                : cancelOrdersOfKey(keyId).thenApply(more -> sum + more));
    }

    CompletableFuture<Venue> operate(long operationId, Operation operation) {
        CompletableFuture<Venue> result = operateInFirst(operationId, operation);
        if (operation.onlyStops() && partitions() > 1) {
            stopIfHeldUp(operationId, operation, result);
        }
        return result;
    }

    /** Partition 0's, or another's while that is away. */
    CompletableFuture<Venue> venue() {
        CompletableFuture<Venue> result = venue(0, 0);
        for (int other = 1; other < partitions(); other++) {
            int partition = other;
            calls.ifHeldUpByAbsence(result, () -> {
                var _ = venue(partition, 0).thenAccept(result::complete);
            });
        }
        return result;
    }

    /** The call to partition 0 stays open beside this, so it gives the answer if that partition returns, and sets the time limit. */
    private void stopIfHeldUp(long operationId, Operation stop, CompletableFuture<Venue> result) {
        calls.ifHeldUpByAbsence(result, () -> {
            var _ = stopInOthers(operationId, stop).whenComplete((after, failure) -> {
                if (after != null) {
                    result.complete(after);
                } else if (failure != null
                        && failure.getCause() instanceof ClientException cause
                        && (cause.wasDeclined() || cause.reason() == Reason.FORBIDDEN)) {
                    result.completeExceptionally(failure);
                } else {
                    stopIfHeldUp(operationId, stop, result);
                }
            });
        });
    }

    /** Makes a {@link Stopgap}. The result is null unless every partition that runs obeys it, and the action needs no other. */
    private CompletableFuture<@Nullable Venue> stopInOthers(long operationId, Operation stop) {
        return venuesOfPresent().thenCompose(present -> {
            Venue known = present.values().stream().findFirst().orElse(null);
            if (known == null || present.containsKey(0) || !known.rulebook().includes(Rulebook.V0_8)) {
                return CompletableFuture.completedFuture(null);
            }
            boolean lacksNone = IntStream.range(0, known.ownership().partitions())
                    .noneMatch(partition -> stop.needs(partition, known) && !present.containsKey(partition));
            return askEach(present.keySet().stream(), id -> new Call.Operate(id, operationId, stop))
                    .thenCompose(answers -> {
                        answers.values().forEach(answer -> requireTaken((Reply.Decided) answer));
                        return lacksNone && answers.size() == present.size()
                                ? venue(present.firstKey(), 0).thenApply(after -> after)
                                : CompletableFuture.completedFuture(null);
                    });
        });
    }

    private CompletableFuture<SortedMap<Integer, Venue>> venuesOfPresent() {
        return askEach(IntStream.range(0, partitions()).boxed(), id -> new Call.ReadVenue(id, 0))
                .thenApply(answers -> {
                    SortedMap<Integer, Venue> venues = new TreeMap<>();
                    answers.forEach((partition, answer) -> venues.put(partition, ((Reply.Configured) answer).venue()));
                    return venues;
                });
    }

    /** The answers of those that are not away, by partition. */
    private CompletableFuture<Map<Integer, Reply>> askEach(Stream<Integer> partitions, LongFunction<Call> call) {
        Map<Integer, Reply> answers = new TreeMap<>();
        return CompletableFuture.allOf(partitions
                        .map(partition -> calls.askUnlessAway(partition, call).thenAccept(reply -> {
                            if (!(reply instanceof Reply.Failed)) {
                                answers.put(partition, reply);
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> answers);
    }

    private static void requireTaken(Reply.Decided decided) {
        if (decided.venueVersion() == Reply.Decided.DECLINED) {
            throw new ClientException(ClientException.DECLINED, decided.whyDeclined());
        }
    }

    private CompletableFuture<Venue> operateInFirst(long operationId, Operation operation) {
        return calls.make(0, id -> new Call.Operate(id, operationId, operation), Reply.Decided.class)
                .thenCompose(decided -> {
                    requireTaken(decided);
                    CompletableFuture<Venue> all = venue(0, decided.venueVersion())
                            .thenCompose(after -> CompletableFuture.allOf(IntStream.range(1, partitions())
                                            .mapToObj(partition -> obeys(
                                                    partition,
                                                    decided.venueVersion(),
                                                    !after.rulebook().includes(Rulebook.V0_7)
                                                            || operation.needs(partition, after)))
                                            .toArray(CompletableFuture<?>[]::new))
                                    .thenApply(_ -> after));
                    if (operation instanceof RelistPair || operation instanceof DelistPair) {
                        // This read waits for the shard, if that is up, so no later one shows the pair's orders.
                        all = all.thenCompose(venue -> calls.make(0, Call.ReadPauses::new, Reply.Pauses.class)
                                .thenApply(_ -> venue));
                    }
                    if (operation instanceof SetFrozen(long account, boolean frozen) && frozen) {
                        all = all.thenCompose(venue -> afterOwnerHas(account, venue));
                    }
                    return Calls.afterEffect(
                            operation instanceof ReverseTrade reversal
                                    ? all.thenCompose(venue -> afterBothHave(reversal, venue))
                                    : all);
                });
    }

    /** An account that is moving belongs to a partition that is not listed yet, and that cancels nothing until it is. */
    private CompletableFuture<Venue> afterOwnerHas(long account, Venue venue) {
        int owner = venue.ownership().partitionOf(account);
        if (owner >= venue.listing().partitions()) {
            return venue(0, venue.version() + 1).thenCompose(next -> afterOwnerHas(account, next));
        }
        return owner == 0
                ? CompletableFuture.completedFuture(venue)
                : venue(owner, venue.version()).thenApply(_ -> venue);
    }

    /**
     * Whatever an absent partition sends the shards later comes after what they have passed by now. From the rules of 0.7 they hold it
     * to the pair's state.
     */
    private CompletableFuture<?> obeys(int partition, long version, boolean isNeeded) {
        if (isNeeded) {
            return venue(partition, version);
        }
        return calls.makeUnlessAway(partition, id -> new Call.ReadVenue(id, version))
                .thenCompose(answered -> answered
                        ? CompletableFuture.completedFuture(true)
                        : progress(first -> first == 0).thenApply(_ -> true));
    }

    /** A partition answers no read of the two accounts until it has applied its part. */
    private CompletableFuture<Venue> afterBothHave(ReverseTrade reversal, Venue venue) {
        return balances(reversal.base().payer())
                .thenCombine(balances(reversal.base().receiver()), (_, _) -> venue);
    }

    CompletableFuture<Reply.Unbooked> rebook(int partition, boolean books, long from) {
        return calls.make(partition, id -> new Call.Rebook(id, books, from), Reply.Unbooked.class);
    }

    CompletableFuture<Venue> venue(int partition, long leastVersion) {
        return calls.make(partition, id -> new Call.ReadVenue(id, leastVersion), Reply.Configured.class)
                .thenApply(Reply.Configured::venue);
    }

    /** To the first partition's leader, or to any. An operator's change is done only once all have it. */
    CompletableFuture<Void> roundTrip(boolean toAny) {
        return fromLeader(toAny, this::roundTripTo);
    }

    private <V extends @Nullable Object> CompletableFuture<V> fromLeader(
            boolean any, IntFunction<CompletableFuture<V>> ask) {
        return IntStream.range(0, any ? partitions() : 1)
                .mapToObj(ask)
                .reduce((one, other) -> one.applyToEither(other, first -> first))
                .orElseThrow();
    }

    /** A question that waits for nothing. Being told no is an answer too. */
    private LongFunction<Call> idleQuestion(int partition) {
        long account = LongStream.iterate(Listing.FEE_ACCOUNT, each -> each + 1)
                .filter(each -> listing.get().partitionOf(each) == partition)
                .findFirst()
                .orElseThrow();
        return id -> new AccountCall.ReadFate(id, account, 0);
    }

    private CompletableFuture<Void> roundTripTo(int partition) {
        return calls.make(partition, idleQuestion(partition), AccountReply.FateOf.class)
                .handle((_, failure) -> {
                    if (failure != null
                            && failure.getCause() instanceof ClientException cause
                            && cause.reason() == null) {
                        throw cause;
                    }
                    return null;
                });
    }

    private IntSupplier ownerOf(long account) {
        return () -> listing.get().partitionOf(account);
    }

    private int partitions() {
        return listing.get().partitions();
    }

    private static Reply.Progress merge(Reply.Progress one, Reply.Progress other) {
        List<Long> stamps = IntStream.range(0, one.appliedStamps().size())
                .mapToObj(shard -> Math.max(
                        one.appliedStamps().get(shard), other.appliedStamps().get(shard)))
                .toList();
        return new Reply.Progress(
                one.callId(), stamps, one.settled() && other.settled(), Math.max(one.laneStamp(), other.laneStamp()));
    }

    private <T> CompletableFuture<Void> list(IntPredicate partitions, Consumer<T> rows, Pages<T> pages) {
        Pages<T> wanted = (partition, cursor) -> partitions.test(partition)
                ? pages.read(partition, cursor)
                : CompletableFuture.completedFuture(new Page<>(List.of(), 0));
        CompletableFuture<Void> done = new CompletableFuture<>();
        listFrom(0, wanted.read(0, 0), 0, rows, wanted, done);
        return done;
    }

    /** {@code partitionsBefore} is how many there were at the page before, or zero for the first. */
    private <T> void listFrom(
            int partition,
            CompletableFuture<Page<T>> asked,
            int partitionsBefore,
            Consumer<T> rows,
            Pages<T> pages,
            CompletableFuture<Void> done) {
        var _ = asked.thenAccept(page -> {
                    if (done.isDone()) {
                        return;
                    }
                    if (partitionsBefore != 0 && partitionsBefore != partitions()) {
                        throw new ClientException(
                                Reason.SHARD_RECOVERING, "a funds partition was added during the listing; list again");
                    }
                    boolean last = page.nextCursor == 0 && partition + 1 == partitions();
                    int nextPartition = page.nextCursor == 0 ? partition + 1 : partition;
                    CompletableFuture<Page<T>> next = last ? null : pages.read(nextPartition, page.nextCursor);
                    // Funds fills the next page while this one is used.
                    calls.sendNow();
                    page.rows.forEach(rows);
                    if (next == null) {
                        done.complete(null);
                    } else {
                        listFrom(nextPartition, next, partitions(), rows, pages, done);
                    }
                })
                .exceptionally(failure -> {
                    done.completeExceptionally(failure);
                    return null;
                });
    }
}
