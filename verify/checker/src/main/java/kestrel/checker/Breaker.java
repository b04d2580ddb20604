package kestrel.checker;

/** A pair's circuit breaker, which is off when {@code bps} is zero. */
public record Breaker(int bps, long windowMicros, long pauseMicros) {
    public static final Breaker NONE = new Breaker(0, 0, 0);
}
