package kestrel.checker;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The partial result of some of a check's stages: their violations, and their sums for the two promises that span all
 * pairs or all accounts. Tallies from several threads or machines are merged into one {@link Verdict}.
 */
public final class Tally {
    private final Verdict own;
    /** By asset: the listed balances less what was deposited and not withdrawn. */
    private final Map<Long, Long> surplus;

    private final ValueLimits valueLimits;

    Tally(Verdict own, Map<Long, Long> surplus, ValueLimits valueLimits) {
        this.own = own;
        this.surplus = surplus;
        this.valueLimits = valueLimits;
    }

    /** The verdict of a whole check. */
    public static Verdict judge(List<Tally> parts) {
        Violations violations = new Violations();
        Map<Long, Long> surplus = new TreeMap<>();
        for (Tally part : parts) {
            violations.addAll(part.own);
            part.surplus.forEach((asset, units) -> surplus.merge(asset, units, Long::sum));
        }
        ValueLimits.join(parts.stream().map(part -> part.valueLimits).toList()).judge(violations);
        surplus.forEach((asset, units) -> {
            if (units != 0) {
                violations.add(
                        Promise.CONSERVATION,
                        "asset " + asset + ": balances differ from deposits less withdrawals by " + units);
            }
        });
        return violations.verdict(
                sum(parts, Verdict::requests),
                sum(parts, Verdict::trades),
                sum(parts, Verdict::reads),
                sum(parts, Verdict::inconclusive));
    }

    public byte[] toBytes() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeInt(own.counts().size());
            for (var count : own.counts().entrySet()) {
                out.writeUTF(count.getKey().name());
                out.writeLong(count.getValue());
            }
            out.writeInt(own.examples().size());
            for (Violation example : own.examples()) {
                out.writeUTF(example.promise().name());
                // A read of a maker's thousands of assets can be too long for writeUTF.
                byte[] message = example.message().getBytes(StandardCharsets.UTF_8);
                out.writeInt(message.length);
                out.write(message);
            }
            for (long number : new long[] {own.requests(), own.trades(), own.reads(), own.inconclusive()}) {
                out.writeLong(number);
            }
            out.writeInt(surplus.size());
            for (var asset : surplus.entrySet()) {
                out.writeLong(asset.getKey());
                out.writeLong(asset.getValue());
            }
            valueLimits.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public static Tally of(byte[] bytes) {
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes))) {
            Map<Promise, Long> counts = new EnumMap<>(Promise.class);
            for (int left = in.readInt(); left > 0; left--) {
                counts.put(Promise.valueOf(in.readUTF()), in.readLong());
            }
            List<Violation> examples = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                examples.add(new Violation(
                        Promise.valueOf(in.readUTF()),
                        new String(in.readNBytes(in.readInt()), StandardCharsets.UTF_8)));
            }
            Verdict own = new Verdict(counts, examples, in.readLong(), in.readLong(), in.readLong(), in.readLong());
            Map<Long, Long> surplus = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                surplus.put(in.readLong(), in.readLong());
            }
            return new Tally(own, surplus, ValueLimits.read(in));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long sum(List<Tally> parts, ToLongFunction<Verdict> figure) {
        return parts.stream().map(part -> part.own).mapToLong(figure).sum();
    }
}
