package kestrel.cli.machines;

import com.sun.management.ThreadMXBean;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import kestrel.bench.workload.AccountRange;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.ListingFiles;
import kestrel.client.Markets;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Call;
import kestrel.simulator.FixRecording;
import kestrel.simulator.TapedThread;
import kestrel.simulator.TapedThread.Event;

/**
 * Prints what a request costs a gateway's FIX thread, without its sockets. {@code verify/bench/time-fix} starts it twice: to record what
 * the thread gets from firms and from a simulated venue, and then to play that in a JVM that runs nothing else.
 */
public final class FixTimes {
    private static final Listing LISTING = ListingFiles.standard(400, 1, 40);
    private static final Event[] EVENTS = Event.values();
    private static final Duration TURN = Duration.ofNanos(200_000);
    private static final long RATE = 300_000;

    /** The first third is not timed, since the session's tables grow meanwhile. */
    private static final long REQUESTS = 900_000;

    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final int WARMING_PASSES = 2;
    private static final int TIMED_PASSES = 3;

    private final List<TapedFirm> firms = new ArrayList<>();
    private long startNanos = -1;
    private long nextTurnNanos;

    private FixTimes() {}

    /** Takes the tape's file. To record it, a workload, a kind of names, and the numbers of sessions and accounts follow. */
    public static void main(String[] args) throws IOException {
        if (args.length == 1) {
            play(Path.of(args[0]));
            return;
        }
        try (var tape = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(Path.of(args[0]))))) {
            TapedFirm.Names names = TapedFirm.Names.valueOf(args[2].toUpperCase(Locale.ROOT));
            new FixTimes().record(tape, Workload.parse(args[1]), names, Integer.parseInt(args[3]), Long.parseLong(args[4]));
        }
    }

    private void record(DataOutputStream tape, Workload workload, TapedFirm.Names names, int sessions, long accounts) {
        Population people = new Population(LISTING, accounts, LISTING.pairs().size());
        List<Call.Transfers.Row> deposits = new ArrayList<>();
        for (long account = 1; account <= accounts; account++) {
            people.holdings(
                    account, workload, (to, asset, units) -> deposits.add(new Call.Transfers.Row(to, asset, units)));
        }
        FixRecording recording = new FixRecording(LISTING, deposits, (event, value, frame) -> {
            try {
                tape.writeByte(event.ordinal());
                tape.writeLong(value);
                tape.writeInt(frame.length);
                tape.write(frame);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        TapedThread thread = recording.run(
                platform -> connect(platform, people, new TrafficPlan(workload, RATE, 1, 0), names, sessions),
                () -> firms.stream().mapToLong(firm -> firm.sent).sum(),
                REQUESTS,
                TURN);
        System.out.println("recorded: " + digestsOf(thread));
    }

    private Agent connect(Platform platform, Population people, TrafficPlan plan, TapedFirm.Names names, int sessions) {
        Markets markets = new Markets(LISTING);
        for (int i = 0; i < sessions; i++) {
            AccountRange range = people.accounts().part(i, sessions);
            firms.add(new TapedFirm(platform, new Traffic(people, range, plan), range, markets, names));
            var _ = platform.network().connect(FixRecording.ADDRESS, firms.getLast());
        }
        return this::send;
    }

    private long send(long nowNanos) {
        if (nowNanos >= nextTurnNanos) {
            nextTurnNanos = nowNanos + TURN.toNanos();
            if (startNanos >= 0) {
                firms.forEach(firm -> firm.sendUpTo(nowNanos - startNanos));
            } else if (firms.stream().allMatch(firm -> firm.isLoggedOn)) {
                startNanos = nowNanos;
            }
        }
        return nextTurnNanos;
    }

    private static void play(Path file) throws IOException {
        ThreadMXBean meter = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        byte[] frame = new byte[MAX_FRAME_BYTES];
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer tape = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()).load();
            for (int pass = 0; pass < WARMING_PASSES + TIMED_PASSES; pass++) {
                TapedThread thread = new TapedThread(LISTING, System::nanoTime);
                long first = playUpTo(REQUESTS / 3, tape.rewind(), thread, frame);
                long nanos = meter.getCurrentThreadCpuTime();
                long bytes = meter.getCurrentThreadAllocatedBytes();
                long requests = playUpTo(Long.MAX_VALUE, tape, thread, frame) - first;
                System.out.printf(
                        "%s: %d ns and %d bytes of garbage a request; %s%n",
                        pass < WARMING_PASSES ? "warming" : "timed",
                        (meter.getCurrentThreadCpuTime() - nanos) / requests,
                        (meter.getCurrentThreadAllocatedBytes() - bytes) / requests,
                        digestsOf(thread));
            }
        }
    }

    /** Returns how many requests had been sent by the last step that it has played. */
    private static long playUpTo(long requests, ByteBuffer tape, TapedThread thread, byte[] frame) {
        long sent = 0;
        while (tape.hasRemaining() && sent < requests) {
            Event event = EVENTS[tape.get()];
            long value = tape.getLong();
            int length = tape.getInt();
            tape.get(frame, 0, length);
            thread.take(event, value, frame, length);
            sent = event == Event.STEP ? value : sent;
        }
        return sent;
    }

    private static String digestsOf(TapedThread thread) {
        return "digests %08x to firms, %08x to the venue".formatted(thread.toFirms.getValue(), thread.toVenue.getValue());
    }
}
