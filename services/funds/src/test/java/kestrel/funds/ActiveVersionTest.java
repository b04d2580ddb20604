package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.Story.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.protocol.Decoder;
import kestrel.protocol.Key;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.SliceReader;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.FinalizeUpgrade;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The rules of 0.5 stand for the active ones, and this release for the one that is installed. */
class ActiveVersionTest {
    private final FakeVenue venue = new FakeVenue(2, Limits.DEFAULT, Rulebook.V0_5);
    private final FakeClient operator = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 7);
    private final FakeClient trader = FakeClient.attached(venue, 1, FakeVenue.OPERATOR, 8);
    private long lastId;

    ActiveVersionTest() {
        trader.ask(new Call.Transfers(1, "opening", "", 0, List.of(new Call.Transfers.Row(ANN, FakeVenue.USD, 1000))));
    }

    @AfterEach
    void endsConsistent() {
        venue.assertConsistent();
    }

    @Test
    void aNewLeaderBeginsNoRulesByItself() {
        venue.groups.forEach(FakeGroup::failOver);
        venue.groups.forEach(group -> group.leadership.onEmptyBatch());
        venue.run();

        assertThat(begun()).containsOnly(Rulebook.V0_5).hasSize(2 * (FakeVenue.SHARDS + 1));
    }

    @Test
    void aFeatureIsRejectedUntilEachPartitionHasBegunItsRules() {
        assertThat(answer(withNewField(1))).isEqualTo("not_active");

        beginLatestRules();

        assertThat(begun()).filteredOn(Rulebook.LATEST::equals).hasSize(2 * (FakeVenue.SHARDS + 1));
        assertThat(answer(withNewField(2))).isEqualTo("locked 1");
        assertThat(answer(withNewField(1)))
                .as("a late copy of the rejected order")
                .isEqualTo("repeated");
        assertThat(answer(Story.cancel(3, BTC_USD, 2))).isEqualTo("locked 0");
    }

    @Test
    void aPostOnlyReplaceIsStillKnownAfterTheUpgrade() {
        Request replace = Story.replace(2, BTC_USD, 1, 11, 5).with(RequestOptions.NONE.withOnce());
        replace.tif = TimeInForce.POST_ONLY;
        assertThat(answer(replace)).isEqualTo("locked 0");

        beginLatestRules();

        assertThat(answer(replace)).isEqualTo("repeated");
    }

    @Test
    void aTransferNamesTheKeyThatSentItOnlyUnderTheNewRules() {
        beginLatestRules();
        Key bank = new Key("bank", "", Key.Access.OPERATE, 0, Long.MAX_VALUE);
        List<Call.Transfers.Row> rows = List.of(
                new Call.Transfers.Row(ANN, FakeVenue.USD, 5),
                new Call.Transfers.Row(ANN, FakeVenue.USD, 6),
                new Call.Transfers.Row(ANN, FakeVenue.USD, -7));
        trader.ask(new Call.Transfers(1, "wires", "hash", 0, rows.subList(0, 2)));
        FakeClient.attached(venue, 1, bank, 9).ask(new Call.Transfers(1, "wires", "hash", 0, rows));

        List<String> recorded = new ArrayList<>();
        for (var batch : venue.batches) {
            SliceReader slice = new SliceReader().wrap(Decoder.of(batch.slices().getLast()));
            while (slice.hasNext()) {
                if (slice.next() == LaneRecord.TRANSFER) {
                    recorded.add(slice.transfer.units + " by " + slice.transfer.keyId);
                }
            }
        }
        assertThat(recorded).containsExactly("1000 by ", "5 by operator", "6 by operator", "-7 by bank");
    }

    private void beginLatestRules() {
        finalizeUpgrade(Rulebook.LATEST.version());
        venue.groups
                .get(1)
                .leadership
                .configure(
                        Objects.requireNonNull(venue.groups.getFirst().machine().venue()));
        venue.run();
        venue.groups.forEach(group -> group.leadership.onEmptyBatch());
        venue.run();
    }

    @Test
    void theNextLeaderBeginsWhatALostOneHadFinalized() {
        finalizeUpgrade(Rulebook.LATEST.version());
        venue.groups.getFirst().failOver();
        venue.run();

        assertThat(begun()).filteredOn(Rulebook.LATEST::equals).hasSize(FakeVenue.SHARDS + 1);
    }

    @Test
    void aLeaderDeclinesRulesThatItLacksOrThatAreNotLater() {
        assertThat(finalizeUpgrade(Rulebook.LATEST.version() + 1).whyDeclined()).contains("lacks those rules");
        assertThat(finalizeUpgrade(Rulebook.V0_4.version()).whyDeclined())
                .isEqualTo("the rules of 0.5 are active already");
    }

    private Reply.Decided finalizeUpgrade(int rules) {
        return (Reply.Decided) operator.ask(new Call.Operate(1, ++lastId, new FinalizeUpgrade(rules)));
    }

    private static Request withNewField(long id) {
        return Story.buy(id, BTC_USD, 1, 1).with(RequestOptions.NONE.withOnce()).withStop(5);
    }

    private String answer(Request request) {
        trader.send(request);
        venue.run();
        return trader.answer(request.number);
    }

    /** What the slices so far have named. */
    private List<Rulebook> begun() {
        return venue.batches.stream()
                .flatMap(batch -> batch.slices().stream())
                .map(slice -> new SliceReader().wrap(Decoder.of(slice)).rules())
                .filter(rules -> rules != Rulebook.V0_2)
                .toList();
    }
}
