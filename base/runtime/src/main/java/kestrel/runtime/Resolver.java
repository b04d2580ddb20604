package kestrel.runtime;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.platform.Address;

/**
 * Looks names up for a loop. One that gets no answer blocks for many seconds, and is asked for again meanwhile, so each
 * address has at most one look-up, on a thread of its own.
 */
final class Resolver {
    private record Caller(BooleanSupplier hasLeft, Consumer<InetSocketAddress> answer) {}

    private final EventLoop loop;
    private final Function<Address, InetSocketAddress> lookUp;
    private final Map<Address, List<Caller>> waiting = new HashMap<>();

    Resolver(EventLoop loop, Function<Address, InetSocketAddress> lookUp) {
        this.loop = loop;
        this.lookUp = lookUp;
    }

    /** Answers later, on the loop's thread, unless the caller has left by then. */
    void resolve(Address address, BooleanSupplier hasLeft, Consumer<InetSocketAddress> answer) {
        List<Caller> callers = waiting.computeIfAbsent(address, _ -> {
            Thread.ofPlatform().name("resolver").daemon().start(() -> serve(address));
            return new ArrayList<>();
        });
        callers.removeIf(caller -> caller.hasLeft.getAsBoolean());
        callers.add(new Caller(hasLeft, answer));
    }

    private void serve(Address address) {
        try {
            InetSocketAddress found = lookUp.apply(address);
            loop.post(() ->
                    Objects.requireNonNull(waiting.remove(address)).forEach(caller -> caller.answer.accept(found)));
        } catch (RuntimeException | Error e) {
            loop.fail(e);
        }
    }
}
