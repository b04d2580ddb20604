package kestrel.client;

import java.util.Arrays;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/**
 * The latest listing, for all the clients of one thread. It takes some 200 KB once it is decoded, so a crowd in which each had its own
 * would spend its arrival collecting garbage.
 */
final class Listings {
    private GatewayMessage.@Nullable Welcome welcome;
    private int welcomeType;
    private byte[] welcomeBytes = {};
    private @Nullable Listing listing;
    private @Nullable Markets markets;

    /** As {@link GatewayMessage#read}, but the same welcome is decoded only once. */
    @Nullable
    GatewayMessage read(int type, Decoder in) {
        int from = in.offset();
        int to = from + in.remaining();
        if (type == welcomeType && Arrays.equals(welcomeBytes, 0, welcomeBytes.length, in.array(), from, to)) {
            return welcome;
        }
        GatewayMessage message = GatewayMessage.read(type, in);
        if (message instanceof GatewayMessage.Welcome latest && latest.listing() != null) {
            welcome = latest;
            welcomeType = type;
            welcomeBytes = Arrays.copyOfRange(in.array(), from, to);
        }
        return message;
    }

    Markets marketsOf(Listing wanted) {
        if (markets == null || !wanted.equals(listing)) {
            markets = new Markets(wanted);
        }
        // The next client will bring this very object, which is then equal at once.
        listing = wanted;
        return markets;
    }
}
