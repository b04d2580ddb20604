package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.cluster.Credential;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Runs the market maker of {@code examples/java-client} from its source. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExampleMakerTest {
    private static final String SOURCE = "../../examples/java-client/src/main/java/example/MarketMaker.java";

    @AutoClose
    private final TestVenue venue = new TestVenue(false);

    @Test
    void itQuotesOnceItIsProtected() throws Exception {
        Pair pair = venue.newPair();
        Process maker = start(venue.newAccount(), pair, 1);
        try {
            TestVenue.await(() -> hasOrders(pair));
        } finally {
            maker.destroyForcibly().waitFor();
        }
    }

    /** Three times the quantity overflows, so the protect is rejected. A quote would be printed too, as it would fail. */
    @Test
    void itSendsNoQuoteWhileItsProtectIsDenied() throws Exception {
        Process maker = start(venue.newAccount(), venue.newPair(), Long.MAX_VALUE / 2);
        try (Stream<String> lines = maker.inputReader().lines()) {
            List<String> answers = lines.filter(line -> line.matches("(rejected|done) .*"))
                    .limit(4)
                    .toList();

            assertThat(answers).hasSize(4).allMatch(line -> line.startsWith("rejected bad_quantity"));
        } finally {
            maker.destroyForcibly().waitFor();
        }
    }

    @Test
    void norOnceAnotherProgramsProtectForItsAccountIsAccepted() throws Exception {
        long account = venue.newAccount();
        Pair other = venue.newPair();
        Process maker = start(account, venue.newPair(), Long.MAX_VALUE / 2);
        try (Stream<String> lines = maker.inputReader().lines()) {
            Iterator<String> answers =
                    lines.filter(line -> line.matches("(rejected|done) .*")).iterator();
            assertThat(answers.next()).startsWith("rejected bad_quantity");

            venue.operator().send(new Request().protect(account, 1, other.id(), 5, 1000), 0);
            venue.operator().drain();

            assertThat(Stream.generate(answers::next).limit(4))
                    .allMatch(line -> line.startsWith("rejected bad_quantity"));
        } finally {
            maker.destroyForcibly().waitFor();
        }
    }

    private boolean hasOrders(Pair pair) {
        Stream.Builder<Integer> pairs = Stream.builder();
        venue.operator().listOrders(order -> pairs.add(order.pair()));
        return pairs.build().anyMatch(id -> id == pair.id());
    }

    private Process start(long account, Pair pair, long lots) throws IOException {
        Credential key = venue.folder().operator();
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                SOURCE,
                Long.toString(account),
                pair.name(),
                venue.operator().markets().priceText(pair.id(), 100),
                venue.operator().markets().quantityText(pair.id(), lots),
                venue.folder().gateways().stream().map(Object::toString).collect(Collectors.joining(",")),
                venue.folder().url(venue.httpAddress(0)));
        builder.environment().put("KESTREL_KEY", key.id());
        builder.environment().put("KESTREL_SECRET", key.secret());
        return builder.redirectErrorStream(true).start();
    }
}
