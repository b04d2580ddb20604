package kestrel.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;
import org.jspecify.annotations.Nullable;

/** Polls one loop's {@link MemoryPipe}s, and has their memory mapped and unmapped off its thread. */
final class MemoryPipes {
    private final EventLoop loop;
    private final List<MemoryPipe> watched = new ArrayList<>();
    private final Set<SharedMemory> mapped = ConcurrentHashMap.newKeySet();
    private @Nullable Worker mapper;

    MemoryPipes(EventLoop loop) {
        this.loop = loop;
    }

    void add(MemoryPipe pipe) {
        watched.add(pipe);
    }

    /** Returns whether anything was delivered. */
    boolean read(long nowNanos) {
        boolean any = false;
        for (int i = watched.size() - 1; i >= 0; i--) {
            if (watched.get(i).staysWatched(nowNanos)) {
                any |= watched.get(i).read();
            } else {
                watched.remove(i);
            }
        }
        return any;
    }

    /** Returns whether the loop may block on its sockets. Either way {@link #stopWaiting} follows. */
    boolean tryToWait() {
        for (int i = 0; i < watched.size(); i++) {
            if (!watched.get(i).tryToWait()) {
                return false;
            }
        }
        return true;
    }

    void stopWaiting() {
        for (int i = 0; i < watched.size(); i++) {
            watched.get(i).stopWaiting();
        }
    }

    void map(Supplier<Optional<SharedMemory>> mapping, Consumer<SharedMemory> ifMapped) {
        mapper().submit(
                        () -> {
                            Optional<SharedMemory> memory = mapping.get();
                            memory.ifPresent(mapped::add);
                            return memory;
                        },
                        memory -> memory.ifPresent(ifMapped));
    }

    /** Not at once, since a read of it may be what closed its connection. */
    void release(SharedMemory memory) {
        loop.post(() -> mapper().submit(() -> unmap(memory), () -> {}));
    }

    /** Call it once the loop's workers have ended. */
    void close() {
        mapped.forEach(this::unmap);
    }

    private void unmap(SharedMemory memory) {
        if (mapped.remove(memory)) {
            memory.close();
        }
    }

    private Worker mapper() {
        if (mapper == null) {
            mapper = loop.newWorker("link-memory");
        }
        return mapper;
    }
}
