package kestrel.web;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.client.Markets;
import kestrel.history.OrderEvent;
import kestrel.history.OrderEvents;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Key;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;

/**
 * A page of the feed of orders: the accepted requests of a key's accounts, and their events. It has a stretch of each shard's log, so
 * it is in order within a pair.
 */
record OrderFeed(List<Piece> pieces, String cursor, boolean hasMore) implements Calls.Body {
    /** Of the shards' logs. The answer is about ten times as long. */
    private static final int PAGE_BYTES = 48 * 1024;

    /** One entry's events. With none, it stands for what the shard's record lacks before the stamp. */
    private record Piece(int shard, long stamp, List<OrderEvent> events) {}

    /** Each shard gets an equal part of the page, and those that have more then share what is left. It blocks. */
    static Optional<Calls.Body> read(LedgerSource source, Key key, SignedCursor from, int shards, String secret) {
        Accounts accounts = Accounts.range(key.firstAccount(), key.lastAccount());
        List<Long> positions = new ArrayList<>(from.positions());
        positions.addAll(Collections.nCopies(shards - positions.size(), 0L));
        SignedCursor next = new SignedCursor(from.history(), positions, from.sinceStamp());
        Set<Integer> unfinished = IntStream.range(0, shards).boxed().collect(Collectors.toCollection(TreeSet::new));
        List<Piece> pieces = new ArrayList<>();
        OrderEvents reader = new OrderEvents();
        int room = PAGE_BYTES;
        for (int round = 0; round < 2 && room > PAGE_BYTES / 4 && !unfinished.isEmpty(); round++) {
            Search search = Search.eventsOf(accounts, Math.ceilDiv(room, unfinished.size()))
                    .forKey(key.id());
            Optional<Map<Integer, Page>> pages = source.shardPages(
                    unfinished.stream().collect(Collectors.toMap(shard -> shard, shard -> next.resume(search, shard))));
            if (pages.isEmpty()) {
                return Optional.empty();
            }
            // Entries are not split, so a few large ones can fill the page. The others then come first in the next.
            for (var answer : pages.get().entrySet().stream()
                    .sorted(Map.Entry.comparingByValue(Comparator.comparingLong(OrderFeed::firstStamp)))
                    .toList()) {
                int shard = answer.getKey();
                if (room > 0) {
                    for (Page.Found entry : answer.getValue().entries()) {
                        room -= entry.payload().size();
                        List<OrderEvent> events =
                                reader.of(entry.stamp(), entry.read(), (account, _) -> accounts.contains(account));
                        // The trades in a later piece of an uncross have the time of its start.
                        List<OrderEvent> wanted = events.stream()
                                .filter(event -> event.timeMicros >= Stamp.micros(from.sinceStamp()))
                                .toList();
                        if (events.isEmpty() || !wanted.isEmpty()) {
                            pieces.add(new Piece(shard, entry.stamp(), wanted));
                        }
                    }
                    positions.set(shard, answer.getValue().reached());
                    if (answer.getValue().next() == Page.END) {
                        unfinished.remove(shard);
                    }
                }
            }
        }
        pieces.sort(Comparator.comparingLong(Piece::stamp));
        return Optional.of(new OrderFeed(pieces, next.text(secret), !unfinished.isEmpty()));
    }

    @Override
    public void accept(Markets markets, Json out) {
        if (pieces.stream()
                .flatMap(piece -> piece.events.stream())
                .anyMatch(event -> event.pair >= markets.listing().pairs().size())) {
            throw new HttpError(503, "not_ready", "the gateway has not had the latest listing; send the same again");
        }
        out.name("events").array();
        for (Piece piece : pieces) {
            piece.events.forEach(event -> write(event, markets, out.object()));
            if (piece.events.isEmpty()) {
                out.object().text("event", "gap").number("time_us", Stamp.micros(piece.stamp));
                Reports.writePairs(piece.shard, markets, out).endObject();
            }
        }
        out.endArray().text("cursor", cursor).flag("more", hasMore);
    }

    private static long firstStamp(Page page) {
        return page.entries().isEmpty() ? 0 : page.entries().getFirst().stamp();
    }

    private static void write(OrderEvent event, Markets markets, Json out) {
        out.word("event", event.kind).number("time_us", event.timeMicros);
        out.number("account", event.account).number("client_order_id", event.clientOrderId);
        out.text("pair", markets.pair(event.pair).name()).number("pair_seq", event.pairSeq);
        if (event.side != null) {
            out.word("side", event.side);
        }
        switch (event.kind) {
            case ACCEPTED -> RequestTerms.write(Objects.requireNonNull(event.request), markets, out);
            case RESTING, WAITING, TRIGGERED ->
                Reports.writeTerms(event.pair, event.price, event.quantity, markets, out);
            case FILL -> {
                Reports.writeTerms(event.pair, event.price, event.quantity, markets, out);
                Reports.writeFill(
                        event.pair,
                        Objects.requireNonNull(event.side),
                        event.tradeSeq,
                        event.maker,
                        event.fee,
                        markets,
                        out);
                Reports.writeRebate(event.pair, event.side, event.rebate, markets, out);
                out.number("history", markets.listing().historyAt(event.timeMicros));
            }
            case DONE -> out.word("reason", Objects.requireNonNull(event.outcome));
        }
        if (event.publicId != 0) {
            out.number("public_id", event.publicId);
        }
        if (event.levelPrice > 0) {
            out.amount("level_price", event.levelPrice, markets.tickSize(event.pair));
        }
        Reports.markUncross(event.inUncross, out);
        if (event.trip != null) {
            out.word("removal", event.trip);
        }
        if (event.kind != OrderEvent.Kind.ACCEPTED && event.order != null) {
            Reports.writeProgress(event.order, event.pair, markets, out);
        }
        if (event.detail != null) {
            out.word("detail", event.detail);
        }
        out.endObject();
    }
}
