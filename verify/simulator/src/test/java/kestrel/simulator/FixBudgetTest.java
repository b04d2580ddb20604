package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** With a disk budget that the sessions' stored messages could fill. */
@Tag("slow")
class FixBudgetTest extends FixScene {
    private static final long BUDGET_BYTES = 2 << 20;
    private static final int BATCHES = 40;
    private static final int BATCH = 250;
    private static final int REJECTS = 4000;

    private long nextId = 1L << 40;

    FixBudgetTest() {
        super(TUNING.with(Setting.DISK_BUDGET_BYTES, BUDGET_BYTES)
                .with(Setting.REPLACE_TWIN_MS, 3_600_000)
                .with(Setting.FUNDS_SEGMENT_BYTES, 64 << 10)
                .with(Setting.SEGMENT_BYTES, 32 << 10));
    }

    @Test
    void sessionsThatConfirmNothingLeaveRoomForOrdersAndAreOwedEveryReport() {
        RandomGenerator random = world.newRandom();
        List<ScriptedFirm> firms = IntStream.range(0, 8)
                .mapToObj(n -> firm("F" + n).logOn(0, "|9002=6"))
                .toList();
        for (int batch = 0; batch < BATCHES; batch++) {
            for (ScriptedFirm firm : firms) {
                for (int i = 0; i < REJECTS / BATCHES; i++) {
                    String id = "%016x%016x%016x".formatted(random.nextLong(), random.nextLong(), random.nextLong());
                    firm.send(buy(id, 6, 0, 1));
                }
            }
            run(50);
        }
        run(2000);

        assertThat(leader().vital(Vital.DISK_SHORT)).isZero();
        assertThat(firms).allSatisfy(firm -> assertThat(firm.sync()).hasSize(REJECTS));
    }

    @Test
    void sessionsThatFloodAndReconnectUnderAQuotaStopNoCancelOfTheirKey() {
        Request[] resting = orders(3, 1, TimeInForce.GTC, BATCHES);
        fromDesk(resting);
        cluster.holders(ServiceNames.shard(0)).forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        while (leader().vital(Vital.DISK_USED_BYTES) < BUDGET_BYTES * 13 / 16) {
            fromDesk(orders(4, 1, TimeInForce.IOC, leader().vital(Vital.DISK_SHORT) == 0 ? BATCH : 1));
        }

        for (Request order : resting) {
            for (int n = 0; n < 4; n++) {
                ScriptedFirm flooder = firm("F" + nextId++).dial(0, "|9002=6");
                for (int i = 0; i < BATCH; i++) {
                    flooder.send(buy("order-" + nextId++, 6, 1, 1));
                }
            }
            run(1000);
            long sentMicros = world.trueWallMicros();
            fromDesk(new Request().cancel(3, nextId++, 1, order.clientOrderId));
            assertThat(world.trueWallMicros() - sentMicros).isLessThan(3_000_000);
        }
        assertThat(leader().vital(Vital.DISK_USED_BYTES)).isLessThan(BUDGET_BYTES);
    }

    @Test
    void aSessionTakesNoMoreOrdersThanItCanReportTheEndsOf() {
        int placed = 0;
        for (int batch = 0; batch < BATCHES; batch++) {
            for (int i = 0; i < BATCH; i++) {
                ann.send(buy("%048d".formatted(nextId++).replace('0', 'x'), 1, 1, 1));
            }
            List<Map<Integer, String>> answers = ann.sync();
            assertThat(answers)
                    .hasSize(BATCH)
                    .allMatch(each -> ScriptedFirm.has(each, "150=0") || ScriptedFirm.has(each, "58=too_many_orders"));
            placed += (int) answers.stream()
                    .filter(each -> ScriptedFirm.has(each, "150=0"))
                    .count();
        }
        ann.hangUp();
        fromDesk(new Request().massCancel(1, nextId++, Request.ALL_PAIRS));

        assertThat(ann.logOn(1, "").sync()).hasSize(placed).hasSizeGreaterThan(BATCH);
        ann.send(buy("again", 1, 1, 1)).expectOnly("150=0");
    }

    @Test
    void norDoesItRenameMoreOfThem() {
        ann.send(buy("first", 1, 1, 1)).send(replace("second", "first", 1, "2")).expectOnly("150=0", "150=5");
        List<String> placed = fill(ann, 1);
        List<Map<Integer, String>> answers = new ArrayList<>();
        for (String id : placed) {
            answers.addAll(ann.send(replace("r" + id.substring(1), id, 1, "2")).sync());
        }

        assertThat(answers).hasSameSizeAs(placed).anyMatch(each -> ScriptedFirm.has(each, "35=9|58=too_many_orders*"));
        ann.send(replace("third", "second", 1, "3")).expectOnly("150=5");
        assertThat(ann.send(massCancel("all")).sync())
                .filteredOn(each -> ScriptedFirm.has(each, "150=4"))
                .hasSize(placed.size() + 1);
    }

    @Test
    void norDoesItTakeMoreLabelsFromAnotherApi() {
        List<String> placed = fill(ann, 1, () -> Long.toString(nextId++));
        List<String> names = new ArrayList<>();
        for (String id : placed) {
            fromDesk(new Request()
                    .replace(1, nextId++, 0, Long.parseLong(id), 2, 1)
                    .with(RequestOptions.NONE.withLabel("r".repeat(34) + id)));
            ann.sync().forEach(report -> names.add(report.getOrDefault(11, "")));
        }
        assertThat(names).hasSameSizeAs(placed);

        assertThat(ann.send(massCancel("all")).sync())
                .filteredOn(each -> ScriptedFirm.has(each, "150=4"))
                .extracting(each -> each.get(11))
                .containsExactlyInAnyOrderElementsOf(names);
    }

    @Test
    void anOrderWhoseLabelFoundNoRoomIsListedUnderItsOwnName() {
        List<String> placed = fill(ann, 1, () -> Long.toString(nextId++));
        int kept = -1;
        for (int i = 0; kept < 0; i++) {
            String id = placed.get(i);
            fromDesk(new Request()
                    .replace(1, nextId++, 0, Long.parseLong(id), 2, 1)
                    .with(RequestOptions.NONE.withLabel("desk-" + id)));
            kept = ScriptedFirm.has(ann.sync().getFirst(), "150=5|11=" + id) ? i : -1;
        }
        String id = placed.remove(kept);
        placed.forEach(other -> ann.send(cancel("c" + nextId++, other, 1)).sync());

        ann.send("35=AF|584=all|585=7|1=1").expectOnly("44=2|11=" + id);
        ann.send(cancel("last", id, 1)).expectOnly("150=4|41=" + id);
    }

    @Test
    void laterSessionsOfItsKeyLeaveItThatRoom() {
        List<String> placed = fill(ann, 1);
        int sessions = 0;
        for (int account = 10; account < 30; account++) {
            ScriptedFirm later = firm("F" + account);
            if (later.logsOnIfThereIsRoom("|9002=" + account)) {
                fill(later, account);
                sessions++;
            }
        }
        assertThat(sessions).isPositive();

        placed.forEach(id -> ann.send(cancel("c" + nextId++, id, 1)));

        assertThat(ann.sync()).hasSameSizeAs(placed).allMatch(each -> ScriptedFirm.has(each, "150=4"));
    }

    @Test
    void aDropCopyReportsMoreOrdersThanItHasRoomToFollow() {
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=3");
        List<Request[]> batches = Stream.generate(() -> orders(3, 0, TimeInForce.GTC, BATCH))
                .limit(2 * BATCHES)
                .toList();
        for (Request[] batch : batches) {
            fromDesk(batch);
            assertThat(copy.sync()).hasSize(BATCH);
        }
        for (Request[] batch : batches) {
            fromDesk(Stream.of(batch)
                    .map(order -> new Request().cancel(3, nextId++, 0, order.clientOrderId))
                    .toArray(Request[]::new));
            assertThat(copy.sync()).hasSize(BATCH).allMatch(each -> ScriptedFirm.has(each, "150=4|14=0|151=0"));
        }
    }

    private List<String> fill(ScriptedFirm firm, long account) {
        return fill(firm, account, () -> "%048d".formatted(nextId++).replace('0', 'x'));
    }

    /** Returns the orders that rest once one has been turned down. */
    private List<String> fill(ScriptedFirm firm, long account, Supplier<String> ids) {
        List<String> placed = new ArrayList<>();
        for (int sent = 0; sent == placed.size(); ) {
            for (int i = 0; i < 20; i++, sent++) {
                firm.send(buy(ids.get(), account, 1, 1));
            }
            firm.sync().stream()
                    .filter(each -> ScriptedFirm.has(each, "150=0"))
                    .forEach(each -> placed.add(each.getOrDefault(11, "")));
        }
        return placed;
    }

    private Request[] orders(long account, int pair, TimeInForce tif, int count) {
        return LongStream.range(0, count)
                .mapToObj(_ -> new Request().limit(account, nextId++, pair, Side.BUY, tif, 1, 1))
                .toArray(Request[]::new);
    }
}
