package kestrel.protocol;

/** Rates that hold on every pair for the accounts that have the class. See {@link FeeRates} for their unit. */
public record FeeClass(String name, int makerRate, int takerRate) {
    public long rates() {
        return FeeRates.of(makerRate, takerRate);
    }

    public void write(Encoder out) {
        out.text(name).i32(makerRate).i32(takerRate);
    }

    public static FeeClass read(Decoder in) {
        return new FeeClass(in.text(), in.i32(), in.i32());
    }
}
