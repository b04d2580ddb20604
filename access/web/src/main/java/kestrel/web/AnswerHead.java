package kestrel.web;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.stream.IntStream;
import kestrel.client.TextBuffer;
import org.jspecify.annotations.Nullable;

/** Writes the status line and the headers of an HTTP answer. Netty's encoder would first need a table of them for each answer. */
final class AnswerHead {
    /** What an answer says of its connection. */
    enum Sequel {
        UNSAID(""),
        KEEP_ALIVE("connection: keep-alive\r\n"),
        CLOSE("connection: close\r\n");

        private final String line;

        Sequel(String line) {
            this.line = line;
        }
    }

    private static final int FIRST_STATUS = 200;
    private static final String[] STATUS_LINES = IntStream.range(FIRST_STATUS, 600)
            .mapToObj(status -> "HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n")
            .toArray(String[]::new);

    private AnswerHead() {}

    /** {@code own} are the headers that the route has set. */
    static TextBuffer write(
            int status, @Nullable HttpHeaders own, String contentType, int length, Sequel sequel, TextBuffer out) {
        out.ascii(STATUS_LINES[status - FIRST_STATUS]);
        if (own != null) {
            own.forEach(header -> out.ascii(header.getKey() + ": " + header.getValue() + "\r\n"));
        }
        out.ascii("content-type: ").ascii(contentType).ascii("\r\ncontent-length: ");
        out.number(length).ascii("\r\nx-content-type-options: nosniff\r\n");
        if (own == null || !own.contains(HttpHeaderNames.CACHE_CONTROL)) {
            out.ascii("cache-control: no-store\r\n");
        }
        if (status == 401) {
            // A Basic challenge would make browsers remember the key, and send it on behalf of any other site.
            out.ascii("www-authenticate: Bearer\r\n");
        } else if (status == 429 || status == 503) {
            out.ascii("retry-after: 1\r\n");
        }
        return out.ascii(sequel.line).put('\r').put('\n');
    }
}
