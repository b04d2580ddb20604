package kestrel.replication.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import kestrel.platform.Disk;
import kestrel.simworld.SimDisk;
import org.junit.jupiter.api.Test;

class WitnessFilesTest {
    private final Disk sound = new SimDisk(new SplittableRandom(1));

    @Test
    void storageOnWhichBothADetachAndAPromotionCouldSucceedIsRefused() {
        Disk overwrites = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    if (!method.getName().equals("renameIfAbsent")) {
                        return method.invoke(sound, arguments);
                    }
                    sound.rename((String) arguments[0], (String) arguments[1]);
                    return true;
                });

        assertThatThrownBy(new WitnessFiles(overwrites, 7, "funds-0")::begin)
                .hasMessageContaining("replace another's file");
        assertThat(new WitnessFiles(sound, 7, "funds-0").begin()).isEqualTo(WitnessFiles.Word.NONE);
    }
}
