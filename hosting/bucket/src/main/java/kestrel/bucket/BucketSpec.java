package kestrel.bucket;

import java.net.URI;
import java.net.URISyntaxException;
import org.jspecify.annotations.Nullable;

/**
 * Where objects go, and the key that may put them there. Nothing is ever taken from the environment.
 *
 * @param endpoint the server, such as {@code https://s3.example.com}; the bucket follows it in the path
 * @param prefix the folder in the bucket
 */
public record BucketSpec(
        String endpoint, String region, String bucket, String prefix, String accessKey, String secretKey) {
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]*";
    private static final String KEY = "[!-~&&[^\"\\\\]]+";

    public BucketSpec {
        endpoint = endpoint.replaceAll("/+$", "");
        // The scheme's own port is left out of the Host header, which is signed.
        endpoint = endpoint.replaceFirst("^(http://.*):0*80$|^(https://.*):0*443$", "$1$2");
        require(
                endpoint.matches("https?://[A-Za-z0-9.:\\[\\]-]+") && hostOf(endpoint) != null,
                "the endpoint must be http://HOST[:PORT] or https://HOST[:PORT]");
        require(region.matches(NAME), "the region may hold only letters, digits, '.', '_' and '-'");
        require(bucket.matches(NAME), "the bucket's name may hold only letters, digits, '.', '_' and '-'");
        require(
                prefix.matches(NAME + "(/" + NAME + ")*"),
                "the prefix must be names of letters, digits, '.', '_' and '-', joined by '/'");
        require(
                accessKey.matches(KEY) && secretKey.matches(KEY),
                "the keys must be printable ASCII without spaces, quotes or backslashes");
    }

    public boolean isEncrypted() {
        return endpoint.startsWith("https:");
    }

    public String host() {
        return URI.create(endpoint).getHost();
    }

    /** Leaves the keys out. */
    @Override
    public String toString() {
        return endpoint + "/" + bucket + "/" + prefix;
    }

    private static @Nullable String hostOf(String endpoint) {
        try {
            URI uri = new URI(endpoint);
            return uri.getPort() > 65_535 ? null : uri.getHost();
        } catch (URISyntaxException _) {
            return null;
        }
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalArgumentException(problem);
        }
    }
}
