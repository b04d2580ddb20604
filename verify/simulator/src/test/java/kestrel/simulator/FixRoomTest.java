package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import kestrel.pipeline.spec.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A key's sessions share so little room that their open orders fill it. Each must still hear of all its cancels. */
@Tag("slow")
class FixRoomTest extends FixScene {
    private static final int BATCH = 500;

    private long nextId;

    FixRoomTest() {
        super(TUNING.with(Setting.DISK_BUDGET_BYTES, 12 << 20)
                .with(Setting.FUNDS_SEGMENT_BYTES, 256 << 10)
                .with(Setting.SEGMENT_BYTES, 128 << 10));
    }

    @Test
    void theLastSessionsTakeNoOrdersThatTheyCannotEnd() {
        List<Trader> traders = new ArrayList<>();
        for (long account = 10; account <= ACCOUNTS; account++) {
            ScriptedFirm firm = firm("F" + account);
            if (!firm.logsOnIfThereIsRoom("|9002=" + account)) {
                break;
            }
            Trader trader = new Trader(firm, account);
            traders.add(trader);
            do {
                trader.order();
            } while (trader.hear() == BATCH);
        }

        assertThat(traders).hasSizeGreaterThan(5);
        traders.reversed().forEach(Trader::cancelAll);
    }

    @Test
    void norDoSessionsThatWereAllOfferedTheSameRoom() {
        List<Trader> traders = LongStream.range(10, 26)
                .mapToObj(account -> new Trader(firm("F" + account).logOn(0, "|9002=" + account), account))
                .toList();
        for (int round = 0; round < 3; round++) {
            traders.forEach(Trader::order);
            traders.forEach(Trader::hear);
        }

        assertThat(traders).flatMap(trader -> trader.placed).hasSizeGreaterThan(4 * BATCH);
        traders.forEach(Trader::cancelAll);
    }

    private final class Trader {
        final ScriptedFirm firm;
        final long account;
        final List<String> placed = new ArrayList<>();

        Trader(ScriptedFirm firm, long account) {
            this.firm = firm;
            this.account = account;
        }

        void order() {
            for (int i = 0; i < BATCH; i++) {
                firm.send(buy("%048d".formatted(++nextId).replace('0', 'x'), account, 1, 1));
            }
        }

        /** Returns how many of the last batch rest. */
        int hear() {
            int before = placed.size();
            List<Map<Integer, String>> answers = firm.settle();
            assertThat(answers).hasSize(BATCH);
            for (Map<Integer, String> answer : answers) {
                if (ScriptedFirm.has(answer, "150=0")) {
                    placed.add(answer.getOrDefault(11, ""));
                } else {
                    assertThat(answer).containsEntry(58, "too_many_orders");
                }
            }
            return placed.size() - before;
        }

        void cancelAll() {
            placed.forEach(id -> firm.send(cancel("c" + ++nextId, id, account)));
            assertThat(firm.settle()).hasSameSizeAs(placed).allMatch(each -> ScriptedFirm.has(each, "150=4"));
        }
    }
}
