package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Reports are stored as differences, and stand for the rows of their orders. Another gateway must read both back. */
class FixStoredReportsTest extends FixScene {
    /** Their reports need several baselines. */
    private static final int ORDERS = 160;

    /** Those in which a resend differs. */
    private static final Set<Integer> ENVELOPE = Set.of(9, 10, 43, 52, 122);

    static Stream<Named<IntFunction<String>>> styles() {
        return Stream.of(
                Named.of("a date and a count", id -> "FIRM-20270101-" + (995 + id)),
                Named.of("numbers", id -> Integer.toString(1 + id)),
                Named.of("each the start of others", id -> Integer.toBinaryString(1 + id) + "x".repeat(id % 2) + " "),
                Named.of("random", id -> new UUID(new Random(id).nextLong(), id) + "~".repeat(12)));
    }

    @ParameterizedTest
    @MethodSource("styles")
    void anotherGatewayResendsEveryReportAsItWasAndKnowsWhichOrdersAreOpen(IntFunction<String> name) {
        List<Map<Integer, String>> reports = new ArrayList<>();
        List<String> open = new ArrayList<>();
        for (int i = 0; i < ORDERS; i++) {
            String first = name.apply(2 * i);
            String second = name.apply(2 * i + 1);
            ann.send(buy(first, 1, 10, i % 4 == 3 ? 20 : 10));
            switch (i % 4) {
                case 0 -> ann.send(cancel(second, first, 1));
                case 1 -> {
                    ann.send(replace(second, first, 1, "11"));
                    open.add(second + " filled 0");
                }
                case 2 -> open.add(first + " filled 0");
                default -> {
                    reports.addAll(ann.sync());
                    bobSells(i == ORDERS - 1 ? 4 : 10, 20);
                }
            }
        }
        open.add(name.apply(2 * ORDERS - 2) + " filled 4");
        reports.addAll(ann.sync());

        ann.logOn(1, "").send("35=2|7=1|16=0");

        assertThat(ann.sync().stream().map(FixStoredReportsTest::contents))
                .containsExactlyElementsOf(
                        reports.stream().map(FixStoredReportsTest::contents).toList());
        ann.send(cancel("late", name.apply(0), 1)).expectOnly("35=9|39=4|102=0");
        assertThat(ann.send(massCancel("all")).sync().stream()
                        .filter(report -> ScriptedFirm.has(report, "150=4"))
                        .map(report -> report.get(11) + " filled " + report.get(14)))
                .containsExactlyInAnyOrderElementsOf(open);
    }

    @Test
    void recordsOnEitherSideOfTheLongestShortLengthAreResentAsTheyWere() {
        List<Map<Integer, String>> reports =
                new ArrayList<>(ann.send(buy("open", 1, 10, 10)).sync());
        for (int length = 200; length < 270; length++) {
            reports.addAll(
                    ann.send("35=H|11=open|1=1|790=" + "s".repeat(length)).sync());
        }

        ann.logOn(1, "").send("35=2|7=1|16=0");

        assertThat(ann.sync().stream().map(FixStoredReportsTest::contents))
                .hasSize(71)
                .containsExactlyElementsOf(
                        reports.stream().map(FixStoredReportsTest::contents).toList());
    }

    @Test
    void anotherGatewayKnowsAnOrderByItsPresentNameAndByThoseThatItHasJustLost() {
        ann.send(buy("first", 1, 10, 10)).send(replace("second", "first", 1, "11"));
        ann.send(replace("third", "second", 1, "12")).sync();

        ann.logOn(1, "");

        ann.send(buy("third", 1, 10, 10)).expectOnly("150=8|58=duplicate_id");
        ann.send(replace("fourth", "second", 1, "13")).expectOnly("150=5|41=third|44=13");
        ann.logOn(0, "");
        ann.send(cancel("end", "fourth", 1)).expectOnly("150=4|41=fourth");
    }

    private static Map<Integer, String> contents(Map<Integer, String> message) {
        Map<Integer, String> fields = new HashMap<>(message);
        fields.keySet().removeAll(ENVELOPE);
        return fields;
    }
}
