package kestrel.protocol;

/**
 * A process's permission to stop. It is timed by that process's own uptime, and ends with its run, so no clocks are compared.
 *
 * @param until the run, and the uptime at which the permission lapses
 */
public record StopLease(String process, Uptime until) {
    /** How long a process has been up. The run tells that start of it from any other. */
    public record Uptime(long run, long nanos) {
        public Uptime plus(long moreNanos) {
            return new Uptime(run, nanos + moreNanos);
        }

        public Encoder write(Encoder out) {
            return out.i64(run).varint(nanos);
        }

        public static Uptime read(Decoder in) {
            return new Uptime(in.i64(), in.varint());
        }
    }

    public boolean holdsAt(Uptime uptime) {
        return uptime.run == until.run && uptime.nanos < until.nanos;
    }

    public void write(Encoder out) {
        until.write(out.text(process));
    }

    public static StopLease read(Decoder in) {
        return new StopLease(in.text(), Uptime.read(in));
    }
}
