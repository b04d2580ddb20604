package kestrel.web;

import org.jspecify.annotations.Nullable;

/**
 * What answers one method on one path.
 *
 * @param path exact, or ending in {@code *} to take all paths that start so; {@link Exchange#rest} has the remainder
 * @param open whether it is served without a key. Otherwise a missing or wrong key gets a 401 before the handler runs
 */
public record Route(String method, String path, boolean open, Handler handler) {
    /** Runs on one of the API's threads, and must not block. It answers now or later, or throws {@link HttpError}. */
    @FunctionalInterface
    public interface Handler {
        void handle(Exchange exchange);
    }

    public static Route get(String path, Handler handler) {
        return new Route("GET", path, false, handler);
    }

    public static Route post(String path, Handler handler) {
        return new Route("POST", path, false, handler);
    }

    /** A GET that needs no key. */
    public static Route open(String path, Handler handler) {
        return new Route("GET", path, true, handler);
    }

    /** What the star stands for, or null if the path is not this route's. */
    @Nullable
    String match(String requested) {
        if (!path.endsWith("*")) {
            return path.equals(requested) ? "" : null;
        }
        return requested.regionMatches(0, path, 0, path.length() - 1) ? requested.substring(path.length() - 1) : null;
    }
}
