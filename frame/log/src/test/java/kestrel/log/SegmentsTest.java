package kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.NoSuchFileException;
import kestrel.platform.Disk;
import org.junit.jupiter.api.Test;

class SegmentsTest {
    @Test
    void aSegmentThatIsMadeJustAfterItWasMissedCountsAsAbsent() {
        Folder made = new TestLog(1).log.segments().folder();
        Disk tooEarly = (Disk) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open")) {
                        throw new UncheckedIOException(new NoSuchFileException((String) arguments[0]));
                    }
                    return method.invoke(made.disk(), arguments);
                });

        assertThat(new Segments(made).startCursor(0)).isEqualTo(Cursor.START);
        assertThat(new Segments(new Folder(tooEarly, made.path(), made.clusterId())).startCursor(0))
                .isNull();
    }
}
