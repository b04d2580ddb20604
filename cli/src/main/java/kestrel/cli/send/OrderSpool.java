package kestrel.cli.send;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import kestrel.cli.input.OrderRow;
import kestrel.cluster.CommandException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.RequestCodec;

/**
 * Checked rows in a nameless temporary file, about 15 bytes each. What is sent is then exactly what was checked, even
 * from a pipe, in bounded memory, and the sending thread parses no text. Add every row, rewind, then read.
 */
final class OrderSpool implements AutoCloseable {
    private static final int BLOCK_BYTES = 64 * 1024;
    private static final Reason[] REASONS = Reason.values();

    private final FileChannel file;
    private final RequestCodec codec = RequestCodec.forSent();
    private final Encoder block = new Encoder(2 * BLOCK_BYTES);
    private final Decoder unread = new Decoder();
    private long timeMicros;
    private long rows;
    private long rowsRead;

    OrderSpool() {
        try {
            file = FileChannel.open(Files.createTempFile("kestrel-", ".orders"), READ, WRITE, DELETE_ON_CLOSE);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    long rows() {
        return rows;
    }

    void add(OrderRow row) {
        block.signed(row.timeMicros - timeMicros).signed(row.graceMillis).flag(row.rejection != null);
        if (row.rejection != null) {
            block.code(row.rejection).text(row.unknownPair);
        }
        row.request.number = ++rows;
        codec.write(row.request, block);
        timeMicros = row.timeMicros;
        if (block.size() >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    void rewind() {
        writeBlock();
        codec.reset();
        timeMicros = 0;
        try {
            file.position(0);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    boolean next(OrderRow row) {
        if (rowsRead == rows) {
            return false;
        }
        if (!unread.hasRemaining()) {
            readBlock();
        }
        rowsRead++;
        timeMicros += unread.signed();
        row.timeMicros = timeMicros;
        row.graceMillis = unread.signed();
        row.rejection = unread.flag() ? unread.code(REASONS) : null;
        if (row.rejection != null) {
            row.unknownPair = unread.text();
        }
        codec.read(unread.u8(), unread, row.request);
        return true;
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private void writeBlock() {
        try {
            DataOutputStream out = new DataOutputStream(Channels.newOutputStream(file));
            out.writeInt(block.size());
            out.write(block.array(), 0, block.size());
            block.clear();
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private void readBlock() {
        try {
            DataInputStream in = new DataInputStream(Channels.newInputStream(file));
            block.clear().reserve(in.readInt());
            in.readFully(block.array(), 0, block.size());
            unread.wrap(block);
        } catch (IOException e) {
            throw failed(e);
        }
    }

    private static CommandException failed(IOException cause) {
        return CommandException.cannot("use a temporary file in", System.getProperty("java.io.tmpdir"), cause);
    }
}
