package kestrel.apis;

import kestrel.client.ClientOptions;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * What the FIX and HTTP servers need to know of the gateway that hosts them: its name, its cluster, its TLS identity,
 * and how to connect to it. Safe from any thread.
 */
public interface Site {
    /** The gateway's name in the cluster. */
    String name();

    ClusterSpec spec();

    /** Options for a client that prefers this gateway, and moves to another while this one is impaired. */
    ClientOptions clientOptions(String keyId, String secret);

    /** The APIs' key and certificates as PEM, or null if the cluster has no TLS. */
    @Nullable
    String identity();

    /** The URL of an HTTP endpoint, with no final slash. */
    String url(Address endpoint);
}
