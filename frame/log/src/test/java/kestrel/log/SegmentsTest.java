package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.atomic.AtomicBoolean;
import kestrel.platform.Disk;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    @Test
    void aSegmentThatIsMadeJustAfterItWasMissedIsRead() {
        Folder made = new TestLog(1).log.segments().folder();
        AtomicBoolean missed = new AtomicBoolean();
        Disk tooEarly = (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open") && !missed.getAndSet(true)) {
                        throw new UncheckedIOException(new NoSuchFileException((String) arguments[0]));
                    }
                    return method.invoke(made.disk(), arguments);
                });

        assertThat(new Segments(new Folder(tooEarly, made.path(), made.clusterId())).startCursor(0))
                .isEqualTo(Cursor.START);
        assertThat(missed).isTrue();
    }
}
