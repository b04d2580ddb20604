package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Holds the short way of usual requests against the general one. The same traffic goes to two venues. One gets a DeliverToCompID in each
 * message, which changes nothing but makes it unusual, and the other a field as long that is only descriptive.
 */
class FixUsualRequestsTest {
    private static final int BURSTS = 60;

    /** Every message that the firm got, and every entry of every log. The funds log has the session's store. */
    private record Outcome(List<Map<Integer, String>> messages, Map<String, List<String>> logs) {}

    @ParameterizedTest
    @ValueSource(strings = {"", "|9002=2", "|9002=1-3|9001=60000"})
    void aFirmAndTheLogsGetTheSameBytesEitherWay(String logonTerms) {
        Outcome general = new Story(logonTerms, "|128=KESTREL").play();
        Outcome usual = new Story(logonTerms, "|115=KESTREL").play();

        assertThat(usual.messages).containsExactlyElementsOf(general.messages);
        general.logs.forEach((service, entries) ->
                assertThat(usual.logs.get(service)).as(service).containsExactlyElementsOf(entries));
        assertThat(usual.messages.stream().map(message -> message.get(35) + message.getOrDefault(150, "")))
                .contains("80", "84", "85", "88", "9", "3");
    }

    private static final class Story extends FixScene {
        private final Random random;
        private final ScriptedFirm firm;
        private final String header;
        private final List<Sent> sent = new ArrayList<>();

        private record Sent(String name, String about, String side) {}

        Story(String logonTerms, String header) {
            this.header = header;
            random = new Random(logonTerms.hashCode());
            firm = firm("CARL").logOn(0, logonTerms);
        }

        Outcome play() {
            List<Map<Integer, String>> messages = new ArrayList<>();
            for (int burst = 0; burst < BURSTS; burst++) {
                for (int left = random.nextInt(80); left > 0; left--) {
                    firm.send(request().replaceFirst("\\|", header + "|"));
                }
                if (random.nextInt(10) == 0) {
                    firm.send(massCancel("all-" + burst) + "|1=2");
                } else {
                    messages.addAll(firm.sync());
                }
            }
            messages.addAll(firm.settle());
            run(200);
            return new Outcome(
                    messages,
                    cluster.logs.services().stream().collect(Collectors.toMap(service -> service, this::entriesOf)));
        }

        private List<String> entriesOf(String service) {
            return cluster.logs.entries(service).stream()
                    .map(entry -> HexFormat.of().formatHex(entry.payload()))
                    .toList();
        }

        private String request() {
            String name = name();
            int kind = sent.isEmpty() ? 0 : random.nextInt(4);
            Sent target = kind < 2 ? null : recent();
            String about = target != null && random.nextInt(20) > 0
                    ? target.about
                    : field(1, oneOf("2", "2", "3"), "", "0", "x", "02", "-2", "39")
                            + field(55, oneOf("A", "B"), "C", "a", "AA", "A-VERY-LONG-UNLISTED-NAME");
            String side = target == null ? oneOf("1", "2") : target.side;
            sent.add(new Sent(name, about, side));
            String common = "|11=" + name + about + field(60, "20270101-00:00:00", "20270101-25:00:00");
            if (target == null) {
                return "35=D" + common + field(54, side, "3", "12") + terms();
            }
            String naming = field(41, target.name, "", "nobody", "x".repeat(49), name)
                    + field(37, "", "NONE", target.name, recent().name, "7.B.9", "0");
            String stated = field(54, random.nextBoolean() ? side : "", "1", "2", "7");
            return kind == 2
                    ? "35=F" + common + naming + stated + field(38, "", "5", "five") + field(9003, "", "2", "x")
                    : "35=G" + common + naming + stated + terms();
        }

        private String terms() {
            return field(40, "2", "1", "4", "Z")
                    + field(38, oneOf("1", "5", "10.0"), "0", "1.5", "-1", "1e3", ".", "9".repeat(18), "9".repeat(30))
                    + field(44, oneOf("99", "100", "101."), "", "0", "99.5", "+99", "9".repeat(18))
                    + field(59, oneOf("", "1"), "0", "3", "3", "4", "6")
                    + field(18, random.nextInt(6) == 0 ? "6" : "", "6", "G")
                    + field(15, oneOf("", "X"), "Y", "x")
                    + field(9003, oneOf("", "", "1", "2"), "3", "4", "11")
                    + field(167, random.nextInt(6) == 0 ? "FOR" : "", "FUT");
        }

        private String name() {
            int count = sent.size() + 1;
            return switch (count == 1 ? 0 : random.nextInt(24)) {
                case 1 -> recent().name;
                case 2 -> oneOf("x".repeat(49), "tab\t" + count, "café" + count);
                case 3 -> "0" + count;
                case 4 -> Long.toString(Long.MAX_VALUE - count);
                case 5, 6, 7, 8, 9 -> Integer.toString(count);
                default -> ("o" + count + "-".repeat(48)).substring(0, random.nextInt(6, 49));
            };
        }

        private Sent recent() {
            return sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), random.nextBoolean() ? 4 : 100)));
        }

        /** Mostly with the usual value. It is left out if its value is empty. */
        private String field(int tag, String usual, String... others) {
            String value = random.nextInt(16) > 0 ? usual : oneOf(others);
            return value.isEmpty() ? "" : "|" + tag + "=" + value;
        }

        private String oneOf(String... values) {
            return values[random.nextInt(values.length)];
        }
    }
}
