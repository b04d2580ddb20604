package kestrel.funds.payouts;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import kestrel.funds.payouts.EarlierAnswers.Mark;
import kestrel.protocol.Asset;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.TransferId;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Doubts;
import kestrel.protocol.payout.FailedRow;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.PayoutRecord.Claim;
import kestrel.protocol.payout.PayoutRecord.Moved;
import kestrel.protocol.payout.PayoutRecord.Paid;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.Rules;
import kestrel.state.UndoLog;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated knowledge of the payout log.
 *
 * <p>Each withdrawal in the funds log is either in a record up to the cursor, or in {@link #unrecorded}. So a payout that is
 * read and is not in that queue is one that the funds log lacks. verify/model/payouts.pml has the rules.
 */
public final class PayoutState {
    private static final Claim NO_CLAIM = new Claim(History.UNKNOWN, 0);

    public final OwedPayouts owed;
    public final EarlierAnswers earlier;

    /** Both halves of a split keep all of them, and whichever is first records them. */
    private final Unrecorded<Payout> unrecorded;

    /** Likewise. */
    final Unrecorded<FailedRow> unrecordedFailures;

    final RecordCopies copies;
    final HeardDoubts heardDoubts;

    private final Memory memory;
    private final Rules rules;

    private PayoutCursor cursor = PayoutCursor.NONE;
    private Claim lastClaim = NO_CLAIM;
    private boolean isContradicted;
    private long transferCount;
    private final UndoLog.Action uncount = (_, _) -> transferCount--;

    // From the venue.
    private long history;
    private boolean hasWitness;
    private long firstHash;
    private List<Asset> assets = List.of();

    public PayoutState(Memory memory, Rules rules) {
        this.memory = memory;
        this.rules = rules;
        copies = new RecordCopies(memory);
        owed = new OwedPayouts(memory);
        unrecorded = new Unrecorded<>(memory);
        unrecordedFailures = new Unrecorded<>(memory);
        earlier = new EarlierAnswers(memory);
        heardDoubts = new HeardDoubts(memory);
    }

    /** Whether another history has paid, or may yet pay, what this partition has not read of. */
    public boolean lacksClaim() {
        return hasWitness && (isContradicted || lastClaim.history() != history);
    }

    public TransferId nextId(int partition) {
        return new TransferId(history, partition, transferCount + 1);
    }

    public long transferCount() {
        return transferCount;
    }

    /** See {@link kestrel.state.Leadership#recordedCount}. */
    public long recordedCount() {
        return unrecorded.isEmpty() ? transferCount : unrecorded.oldest().id().count() - 1;
    }

    PayoutCursor cursor() {
        return cursor;
    }

    Claim lastClaim() {
        return lastClaim;
    }

    /**
     * Whether the next record has a payout that this log cannot take in: one that a clone made under the same history, or one from
     * an account that has a withdrawal here which was never recorded. Or it says that this very withdrawal failed. To record
     * that now could pay the same money twice.
     */
    boolean isContradicted() {
        return isContradicted;
    }

    Collection<Payout> unrecorded() {
        return unrecorded.values();
    }

    public void countTransfer() {
        memory.onUndo(uncount, 0, 0);
        transferCount++;
    }

    public void enqueue(Payout payout) {
        unrecorded.add(payout);
    }

    public void enqueue(FailedRow failed) {
        unrecordedFailures.add(failed);
    }

    /** Whether another history has paid rows of this batch, and did not record which others failed. */
    public boolean isInDoubt(Digest reference) {
        return earlier.has(reference, Mark.FAILURES_UNRECORDED)
                || (owed.hasBooked(reference) && !earlier.has(reference, Mark.FAILURES_RECORDED));
    }

    /** The batches in doubt that this partition knows of from its own undone payouts. The list is final once the claim has been read. */
    Set<Digest> ownDoubts() {
        return owed.references()
                .filter(reference -> !earlier.has(reference, Mark.ONLY_BOOKED)
                        && (earlier.has(reference, Mark.FAILURES_UNRECORDED)
                                || !earlier.has(reference, Mark.FAILURES_RECORDED)))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Null unless a partition of this history tells of some in the record. */
    @Nullable
    Doubts doubtsIn(PayoutRecord record) {
        return record.content() instanceof Paid paid && paid.history() == history ? paid.doubts() : null;
    }

    /** Changes nothing that is saved, as a load must. */
    public void setVenue(Venue venue) {
        history = venue.listing().history();
        hasWitness = venue.witness().exists();
        firstHash = venue.witness().firstHash();
        assets = venue.listing().assets();
    }

    public void follow(@Nullable Venue before, Venue next) {
        saveReadingForUndo();
        PayoutWitness witness = next.witness();
        if (before != null && before.listing().history() != next.listing().history()) {
            isContradicted = false;
        }
        if (witness.firstHash() == (before == null ? 0 : before.witness().firstHash())) {
            return;
        }
        cursor = new PayoutCursor(witness.firstPlace(), 0, witness.firstHash());
        isContradicted = false;
        // A venue that is open has just made the first claim itself, and its orders need not wait until it has read
        // that.
        lastClaim = witness.exists() && !(before == null ? next : before).owesFence()
                ? new Claim(next.listing().history(), witness.epoch())
                : NO_CLAIM;
        if (!witness.exists()) {
            unrecorded.clear();
            unrecordedFailures.clear();
            owed.keepOnly(_ -> false);
        }
    }

    /** Takes the record after the cursor. {@code onOwed} hears the account of each payout that the funds log lacks. */
    public void read(PayoutRecord record, LongPredicate owns, LongConsumer onOwed) {
        Invariant.check(!isContradicted && cursor.isFollowedBy(record), "the payout log is read in order");
        saveReadingForUndo();
        switch (record.content()) {
            case Claim claim -> lastClaim = claim;
            case Moved _ -> {}
            case Paid paid -> {
                List<Payout> lacked = paid.payouts().stream()
                        .filter(payout -> owns.test(payout.account()) && !unrecorded.contains(payout))
                        .toList();
                if (contradicts(paid, lacked)) {
                    isContradicted = true;
                    return;
                }
                if (rules.recordFailedRows()) {
                    readFailures(paid, lacked, owns);
                    readDoubts(doubtsIn(record));
                }
                paid.payouts().forEach(unrecorded::remove);
                lacked.forEach(payout -> {
                    owed.add(payout);
                    onOwed.accept(payout.account());
                });
            }
        }
        if (rules.copyPayoutRecords()) {
            copies.add(record);
        }
        cursor = cursor.after(record);
    }

    private boolean contradicts(Paid paid, List<Payout> lacked) {
        if (!lacked.isEmpty() && (paid.history() == history || sharesAccountWithUnrecorded(lacked, paid.payouts()))) {
            return true;
        }
        List<FailedRow> failures = paid.failures();
        if (failures == null || paid.history() == history || !rules.recordFailedRows()) {
            return false;
        }
        Map<Long, List<FailedRow>> byRow = failures.stream().collect(Collectors.groupingBy(FailedRow::row));
        return unrecorded.values().stream()
                .anyMatch(payout -> byRow.getOrDefault(payout.row(), List.of()).stream()
                        .anyMatch(failed -> failed.isRowOf(payout)));
    }

    private void readFailures(Paid paid, List<Payout> lacked, LongPredicate owns) {
        List<FailedRow> failures = paid.failures();
        if (paid.history() != history) {
            noteContents(paid.payouts(), failures == null ? List.of() : failures);
        }
        if (failures == null) {
            if (paid.history() != history) {
                // Whichever partition paid, the batch's rows in this one may have failed.
                markBatches(paid.payouts(), Mark.FAILURES_UNRECORDED);
            }
            return;
        }
        markBatches(lacked, Mark.FAILURES_RECORDED);
        for (FailedRow failed : failures) {
            if (paid.history() != history && owns.test(failed.account()) && !unrecordedFailures.contains(failed)) {
                earlier.add(failed);
            }
            unrecordedFailures.remove(failed);
        }
    }

    private void readDoubts(@Nullable Doubts doubts) {
        if (doubts != null) {
            doubts.references().forEach(reference -> earlier.mark(reference, Mark.FAILURES_UNRECORDED));
            if (doubts.isLast()) {
                heardDoubts.add(doubts.partition(), history, firstHash);
            }
        }
    }

    /** Of other partitions' rows too, since the partitions take turns, and the first must find a reused reference. */
    private void noteContents(List<Payout> payouts, List<FailedRow> failures) {
        failures.forEach(failed -> earlier.noteContents(failed.reference(), failed.contents()));
        payouts.stream().map(Payout::source).distinct().forEach(source -> {
            Digest reference = Digest.of(source.reference());
            earlier.noteContents(reference, source.contents().high());
            if (!assets.contains(source.asset())) {
                earlier.mark(reference, Mark.ASSET_WAS_UNKNOWN);
            }
        });
    }

    private void markBatches(List<Payout> payouts, Mark mark) {
        payouts.stream()
                .map(payout -> payout.source().reference())
                .distinct()
                .forEach(reference -> earlier.mark(Digest.of(reference), mark));
    }

    private void saveReadingForUndo() {
        PayoutCursor cursorBefore = cursor;
        Claim claimBefore = lastClaim;
        boolean wasContradicted = isContradicted;
        memory.onUndo(() -> {
            cursor = cursorBefore;
            lastClaim = claimBefore;
            isContradicted = wasContradicted;
        });
    }

    private boolean sharesAccountWithUnrecorded(List<Payout> lacked, List<Payout> recorded) {
        Set<Long> accounts = lacked.stream().map(Payout::account).collect(Collectors.toSet());
        Set<Payout> leaving = new HashSet<>(recorded);
        return unrecorded.values().stream()
                .anyMatch(payout -> accounts.contains(payout.account()) && !leaving.contains(payout));
    }

    /** Writes nothing until there is something to say, so that release 0.6.0 can read the snapshots until then. */
    public void save(Encoder out) {
        if (transferCount == 0 && cursor.equals(PayoutCursor.NONE) && owed.wasNeverUsed()) {
            return;
        }
        cursor.write(out.varint(transferCount));
        out.signed(lastClaim.history()).varint(lastClaim.epoch()).flag(isContradicted);
        Payout.writeAll(unrecorded.values(), out);
        owed.save(out);
        if (!unrecordedFailures.isEmpty()) {
            FailedRow.writeAll(List.copyOf(unrecordedFailures.values()), out);
        }
    }

    public void load(Decoder in) {
        if (in.hasRemaining()) {
            transferCount = in.varint();
            cursor = PayoutCursor.read(in);
            lastClaim = new Claim(in.signed(), in.varint());
            isContradicted = in.flag();
            Payout.readAll(in).forEach(this::enqueue);
            owed.load(in);
        }
        if (in.hasRemaining()) {
            FailedRow.readAll(in).forEach(this::enqueue);
        }
    }
}
