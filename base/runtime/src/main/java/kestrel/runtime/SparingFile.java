package kestrel.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/** A file of background work, which fails a write before that takes the device's last so many bytes. */
record SparingFile(DiskFile file, Disk device, long sparedBytes) implements DiskFile {
    @Override
    public long size() {
        return file.size();
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) {
        return file.read(position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) {
        if (device.freeBytes() - length < sparedBytes) {
            String problem = "the device has too little room, since its last " + sparedBytes
                    + " bytes are kept for the venue's logs; add space";
            throw new UncheckedIOException(problem, new IOException(problem));
        }
        file.write(position, bytes, offset, length);
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void forgetCached() {
        file.forgetCached();
    }

    @Override
    public void close() {
        file.close();
    }
}
