package kestrel.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import kestrel.client.TextBuffer;
import kestrel.web.AnswerHead.Sequel;
import org.junit.jupiter.api.Test;

class AnswerHeadTest {
    private static String byNetty(int status, HttpHeaders own, int length, Sequel sequel) {
        HttpHeaders headers = own.copy()
                .set("content-type", "text/html")
                .setInt("content-length", length)
                .set("x-content-type-options", "nosniff");
        if (!headers.contains("cache-control")) {
            headers.set("cache-control", "no-store");
        }
        if (status == 401) {
            headers.set("www-authenticate", "Bearer");
        } else if (status == 429 || status == 503) {
            headers.setInt("retry-after", 1);
        }
        if (sequel != Sequel.UNSAID) {
            headers.set("connection", sequel == Sequel.CLOSE ? "close" : "keep-alive");
        }
        EmbeddedChannel channel = new EmbeddedChannel(new HttpResponseEncoder());
        channel.writeOutbound(
                new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), headers));
        ByteBuf head = channel.readOutbound();
        String text = head.toString(US_ASCII);
        head.release();
        return text;
    }

    @Test
    void itWritesWhatNettysEncoderDoes() {
        List<HttpHeaders> owns = List.of(
                new DefaultHttpHeaders(),
                new DefaultHttpHeaders().set("upgrade", "websocket").set("Sec-WebSocket-Version", "13"),
                new DefaultHttpHeaders().set("Cache-Control", "max-age=5"));
        for (int status :
                List.of(200, 400, 401, 403, 404, 405, 408, 409, 410, 413, 422, 426, 429, 431, 500, 503, 504)) {
            for (HttpHeaders own : owns) {
                for (Sequel sequel : Sequel.values()) {
                    int length = status * own.size() * 1001;
                    assertThat(AnswerHead.write(
                                    status, own.isEmpty() ? null : own, "text/html", length, sequel, new TextBuffer(1)))
                            .hasToString(byNetty(status, own, length, sequel));
                }
            }
        }
    }
}
