package kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import kestrel.protocol.legacy.SetPaused;
import kestrel.protocol.legacy.SplitPartition;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.CallOffPartition;
import kestrel.protocol.operate.Dismiss;
import kestrel.protocol.operate.Enrol;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.MoveTwin;
import kestrel.protocol.operate.NoteBackup;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.RoomStep;
import kestrel.protocol.operate.SetAside;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetIsolated;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import net.jqwik.api.Example;

/** The ledger keeps operations for good. */
class StoredOperationsTest {
    /** The bytes are those that release 0.5.0 wrote. */
    @Example
    void earlierReleasesBytesStay() {
        stored("00016b01680101ac02000000", new IssueKey(new Key("k", "h", Key.Access.TRADE, 1, 300)));
        stored("01046465736b", new RevokeKey("desk"));
        stored("02075ac3bc7269636808", new ListAsset("Zürich", 8));
        stored("030303412d4200010ac8010506e8070200", new ListPair(new Pair(3, "A-B", 0, 1, 10, 200, 5, 6, 1000, 2)));
        stored("04ac020102", new SetFees(300, 1, 2));
        stored("050403", new SetPairState(4, PairState.HALTED));
        stored("0680808080802001", new SetFrozen(1L << 40, true));
        stored("08016d0573706172650168d836000161", new Enrol(new Enrolment("m", "spare", "h", 7000, 0, "a")));
        stored("090773706172652d30", new Dismiss("spare-0"));
        stored("0a0201610162", new MoveTwin(2, "a", "b"));
        stored("0b03776879", new Remark("why"));
        stored("0c010201000000000000", new SetAside(1, 258));
        stored("0d27", new BringBack(39));
        stored("0e01", new SetPaused(true));
        stored("0f0001", new SplitPartition(0, 1));
        stored("1000", new SetHalted(false));
        stored("110201f0a204", new NoteBackup(List.of(1L, 70_000L)));
        stored(
                "13010100000000000000feffffffffffffff0300000000000000040000000000000005060702ffffffffffffffffff0108",
                new RetireBatch(
                        true, new RetireBatch.Digest(1, -2), new RetireBatch.Digest(3, 4), 5, 6, 7, List.of(-1L, 8L)));
        stored(
                "1500010101660566756e64730168d936000162",
                new AddPartition(0, 1, List.of(new Enrolment("f", "funds", "h", 7001, 0, "b"))));
        stored("1602", new CallOffPartition(2));
        stored("170701", new SetIsolated(7, true));
        stored("18010102ac02010506", new RoomStep(true, 1, 2, 300, -1, 5, 6));
    }

    @Example
    void soDoThoseOfTheActionsAddedSince() {
        stored(
                HexFormat.of().toHexDigits((byte) Operation.Kind.FINALIZE_UPGRADE.ordinal()) + "06",
                new FinalizeUpgrade(6));
        stored(
                HexFormat.of().toHexDigits((byte) Operation.Kind.SET_REFERENCE.ordinal()) + "01ac02",
                new SetReference(1, 300));
    }

    @Example
    void aStateThatStandsForLaterOnesIsNeverTaken() {
        Encoder out = new Encoder();
        new SetPairState(0, PairState.OTHER).write(out);

        assertThatThrownBy(() -> Operation.read(new Decoder().wrap(out))).isInstanceOf(UnknownFormatException.class);
    }

    private static void stored(String hex, Operation operation) {
        byte[] bytes = HexFormat.of().parseHex(hex);
        Encoder out = new Encoder();
        operation.write(out);

        assertThat(out.toArray()).as("%s", operation).isEqualTo(bytes);
        assertThat(Operation.read(Decoder.of(bytes))).isEqualTo(operation);
        for (int length = 0; length < bytes.length; length++) {
            Decoder cut = Decoder.of(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> Operation.read(cut)).isInstanceOf(MalformedException.class);
        }
    }
}
