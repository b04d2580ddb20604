package kestrel.protocol.payout;

import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * What a venue knows of the witness that holds its payout log. Only the rules of 0.8 set the last two fields.
 *
 * @param place the address at which the log goes on, or an empty text if the venue has no witness
 * @param firstPlace where the log began
 * @param firstHash of the log's first record. It changes only when an operator gives a log up for lost
 * @param epoch of the last claim that this venue or an ancestor made, or zero
 * @param drill whether the venue is a rehearsal, whose withdrawals nobody may pay
 * @param laterClaimant zero, or the highest history that began after this venue's and has claimed the log
 */
public record PayoutWitness(
        String place,
        String firstPlace,
        long firstHash,
        long epoch,
        boolean drill,
        long laterClaimant,
        List<NewAddress> newAddresses) {
    public static final PayoutWitness NONE = new PayoutWitness("", "", 0, 0, false, 0, List.of());
    public static final PayoutWitness DRILL = new PayoutWitness("", "", 0, 0, true, 0, List.of());

    /** Storage that records and cursors name as {@code place}, and that is now reached at {@code address}. */
    public record NewAddress(String place, String address) {}

    public static PayoutWitness of(String place, PayoutRecord first, long epoch) {
        return new PayoutWitness(place, place, first.hash(), epoch, false, 0, List.of());
    }

    public boolean exists() {
        return !place.isEmpty();
    }

    /** Where to find the storage that a record or a cursor names. */
    public String addressOf(String named) {
        return newAddresses.stream()
                .filter(each -> each.place.equals(named))
                .map(NewAddress::address)
                .findAny()
                .orElse(named);
    }

    public PayoutWitness at(String named, long newEpoch) {
        return new PayoutWitness(addressOf(named), firstPlace, firstHash, newEpoch, drill, laterClaimant, newAddresses);
    }

    public PayoutWitness claimedBy(long laterHistory) {
        return new PayoutWitness(
                place, firstPlace, firstHash, epoch, drill, Math.max(laterClaimant, laterHistory), newAddresses);
    }

    public PayoutWitness withAddress(String named, String address) {
        List<NewAddress> all = Stream.concat(
                        newAddresses.stream().filter(each -> !each.place.equals(named)),
                        Stream.of(new NewAddress(named, address)))
                .filter(each -> !each.place.equals(each.address))
                .toList();
        return new PayoutWitness(address, firstPlace, firstHash, epoch, drill, laterClaimant, all);
    }

    public Encoder write(Encoder out) {
        out.text(place).text(firstPlace).i64(firstHash).varint(epoch).flag(drill);
        if (laterClaimant != 0 || !newAddresses.isEmpty()) {
            out.varint(laterClaimant)
                    .list(newAddresses, (each, to) -> to.text(each.place).text(each.address));
        }
        return out;
    }

    /** It must be all that the decoder has left. */
    public static PayoutWitness read(Decoder in) {
        return new PayoutWitness(
                in.text(),
                in.text(),
                in.i64(),
                in.varint(),
                in.flag(),
                in.hasRemaining() ? in.varint() : 0,
                in.hasRemaining() ? in.list(each -> new NewAddress(each.text(), each.text())) : List.of());
    }
}
