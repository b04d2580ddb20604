package kestrel.protocol;

import static kestrel.protocol.PairState.CANCEL_ONLY;
import static kestrel.protocol.PairState.HALTED;
import static kestrel.protocol.PairState.OPEN;
import static kestrel.protocol.PairState.POST_ONLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.MoveTwin;
import kestrel.protocol.operate.NoteBackup;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;

class StandingTest {
    private Venue venue = new Venue(
            1,
            new Listing(
                    1,
                    1,
                    List.of(new Asset(0, "A", 8), new Asset(1, "B", 8)),
                    IntStream.range(0, 4).mapToObj(StandingTest::pair).toList()),
            List.of(),
            new Placement(List.of()));

    @Test
    void openingTheVenueUndoesOnlyItsOwnHalt() {
        apply(new SetPairState(1, HALTED), new SetPairState(2, CANCEL_ONLY), new SetHalted(true), new SetHalted(true));
        apply(new ListPair(pair(4)), new SetPairState(3, POST_ONLY));
        assertThat(venue.listing().isHalted()).isTrue();
        assertThat(venue.listing().pairs()).map(Pair::state).containsExactly(HALTED, HALTED, HALTED, POST_ONLY, HALTED);

        apply(new SetHalted(false));
        assertThat(venue.listing().isHalted()).isFalse();
        assertThat(venue.listing().pairs())
                .map(Pair::state)
                .containsExactly(OPEN, HALTED, CANCEL_ONLY, POST_ONLY, OPEN);
    }

    @Test
    void aTradeBelongsToTheHistoryOfItsTime() {
        Standing twice = Standing.PLAIN
                .with(new History(7, 100), History.Cause.RESTORE)
                .with(new History(9, 200), History.Cause.RESTORE);
        venue = venue.withListing(venue.listing().with(twice));
        apply(new SetHalted(true));
        assertThat(List.of(100L, 101L, 200L, 201L))
                .map(venue.listing()::historyAt)
                .containsExactly(0L, 7L, 7L, 9L);
        assertThat(venue.listing().history()).isEqualTo(9);
    }

    @Test
    void clientsAreToldWhatBeganTheHistoryAndThoseOfTheLastReleaseSeeNoHalt() {
        Standing restored = Standing.PLAIN.with(new History(7, 100), History.Cause.RESTORE);
        assertThat(History.ended(0, venue.listing().with(restored))).contains("a restore has begun history 7");

        venue = venue.withListing(
                venue.listing().with(restored.with(new History(9, 200), History.Cause.FORCED_PROMOTION)));
        apply(new SetHalted(true), new SetHalted(false));
        Encoder sent = new Encoder();
        venue.listing().standing().writeForClient(sent);

        assertThat(History.ended(7, venue.listing().with(Standing.readAsClient(Decoder.of(sent.toArray())))))
                .contains("a forced promotion of the standby site has begun history 9")
                .doesNotContain("restore");
        Decoder old = Decoder.of(sent.toArray());
        assertThat(old.list(History::read)).hasSize(2);
        assertThat(old.u8()).as("the flag of a halt").isZero();
    }

    @Test
    void restoresGetRisingAndDifferentNumbersEvenOnAClockThatStandsInThePast() {
        SplittableRandom random = new SplittableRandom(1);
        long first = History.after(History.FIRST, 0, 1_800_000_000, random).number();
        List<Long> later = IntStream.range(0, 10)
                .mapToObj(_ -> History.after(first, 0, 5, random).number())
                .toList();
        assertThat(later).doesNotHaveDuplicates().allMatch(number -> number > first && number < 1e15);
    }

    @Test
    void theLastTwoBackupsAreRemembered() {
        apply(new NoteBackup(List.of(10L)), new NoteBackup(List.of(20L)), new NoteBackup(List.of(30L)));
        assertThat(venue.placement().backupEnds(0)).containsExactly(20L, 30L);
        assertThat(venue.placement().backupEnds(1)).isEmpty();
    }

    @Test
    void aPartitionThatIsYoungerThanABackupIsNeededFromItsFork() {
        apply(new NoteBackup(List.of(10L)));
        Split copying = new Split(1, 0, List.of("a", "b", "c"), 1);
        assertThat(venue.placement().with(copying).backupEnds(1)).isEmpty();

        Placement forked = venue.placement().with(copying.done(new Origin(1, 25, 7)));

        assertThat(forked.backupEnds(1)).containsExactly(25L);
        assertThat(forked.withBackup(List.of(30L, 40L)).backupEnds(1)).containsExactly(25L, 40L);
        assertThat(forked.withoutBackups().backupEnds(1)).isEmpty();
    }

    @Test
    void theOnlyTwinOfAServiceIsNotMoved() {
        Venue lone = venue.withPlacement(new Placement(List.of(List.of("a", "b"), List.of("c"))));

        assertThatThrownBy(() -> new MoveTwin(1, "c", "a").applyTo(lone)).isInstanceOf(Declined.class);
    }

    /** Each venue goes through its stored form. */
    private void apply(Operation... operations) {
        for (Operation operation : operations) {
            Encoder out = new Encoder();
            operation.applyTo(venue).write(out);
            venue = Venue.read(new Decoder().wrap(out));
        }
    }

    private static Pair pair(int id) {
        return new Pair(id, "P" + id, 0, 1, 100_000, 100_000, 0, 0, 1000, 0);
    }
}
