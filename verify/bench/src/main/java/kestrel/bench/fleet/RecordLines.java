package kestrel.bench.fleet;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import kestrel.checker.spread.Outlets;
import kestrel.checker.spread.Recording;
import kestrel.checker.spread.Route;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;

/**
 * Opens the connections on which one machine of a distributed benchmark sends its recorded history to the checkers, one
 * for each stream, and closes them together.
 */
final class RecordLines implements Outlets, AutoCloseable {
    private final CheckPlan plan;
    private final String secret;
    private final List<Line> lines = new ArrayList<>();
    private boolean closed;

    RecordLines(CheckPlan plan, String secret) {
        this.plan = plan;
        this.secret = secret;
    }

    /** One of {@code ownRecordings}, which share half of the heap. Any further backlog goes to the temporary folder. */
    Recording newRecording(int number, int ownRecordings, LongSupplier directorsNanos) {
        return new Recording(
                number,
                plan.division(),
                () -> (directorsNanos.getAsLong() - plan.epochNanos()) / 1000,
                Runtime.getRuntime().maxMemory() / 2 / ownRecordings,
                Path.of(System.getProperty("java.io.tmpdir")));
    }

    @Override
    public OutputStream open(Route route) throws IOException {
        Address share = plan.shares().get(plan.division().readerOf(route));
        try {
            Line line = Line.greet(new Socket(share.host(), share.port()), secret, false);
            keep(line);
            line.send(new Encoder().code(route.kind()).varint(route.from()).varint(route.to()));
            return line.output();
        } catch (IOException e) {
            throw new IOException("cannot reach the checker at " + share + ": " + e.getMessage(), e);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        lines.forEach(Line::close);
    }

    private synchronized void keep(Line line) {
        lines.add(line);
        if (closed) {
            line.close();
        }
    }
}
