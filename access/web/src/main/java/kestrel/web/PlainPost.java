package kestrel.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the head of the usual HTTP request: an order, a cancel or the like, with no query, a body of a stated length, and the key that
 * its connection showed last. It gives up on anything else, which Netty's decoder then reads or refuses. That one makes a table of the
 * headers, and strings for it. One for each thread.
 */
final class PlainPost {
    /** Of a head and its body together. It is far below any of the API's limits. */
    static final int MOST_BYTES = 4096;

    private static final int MOST_LENGTH_DIGITS = 4;
    private static final int ABSENT = -1;

    /** All requests of a kind share its {@link HttpRequest}, which has no headers. */
    private static final class Kind {
        final byte[] firstLine;
        final HttpRequest request;

        Kind(Operation operation) {
            firstLine = ("POST " + operation.path + " HTTP/1.1\r\n").getBytes(ISO_8859_1);
            request = new DefaultHttpRequest(
                    HttpVersion.HTTP_1_1, HttpMethod.POST, operation.path, EmptyHttpHeaders.INSTANCE);
        }
    }

    private static final List<Kind> KINDS = Arrays.stream(Operation.values())
            .filter(operation -> operation.isRequest() && !operation.path.isEmpty())
            .map(Kind::new)
            .toList();

    private byte[] bytes = {};
    private int end;
    private int at;
    private @Nullable Kind kind;
    private int bodyBytes;
    private boolean hasHost;
    private boolean hasKey;

    /** Returns whether the bytes start with such a head, whole. Its body may have yet to come. */
    boolean read(byte[] input, int length, String authorization) {
        bytes = input;
        end = length;
        bodyBytes = ABSENT;
        hasHost = false;
        hasKey = false;
        if (!readFirstLine()) {
            return false;
        }
        while (!takeLineEnd()) {
            if (!readHeader(authorization)) {
                return false;
            }
        }
        return hasHost && hasKey && bodyBytes != ABSENT && at + bodyBytes <= MOST_BYTES;
    }

    HttpRequest request() {
        return Objects.requireNonNull(kind).request;
    }

    int bodyStart() {
        return at;
    }

    int bodyEnd() {
        return at + bodyBytes;
    }

    private boolean readFirstLine() {
        for (int i = 0; i < KINDS.size(); i++) {
            byte[] line = KINDS.get(i).firstLine;
            if (line.length <= end && Arrays.equals(line, 0, line.length, bytes, 0, line.length)) {
                kind = KINDS.get(i);
                at = line.length;
                return true;
            }
        }
        return false;
    }

    private boolean readHeader(String authorization) {
        int name = at;
        int colon = name;
        while (colon < end && isInName(bytes[colon])) {
            colon++;
        }
        if (colon == name || colon == end || bytes[colon] != ':') {
            return false;
        }
        int value = colon + 1;
        while (value < end && bytes[value] == ' ') {
            value++;
        }
        int valueEnd = value;
        while (valueEnd < end && bytes[valueEnd] >= ' ' && bytes[valueEnd] <= '~') {
            valueEnd++;
        }
        at = valueEnd;
        if (!takeLineEnd()) {
            return false;
        } else if (isWord(name, colon, "host")) {
            boolean isFirst = !hasHost;
            hasHost = true;
            return isFirst;
        } else if (isWord(name, colon, "authorization")) {
            hasKey = isText(value, valueEnd, authorization);
            return hasKey;
        } else if (isWord(name, colon, "content-length")) {
            return bodyBytes == ABSENT && readLength(value, valueEnd);
        } else if (isWord(name, colon, "connection")) {
            return isWord(value, valueEnd, "keep-alive");
        }
        return !isWord(name, colon, "transfer-encoding") && !isWord(name, colon, "expect");
    }

    private boolean readLength(int from, int to) {
        bodyBytes = 0;
        for (int i = from; i < to; i++) {
            if (bytes[i] < '0' || bytes[i] > '9') {
                return false;
            }
            bodyBytes = bodyBytes * 10 + (bytes[i] - '0');
        }
        return to > from && to - from <= MOST_LENGTH_DIGITS;
    }

    private boolean takeLineEnd() {
        boolean found = at + 1 < end && bytes[at] == '\r' && bytes[at + 1] == '\n';
        at += found ? 2 : 0;
        return found;
    }

    private static boolean isInName(byte next) {
        int letter = next | ' ';
        return (letter >= 'a' && letter <= 'z') || (next >= '0' && next <= '9') || next == '-';
    }

    /** In either case. The bytes are printable, so setting that bit makes a letter or a hyphen of nothing else. */
    private boolean isWord(int from, int to, String lowerCase) {
        boolean matches = to - from == lowerCase.length();
        for (int i = from; matches && i < to; i++) {
            matches = (bytes[i] | ' ') == lowerCase.charAt(i - from);
        }
        return matches;
    }

    private boolean isText(int from, int to, String text) {
        boolean matches = to - from == text.length();
        for (int i = from; matches && i < to; i++) {
            matches = bytes[i] == text.charAt(i - from);
        }
        return matches;
    }
}
