package kestrel.replication.site;

import java.util.List;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Sites;

/**
 * One funds member's view of the live site and its standby: their roles, the lag, and whatever would stop a promotion.
 * The {@code standby} commands and the metrics show it.
 *
 * @param lagNanos the age of the oldest commit that the standby has not confirmed
 * @param witnessTrouble why this member cannot read the witness, or an empty text
 * @param obstacle why the standby must not be promoted, or an empty text
 * @param shortfall why it could not trade at once if it were, or an empty text
 * @param compared how many times a standby's member has found a twin's checksum to be the live site's
 * @param rules the version of the latest that all the standby's processes know, or zero while one does not answer
 */
public record SiteStatus(
        Sites sites,
        Part part,
        long lagNanos,
        boolean hearsOtherSite,
        String witnessTrouble,
        String obstacle,
        String shortfall,
        long compared,
        int rules) {

    public static final String DETACHED =
            "it is detached, so it may lack confirmed transfers until it has caught up with the live site";

    public static final String UNDRAINED =
            "the live site cannot be drained, since one of its funds partitions or its order log is down or too slow";

    public static final String NO_GATEWAY = "none of its gateways runs";

    public enum Part {
        LEADS,
        VOTES,
        /** A standby's member that has caught up since it started, and so has all that it ever confirmed. */
        FOLLOWS,
        /** One that has not. It can join a promotion only with the word of both others. */
        CATCHES_UP,
        /** Its site is being promoted, and has yet to log that. */
        TAKES_OVER
    }

    /**
     * What two of a standby's members agree on, given each one's {@link #shortfall}. Each asks the site's other processes at its own
     * times. The commands and the live site must judge by this one rule, or a standby could say that it is ready and be refused.
     */
    public static String agreedShortfall(List<String> ofMembers) {
        List<String> said = ofMembers.stream().sorted().toList();
        return said.size() >= 2
                ? said.get(1)
                : said.isEmpty() ? "it is silent" : "only one of its funds members is heard";
    }

    public boolean isOfStandby() {
        return part != Part.LEADS && part != Part.VOTES;
    }

    public void report(Vitals out) {
        boolean isSuperseded = !isOfStandby() && sites.stage() == Sites.Stage.HANDED_OVER;
        out.add(Vital.SITE_LIVE, !isOfStandby() && !isSuperseded);
        // A superseded site no longer reads the witness or hears its standby, and needs neither.
        if (!sites.hasStandby() || isSuperseded) {
            return;
        }
        out.add(Vital.WITNESS_REACHED, witnessTrouble.isEmpty());
        if (part != Part.VOTES) {
            out.add(Vital.STANDBY_LAG_SECONDS, lagNanos / 1000);
            out.add(Vital.STANDBY_ATTACHED, sites.isBound());
            out.add(Vital.STANDBY_READY, sites.isBound() && obstacle.isEmpty() && shortfall.isEmpty());
        }
    }

    public Encoder write() {
        return sites.write(new Encoder())
                .code(part)
                .varint(lagNanos)
                .flag(hearsOtherSite)
                .text(witnessTrouble)
                .text(obstacle)
                .text(shortfall)
                .varint(compared)
                .varint(rules);
    }

    public static SiteStatus read(Decoder in) {
        return new SiteStatus(
                Sites.read(in),
                in.code(Part.values()),
                in.varint(),
                in.flag(),
                in.text(),
                in.text(),
                in.text(),
                in.varint(),
                in.count());
    }
}
