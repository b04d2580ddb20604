package kestrel.cli.read;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.function.Function;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.cluster.Progress;
import kestrel.protocol.Listing;
import kestrel.protocol.Words;
import kestrel.protocol.funds.OpenOrder;
import org.jspecify.annotations.Nullable;

/**
 * Prints open orders, with the columns of their conditions if any order has some. Scripts compare a list of plain orders whole, so it
 * keeps its six columns. The header comes first, and so plain rows are held back until the columns are known.
 */
final class OpenOrderRows implements AutoCloseable {
    static final String HEADER = "account,client_order_id,pair,side,price,quantity";

    private static final String NO_CONDITIONS = ",".repeat(Columns.CONDITIONS.split(",", -1).length);

    private final Listing listing;
    private final Function<String, CsvOutput> open;
    private final ByteArrayOutputStream piece = new ByteArrayOutputStream();
    private final ArrayDeque<String> heldPieces = new ArrayDeque<>();
    private final CsvOutput held = CsvOutput.toMemory(piece);
    private final Progress progress = new Progress("orders", 0);
    private Columns columns;
    private @Nullable CsvOutput wide;
    private long rows;

    /** @param open makes the output, given its header */
    OpenOrderRows(Listing listing, Function<String, CsvOutput> open) {
        this.listing = listing;
        this.open = open;
        columns = new Columns(listing, held);
    }

    void add(OpenOrder order) {
        CsvOutput out = wide == null && order.state().conditions().isNone() ? held : widen();
        out.number(order.account()).number(order.clientOrderId());
        columns.pair(order.pair()).text(Words.of(order.side()));
        columns.priceAndQuantity(order.pair(), order.price(), order.quantity());
        if (wide != null) {
            columns.conditions(order.pair(), order.state());
        }
        out.endRow();
        if (piece.size() > 0) {
            holdPiece();
        }
        if (++rows % 4096 == 0) {
            progress.update(rows);
        }
    }

    /** Settles on all the columns, and returns the output. */
    CsvOutput widen() {
        if (wide == null) {
            wide = release(HEADER + "," + Columns.CONDITIONS, NO_CONDITIONS);
            columns = new Columns(listing, wide);
        }
        return wide;
    }

    @Override
    public void close() {
        (wide == null ? release(HEADER, "") : wide).close();
    }

    private CsvOutput release(String header, String rowEnd) {
        held.flush();
        holdPiece();
        CsvOutput out = open.apply(header);
        while (!heldPieces.isEmpty()) {
            piece.writeBytes(heldPieces.remove().replace("\n", rowEnd + "\n").getBytes(StandardCharsets.UTF_8));
            out.append(piece);
            piece.reset();
        }
        return out;
    }

    private void holdPiece() {
        heldPieces.add(piece.toString(StandardCharsets.UTF_8));
        piece.reset();
    }
}
