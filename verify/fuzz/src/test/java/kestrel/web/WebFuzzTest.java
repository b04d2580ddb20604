package kestrel.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import kestrel.client.ClientException;
import kestrel.client.Markets;
import kestrel.fuzz.Fuzzing;
import kestrel.protocol.Asset;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ClientMessage;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.RequestRun;
import org.junit.jupiter.params.provider.MethodSource;

/** What the HTTP and WebSocket API decodes itself. It may refuse only with an error that it can answer. */
class WebFuzzTest {
    private static final Markets MARKETS = new Markets(new Listing(
            1,
            1,
            List.of(new Asset(0, "BTC", 8), new Asset(1, "USD", 8)),
            List.of(new Pair(0, "B", 0, 1, 100_000, 1000, 0, 0, 1000, 0))));

    static Stream<byte[]> operations() {
        String head = "'account':1,'client_order_id':2,'pair':'B',";
        return Stream.of(
                        "{'op':'new'," + head + "'side':'buy','price':'1.5','quantity':'2','tif':'gtc','label':'x'}",
                        "{'op':'new'," + head + "'side':'buy','type':'market','quantity':'2','max_spend':'9'}",
                        "{'op':'new'," + head + "'side':'sell','price':'1','quantity':'2','self_trade':'cancel_both',"
                                + "'expires_at':'2030-01-31T12:00:00Z','valid_until':5,'resent':true}",
                        "[{'op':'cancel'," + head + "'target_client_order_id':'1'},{'op':'sync','id':1e5}]",
                        "{'op':'replace'," + head + "'target_client_order_id':1,'price':'-.5','quantity':'+2.'}",
                        "{'op':'mass_cancel','account':1,'client_order_id':2,'pair':'\\ud800'}")
                .map(json -> json.replace('\'', '"').getBytes(UTF_8));
    }

    /** What the API takes, its gateway must take too, or one request would end the session that others share. */
    @MethodSource("operations")
    @FuzzTest(maxDuration = Fuzzing.DURATION)
    void operation(byte @NotNull [] input) {
        try {
            for (Fields fields : Fields.parse(input, input.length, true)) {
                fields.echo(Field.ID, new Json().object());
                Operation operation = Operation.named(fields.text(Field.OP));
                fields.check(operation.required, operation.optional | Field.mask(Field.OP, Field.ID));
                if (operation.isRequest()) {
                    Request request = new Request();
                    if (Requests.read(operation, fields, MARKETS, request) != null) {
                        assertThat(request.quantity).as("funds must reject it").isZero();
                    }
                    request.number = 1;
                    Encoder message = new Encoder();
                    RequestRun run = new RequestRun();
                    run.start(1, 1, 0, message);
                    run.write(request, message);
                    assertThat(run.checkMessage(new Decoder().wrap(message))).isEqualTo(1);
                    assertThat(run.request).hasToString(request.toString());
                }
            }
        } catch (HttpError | ClientException e) {
            assertThat(HttpError.of(e).status()).isIn(400, 422);
        }
    }

    /** Anyone can give a cursor a true checksum. */
    @MethodSource(Fuzzing.SEEDS)
    @FuzzTest(maxDuration = Fuzzing.DURATION)
    void cursor(byte @NotNull [] input) {
        Encoder sealed = new Encoder().raw(input, 0, input.length).i32(Bytes.crc32c(input, 0, input.length));
        for (String text :
                List.of(Base64.getUrlEncoder().encodeToString(sealed.toArray()), new String(input, ISO_8859_1))) {
            try {
                ReportCursor cursor = Cursors.read(text, 1);
                Encoder message = new Encoder();
                new ClientMessage.Subscribe(Accounts.all(), cursor.copy()).write(message);
                Decoder in = new Decoder().wrap(message);
                assertThat(ClientMessage.read(in.u8(), in)).isInstanceOf(ClientMessage.Subscribe.class);
            } catch (HttpError e) {
                assertThat(e.status()).isEqualTo(400);
            }
        }
    }

    @MethodSource(Fuzzing.SEEDS)
    @FuzzTest(maxDuration = Fuzzing.DURATION)
    void authorization(byte @NotNull [] input) {
        String header = new String(input, ISO_8859_1);
        assertThat(HttpConnection.idAndSecret(header).length()).isLessThanOrEqualTo(header.length());
    }
}
