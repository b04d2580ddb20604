package kestrel.bench.fleet;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import kestrel.checker.Tally;
import kestrel.checker.spread.Division;
import kestrel.checker.spread.Share;
import kestrel.checker.spread.SpreadChecker;
import kestrel.cluster.Progress;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import org.jspecify.annotations.Nullable;

/** Divides a run's check among the checkers that have joined. If there are none, the director has the only share. */
final class FleetCheck implements AutoCloseable {
    final CheckPlan plan;
    final SpreadChecker checker;

    private final List<Member> generators;
    private final @Nullable CheckerHost own;
    private final RecordLines lines;
    private @Nullable Progress finishing;
    private long endMicros;

    /** The director's own recording takes the number after those of the {@code senders}. */
    FleetCheck(
            Fleet.Plan fleet,
            List<Member> generators,
            List<Member> checkers,
            int senders,
            Listing listing,
            String secret) {
        this.generators = generators;
        own = checkers.isEmpty() ? new CheckerHost(fleet.address().host(), secret) : null;
        List<Address> addresses = new ArrayList<>();
        int cores = own == null ? Integer.MAX_VALUE : Runtime.getRuntime().availableProcessors();
        if (own != null) {
            addresses.add(own.address());
        }
        for (Member member : checkers) {
            Decoder offer = member.ask(Command.OFFER_TO_CHECK, _ -> {});
            addresses.add(Address.parse(offer.text()));
            cores = Math.min(cores, offer.count());
        }
        int threadsEach = fleet.checkerThreads() > 0 ? fleet.checkerThreads() : threadsFor(cores);
        plan = new CheckPlan(Division.of(senders + 1, addresses.size(), threadsEach), addresses, System.nanoTime());
        List<Share> shares = new ArrayList<>();
        if (own != null) {
            shares.add(own.start(listing, plan, 0));
        }
        for (Member member : checkers) {
            shares.add(new RemoteShare(member, listing, plan, shares.size()));
        }
        lines = new RecordLines(plan, secret);
        checker = new SpreadChecker(
                plan.division(), shares, lines, lines.newRecording(senders, 1, System::nanoTime), this::whileFinishing);
    }

    /** How long ago the records were made that the slowest share is checking. */
    long lagNanos() {
        long tick = checker.tick();
        return tick == Long.MAX_VALUE ? 0 : 1000 * Math.max(0, nowMicros() - tick);
    }

    @Override
    public void close() {
        checker.close();
        lines.close();
        if (own != null) {
            own.close();
        }
    }

    /** More threads than cores even out the stages' loads. Beyond sixteen, the busiest pair's thread is the limit. */
    private static int threadsFor(int cores) {
        return Math.min(cores + cores / 4, 16);
    }

    private long nowMicros() {
        return (System.nanoTime() - plan.epochNanos()) / 1000;
    }

    private void whileFinishing(long tick) {
        // What a lost generator had yet to send would be awaited for ever.
        generators.forEach(Member::throwIfLost);
        if (finishing == null) {
            finishing = new Progress("checking the record", 0);
            endMicros = nowMicros();
        }
        finishing.update(String.format(Locale.ROOT, "%.0f s of it to go", Math.max(0, endMicros - tick) / 1e6));
    }

    private static final class RemoteShare implements Share {
        private final Member member;

        RemoteShare(Member member, Listing listing, CheckPlan plan, int number) {
            this.member = member;
            Encoder listed = new Encoder();
            listing.write(listed);
            member.ask(Command.CHECK, out -> {
                plan.write(out.blob(listed.toArray()));
                out.varint(number);
            });
        }

        @Override
        public Status status() {
            Decoder answer = member.ask(Command.CHECK_STATUS, _ -> {});
            return new Status(answer.i64(), answer.i64());
        }

        @Override
        public Tally tally() {
            return Tally.of(member.ask(Command.TALLY, _ -> {}).blob());
        }
    }
}
