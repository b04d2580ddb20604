package kestrel.bench.fleet;

import java.util.List;
import kestrel.checker.spread.Division;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Tells the machines of a distributed benchmark how its check is divided, and so which checker gets each stream of
 * recorded requests and reports.
 *
 * @param shares where each share of the check takes its streams
 * @param epochNanos the director's time at tick zero
 */
record CheckPlan(Division division, List<Address> shares, long epochNanos) {
    void write(Encoder out) {
        out.varint(division.recordings()).varint(division.pairStages()).varint(division.accountStages());
        out.list(shares, (share, to) -> to.text(share.toString()));
        out.i64(epochNanos);
    }

    /** A share that the director runs itself listens as the director does, which may be on all its addresses. */
    static CheckPlan read(Decoder in, Address director) {
        int recordings = in.count();
        int pairStages = in.count();
        int accountStages = in.count();
        List<Address> shares = in.list(from -> Address.parse(from.text())).stream()
                .map(share -> isWildcard(share) ? new Address(director.host(), share.port()) : share)
                .toList();
        return new CheckPlan(new Division(recordings, shares.size(), pairStages, accountStages), shares, in.i64());
    }

    private static boolean isWildcard(Address address) {
        return address.host().matches("[0.:]+");
    }
}
