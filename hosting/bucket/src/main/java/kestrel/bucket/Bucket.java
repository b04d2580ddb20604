package kestrel.bucket;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.net.UnknownHostException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** The four S3 requests that an archive needs. One thread at a time may call it; failures are {@link UncheckedIOException}. */
final class Bucket {
    /** A socket's writes have no timeout, so an upload slower than this is cut off. */
    private static final long LEAST_BYTES_PER_SECOND = 256 * 1024;

    /** S3 expects its clients to repeat a request after these. Of two uploads that overlap, one gets the first. */
    private static final Set<Integer> ASKS_FOR_RETRY = Set.of(409, 429, 500, 502, 503, 504);

    /** The pauses between them double, and come to three seconds at most. */
    private static final int ATTEMPTS = 6;

    private static final long FIRST_PAUSE_NANOS = 100_000_000;
    private static final int MAX_ERROR_BYTES = 4096;
    private static final int MAX_LISTING_BYTES = 16 << 20;
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w{1,80})</Code>");

    /** A failure that another attempt would only meet again, or that has cost enough time. */
    private static final class Lasting extends IOException {
        Lasting(String message) {
            super(message);
        }
    }

    private interface Call<T> {
        T make() throws IOException;
    }

    private final BucketSpec spec;
    private final Duration timeout;
    private final Client client;

    Bucket(BucketSpec spec) {
        this(spec, Duration.ofSeconds(30));
    }

    Bucket(BucketSpec spec, Duration timeout) {
        this.spec = spec;
        this.timeout = timeout;
        client = Client.s3()
                .region(spec.region())
                .accessKey(spec.accessKey())
                .secretKey(spec.secretKey())
                .baseUrlFactory((_, _) -> spec.endpoint() + "/")
                .httpClient((url, method, headers, _, _, _) -> answerOf(connect(url, method, headers)))
                // Uploads bypass the library, so all requests are repeated here.
                .retryCondition(_ -> false)
                .retryException(_ -> false)
                .build();
    }

    /** Empty if there is no such object. */
    OptionalLong size(String path) {
        return repeat("find", path, () -> find(path));
    }

    private OptionalLong find(String path) throws IOException {
        try (ResponseInputStream answer = object(path).method(HttpMethod.HEAD).responseInputStream()) {
            if (answer.statusCode() == HTTP_NOT_FOUND) {
                return OptionalLong.empty();
            }
            expect(HTTP_OK, answer);
            return OptionalLong.of(
                    Long.parseLong(answer.header("Content-Length").orElse("no length")));
        }
    }

    /** The range must lie within the object. */
    void read(String path, long position, byte[] into, int length) {
        var _ = repeat("read", path, () -> {
            Request request = object(path).header("Range", "bytes=" + position + "-" + (position + length - 1));
            try (ResponseInputStream answer = request.responseInputStream()) {
                expect(position == 0 && answer.statusCode() == HTTP_OK ? HTTP_OK : HTTP_PARTIAL, answer);
                if (answer.readNBytes(into, 0, length) < length) {
                    throw new IOException("the answer ended early");
                }
                return length;
            }
        });
    }

    /** The names of the objects under a folder that sort after {@code after}, which may be empty. */
    List<String> list(String folder, String after) {
        return list(folder, after, false, (name, _) -> name);
    }

    /** As {@link #list}, but the server may give one name, which ends in a slash, for all the objects of an inner folder. */
    List<String> listShallow(String folder) {
        return list(folder, "", true, (name, _) -> name);
    }

    List<Map.Entry<String, Long>> sizes(String folder) {
        return list(folder, "", false, (name, object) -> Map.entry(name, Long.valueOf(object.content("Size"))));
    }

    private <T> List<T> list(
            String folder, String after, boolean isShallow, BiFunction<String, XmlElement, T> describe) {
        String start = key(folder.isEmpty() ? "" : folder + "/");
        List<T> objects = new ArrayList<>();
        // A page may be empty without being the last, so only the server's token can say where the next one starts.
        Set<String> tokens = new HashSet<>();
        String token = "";
        do {
            String last = token;
            token = repeat("list", folder, () -> {
                XmlElement page = listPage(start, after, isShallow, last);
                page.childrenWithName("Contents")
                        .forEach(object ->
                                objects.add(describe.apply(object.content("Key").substring(start.length()), object)));
                page.childrenWithName("CommonPrefixes")
                        .forEach(inner -> objects.add(
                                describe.apply(inner.content("Prefix").substring(start.length()), inner)));
                boolean more = page.content("IsTruncated").equals("true");
                String next = more ? page.content("NextContinuationToken") : "";
                if (more && (next.isEmpty() || !tokens.add(next))) {
                    throw new Lasting("the server's pages do not advance");
                }
                return next;
            });
        } while (!token.isEmpty());
        return objects;
    }

    private XmlElement listPage(String start, String after, boolean isShallow, String token) throws IOException {
        Request request = client.path(spec.bucket()).query("list-type", "2").query("prefix", start);
        if (isShallow) {
            request.query("delimiter", "/");
        }
        if (!token.isEmpty()) {
            request.query("continuation-token", token);
        } else if (!after.isEmpty()) {
            request.query("start-after", start + after);
        }
        try (ResponseInputStream answer = request.responseInputStream()) {
            expect(HTTP_OK, answer);
            byte[] page = answer.readNBytes(MAX_LISTING_BYTES);
            if (page.length < answer.header("Content-Length").map(Long::valueOf).orElse(0L)) {
                throw new IOException("the answer ended early");
            }
            return XmlElement.parse(new String(page, UTF_8));
        }
    }

    /**
     * Returns false if {@code onlyIfAbsent} and the object exists, which may be the work of an attempt that seemed to fail. The
     * library signs the request, but it sends only whole arrays, and one of a segment's size would stay in the process's old
     * generation. So the file is streamed.
     */
    boolean put(String path, DiskFile file, boolean onlyIfAbsent) {
        AtomicBoolean wasCutOff = new AtomicBoolean();
        return repeat("store", path, () -> {
            // A server may refuse a large upload by closing the connection, and its answer is then never read.
            if (onlyIfAbsent && wasCutOff.get() && find(path).isPresent()) {
                return false;
            }
            Map<String, String> headers = new HashMap<>();
            headers.put("Content-MD5", md5(file));
            if (onlyIfAbsent) {
                headers.put("If-None-Match", "*");
            }
            // With any body, the library signs it as unsigned. The signed MD5 protects the real one.
            Request request =
                    object(path).method(HttpMethod.PUT).requestBody(new byte[1]).unsignedPayload();
            headers.forEach(request::header);
            headers.put("x-amz-content-sha256", "UNSIGNED-PAYLOAD");
            headers.put("Content-Type", "application/octet-stream");
            // The library leaves the semicolons between signed headers unescaped, and servers written in Go drop those.
            URL url = URI.create(request.presignedUrl(15, TimeUnit.MINUTES).replace(";", "%3B"))
                    .toURL();
            HttpURLConnection connection = connect(url, "PUT", headers);
            return within(
                    timeout.plusSeconds(file.size() / LEAST_BYTES_PER_SECOND),
                    () -> upload(connection, file, wasCutOff));
        });
    }

    private static boolean upload(HttpURLConnection connection, DiskFile file, AtomicBoolean wasCutOff)
            throws IOException {
        wasCutOff.set(true);
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(file.size());
        try (OutputStream body = connection.getOutputStream()) {
            copy(file, body);
        }
        try (ResponseInputStream answer = answerOf(connection)) {
            wasCutOff.set(false);
            if (answer.statusCode() == HTTP_PRECON_FAILED) {
                return false;
            }
            expect(HTTP_OK, answer);
            return true;
        }
    }

    /** Closing a TLS socket waits for the write that is stuck. Interrupting a virtual thread closes the socket beneath. */
    private static <T> T within(Duration limit, Call<T> call) throws IOException {
        FutureTask<T> task = new FutureTask<>(call::make);
        Thread.ofVirtual().start(task);
        try {
            return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (TimeoutException _) {
            throw new Lasting("it took over " + limit.toSeconds() + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            task.cancel(true);
        }
    }

    private <T> T repeat(String verb, String path, Call<T> call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.make();
            } catch (IOException | RuntimeException e) {
                Throwable cause = e instanceof UncheckedIOException && e.getCause() != null ? e.getCause() : e;
                if (attempt == ATTEMPTS || !mayPass(cause)) {
                    throw new UncheckedIOException(
                            "cannot " + verb + " " + spec + "/" + path + ": " + describe(cause),
                            new IOException(cause));
                }
            }
            long pauseNanos = FIRST_PAUSE_NANOS << (attempt - 1);
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos));
        }
    }

    /** The JDK reports a broken connection by many kinds of exception, so the failures that last are the ones listed. */
    private static boolean mayPass(Throwable failure) {
        return failure instanceof IOException
                && !(failure instanceof Lasting
                        || failure instanceof InterruptedIOException
                        || failure instanceof UnknownHostException
                        || failure.getCause() instanceof CertificateException);
    }

    private static String md5(DiskFile file) throws IOException {
        try {
            MessageDigest digest = MessageDigest.getInstance("MD5");
            copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
            return Base64.getEncoder().encodeToString(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has MD5", e);
        }
    }

    private static void copy(DiskFile file, OutputStream to) throws IOException {
        byte[] piece = new byte[32 * 1024];
        for (long at = 0, size = file.size(); at < size; at += piece.length) {
            to.write(piece, 0, file.read(at, piece, 0, piece.length));
        }
    }

    private Request object(String path) {
        return client.path((spec.bucket() + "/" + key(path)).split("/", -1));
    }

    private String key(String path) {
        return spec.prefix() + "/" + path;
    }

    /** Requests go to the configured endpoint and nowhere else, so a redirect is an error. */
    private HttpURLConnection connect(URL url, String method, Map<String, String> headers) throws IOException {
        HttpURLConnection connection = (HttpURLConnection) url.openConnection();
        connection.setRequestMethod(method);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) timeout.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        headers.forEach(connection::setRequestProperty);
        return connection;
    }

    private static ResponseInputStream answerOf(HttpURLConnection connection) throws IOException {
        int status = connection.getResponseCode();
        InputStream given = status / 100 == 2 ? connection.getInputStream() : connection.getErrorStream();
        InputStream body = given == null ? InputStream.nullInputStream() : given;
        return new ResponseInputStream(body, status, connection.getHeaderFields(), body);
    }

    private static void expect(int status, ResponseInputStream answer) throws IOException {
        if (answer.statusCode() != status) {
            Matcher code = ERROR_CODE.matcher(new String(answer.readNBytes(MAX_ERROR_BYTES), UTF_8));
            String message = "the server answered " + answer.statusCode() + (code.find() ? " " + code.group(1) : "");
            throw ASKS_FOR_RETRY.contains(answer.statusCode()) ? new IOException(message) : new Lasting(message);
        }
    }

    private static @Nullable String describe(Throwable cause) {
        return cause.getClass() == IOException.class || cause instanceof Lasting
                ? cause.getMessage()
                : cause.toString();
    }
}
