package kestrel.replication.site;

import kestrel.log.EndNotices;
import kestrel.log.Folder;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.replication.consensus.Group;

/**
 * Fences a site for good once a promotion or a restore has replaced it. The member records that on its disk and tells
 * every other member. The site's lease is not enough: a site whose standby is detached needs none, and would go on
 * whenever the witness is unreachable.
 */
final class SiteEnd {
    private static final long TELL_GAP_NANOS = 100_000_000;

    private final Group group;
    private final Folder folder;
    private final String file;
    private boolean known;
    private long tellAt;

    SiteEnd(Group group, SiteSpec site) {
        this.group = group;
        folder = group.host.folder(EndNotices.FOLDER);
        file = folder.file(site.name());
        known = folder.disk().exists(file);
        group.host.mesh().on(MessageType.SITE_ENDED, (_, message) -> {
            // Without the flag it may be a hand-over, which the standby has yet to fetch from these members.
            if (message.hasRemaining() && message.flag()) {
                record();
            }
        });
    }

    boolean isKnown() {
        return known;
    }

    /** Blocks until it is durable. */
    void record() {
        if (!known) {
            folder.disk().create(file).close();
            folder.sync();
            known = true;
            group.note("has learnt that the venue has left this site, and takes no part ever again");
        }
    }

    void tellOthers(long nowNanos) {
        if (known && nowNanos >= tellAt) {
            tellAt = nowNanos + TELL_GAP_NANOS;
            Mesh mesh = group.host.mesh();
            for (int each : mesh.spec().groups()) {
                for (String member : mesh.spec().members(each)) {
                    if (!member.equals(mesh.self())) {
                        Link link = mesh.link(member);
                        link.begin(MessageType.SITE_ENDED).flag(true);
                        link.send();
                    }
                }
            }
        }
    }
}
