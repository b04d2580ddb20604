package kestrel.cli.gateway;

import kestrel.apis.Site;
import kestrel.client.ClientOptions;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/** What the cluster's folder says of one gateway. */
public record GatewaySite(ClusterFolder folder, String name) implements Site {
    @Override
    public ClusterSpec spec() {
        return folder.spec();
    }

    @Override
    public ClientOptions clientOptions(String keyId, String secret) {
        int index = folder.gateways().indexOf(folder.member(name).clientAddress());
        return folder.clientOptions(new Credential(keyId, secret), index);
    }

    @Override
    public @Nullable String identity() {
        return folder.apiIdentity(name);
    }

    @Override
    public String url(Address endpoint) {
        return folder.url(endpoint);
    }
}
