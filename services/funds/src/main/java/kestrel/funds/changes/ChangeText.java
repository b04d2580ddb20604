package kestrel.funds.changes;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Listing;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Venue;
import kestrel.protocol.Words;
import kestrel.protocol.payout.Payout;

/** Spells out a batch's body for people, with the numbers that {@link Change} lists. Keys appear without their hashes. */
public final class ChangeText {
    private ChangeText() {}

    public static void print(Decoder body, Consumer<String> lines) {
        while (body.hasRemaining()) {
            int code = body.u8();
            if (code >= Change.FIRST_SHARD_CODE) {
                lines.accept("accepted " + (code - Change.FIRST_SHARD_CODE));
            } else {
                print(Change.read(code, body), body, lines);
            }
        }
    }

    public static void print(Venue venue, Consumer<String> lines) {
        Listing listing = venue.listing();
        lines.accept("venue version=%d partitions=%d shards=%d frozen=%s"
                .formatted(venue.version(), listing.partitions(), listing.shards(), venue.frozen()));
        Stream.of(listing.assets(), listing.pairs(), venue.keys(), List.of(venue.placement()))
                .flatMap(List::stream)
                .forEach(part -> lines.accept("  " + part));
    }

    private static void print(Change change, Decoder body, Consumer<String> lines) {
        StringBuilder line = new StringBuilder(Words.of(change));
        switch (change) {
            case CONFIGURED -> {
                print(Replayer.readVenue(body), lines);
                return;
            }
            case CHUNK_STARTED ->
                line.append(" batch=%s hash=%s key=%s".formatted(body.text(), body.text(), body.text()));
            case TAPE_APPENDED -> line.append(" %d bytes=%d".formatted(body.count(), body.blob().length));
            case RENAMED -> line.append(' ').append(body.count()).append(' ').append(RequestOptions.readLabel(body));
            case IDENTIFIED -> line.append(' ').append(body.signed());
            case IDENTIFIED_AND_NAMED -> line.append(" %d check=%d".formatted(body.signed(), body.i32()));
            case LADDER_CHANGED -> {
                LadderChange ladder = new LadderChange().readResult(body);
                line.append(" account=%d pair=%d %s".formatted(ladder.account, ladder.pair, Words.of(ladder.cause)));
            }
            case PAYOUTS_READ -> line.append(" bytes=").append(body.blob().length);
            case BOOKING_OWED ->
                line.append(' ').append(body.varint()).append(' ').append(Payout.readAll(body));
            case REBOOKED -> line.append(' ').append(body.varint());
            default -> {
                for (int i = 0; i < change.numbers; i++) {
                    boolean signed =
                            (change == Change.POSTED && i == 2) || (change == Change.RESULTS_APPLIED && i == 1);
                    line.append(' ').append(signed ? body.signed() : body.varint());
                }
            }
        }
        lines.accept(line.toString());
    }
}
