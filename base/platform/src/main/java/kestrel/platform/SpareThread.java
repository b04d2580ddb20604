package kestrel.platform;

import java.util.function.BooleanSupplier;

/** A thread that helps with work which its owner would otherwise do itself. It promises nothing: it may come late, or not at all. */
public interface SpareThread {
    SpareThread NONE = _ -> false;

    /**
     * Has it call {@code work} until that has returned false for a while. The work must not throw. Any thread may call this.
     *
     * @return whether it was awake
     */
    boolean offer(BooleanSupplier work);
}
