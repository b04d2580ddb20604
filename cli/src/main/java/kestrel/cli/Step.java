package kestrel.cli;

import java.math.BigDecimal;

/**
 * The size of a tick, a lot or a unit.
 *
 * @param unscaled the size times {@code 10^scale}, or zero if that does not fit
 */
record Step(BigDecimal size, long unscaled, int scale) {
    static Step of(BigDecimal size) {
        BigDecimal plain = size.stripTrailingZeros();
        plain = plain.setScale(Math.max(0, plain.scale()));
        boolean fits = plain.unscaledValue().bitLength() < Long.SIZE;
        return new Step(plain, fits ? plain.unscaledValue().longValueExact() : 0, plain.scale());
    }
}
