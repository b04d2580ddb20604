package kestrel.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainPostTest {
    private static final String KEY = "Bearer firm:secret";
    private static final List<String> FIRST_LINES = List.of(
            "POST /v1/orders HTTP/1.1",
            "POST /v1/cancels HTTP/1.1",
            "POST /v1/replaces HTTP/1.1",
            "POST /v1/orders?history=1 HTTP/1.1",
            "POST /v1/orders HTTP/1.0",
            "GET /v1/orders HTTP/1.1");
    private static final List<String> MORE_HEADERS = List.of(
            "Content-Type: application/json",
            "accept:*/*",
            "X-Empty:",
            "Connection: Keep-Alive",
            "Connection: close",
            "Connection: keep-alive, close",
            "Expect: 100-continue",
            "Transfer-Encoding: chunked",
            "HOST: other",
            "content-length: 3",
            "authorization: Bearer firm:other",
            " folded");
    private static final List<String> DAMAGE =
            List.of("", " ", "\t", "\r", "\n", "\r\n", ":", "0", "-", "+", ",", "é", "\0", "\u007f", "@", "`");

    private final PlainPost plain = new PlainPost();
    private final Random random = new Random(1);

    private String request() {
        int length = random.nextInt(150);
        List<String> headers =
                new ArrayList<>(List.of("Host: gateway", "Authorization: " + KEY, "Content-Length: " + length));
        random.ints(random.nextInt(3), 0, MORE_HEADERS.size()).forEach(at -> headers.add(MORE_HEADERS.get(at)));
        Collections.shuffle(headers, random);
        StringBuilder text = new StringBuilder(FIRST_LINES.get(random.nextInt(FIRST_LINES.size())));
        headers.forEach(header -> text.append("\r\n").append(header));
        text.append("\r\n\r\n");
        if (random.nextBoolean()) {
            int at = random.nextInt(text.length());
            text.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
        }
        return text + "b".repeat(PlainPost.MOST_BYTES - text.length());
    }

    @Test
    void whatItReadsAtAllNettyReadsAlike() {
        int read = 0;
        for (int round = 0; round < 20_000; round++) {
            String text = request();
            byte[] bytes = text.getBytes(ISO_8859_1);
            if (!plain.read(bytes, bytes.length, KEY)) {
                continue;
            }
            read++;
            EmbeddedChannel netty = new EmbeddedChannel(new HttpRequestDecoder());
            netty.writeInbound(Unpooled.wrappedBuffer(bytes));
            HttpRequest head = netty.readInbound();
            HttpContent body = netty.readInbound();
            String shown = text.substring(0, plain.bodyStart());
            assertThat(head.decoderResult().isSuccess() && body instanceof LastHttpContent)
                    .as(shown)
                    .isTrue();
            assertThat(List.of(
                            head.method(),
                            head.uri(),
                            head.protocolVersion(),
                            HttpUtil.isKeepAlive(head),
                            HttpUtil.is100ContinueExpected(head),
                            head.headers().getAll("host").size(),
                            head.headers().get("authorization"),
                            body.content().toString(ISO_8859_1)))
                    .as(shown)
                    .containsExactly(
                            plain.request().method(),
                            plain.request().uri(),
                            plain.request().protocolVersion(),
                            HttpUtil.isKeepAlive(plain.request()),
                            false,
                            1,
                            KEY,
                            text.substring(plain.bodyStart(), plain.bodyEnd()));
            body.release();
            netty.finishAndReleaseAll();
        }
        assertThat(read).isBetween(2000, 10_000);
    }

    @Test
    void aHeadCountsOnlyOnceItIsWhole() {
        byte[] head = ("POST /v1/orders HTTP/1.1\r\nHost: a\r\nAuthorization: " + KEY
                        + "\r\nContent-Length: 90\r\n\r\n")
                .getBytes(ISO_8859_1);
        for (int length = 0; length <= head.length; length++) {
            assertThat(plain.read(head, length, KEY)).isEqualTo(length == head.length);
        }
        assertThat(plain.bodyEnd()).isEqualTo(head.length + 90);
    }
}
