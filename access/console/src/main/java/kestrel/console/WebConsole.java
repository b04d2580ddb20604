package kestrel.console;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.apis.ApiServers;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Key;
import kestrel.protocol.Sites;
import kestrel.protocol.Venue;
import kestrel.web.Exchange;
import kestrel.web.HttpError;
import kestrel.web.Json;
import kestrel.web.Route;
import org.jspecify.annotations.Nullable;

/** The console's routes. Its files hold no data and need no key. Books and accounts come from the trading API. */
public final class WebConsole {
    /** With trusted types required and none allowed, the browser itself refuses to turn any text into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private final ApiServers apis;
    private final Watcher watcher;
    private final Map<String, byte[]> files = new ConcurrentHashMap<>();

    private WebConsole(ApiServers apis) {
        this.apis = apis;
        watcher = new Watcher(apis.site()::spec);
    }

    public static List<Route> routes(ApiServers apis) {
        WebConsole console = new WebConsole(apis);
        return List.of(
                Route.open("/console/state", console::serveState),
                Route.open("/console/gateways", console::serveGateways),
                Route.open("/console/*", exchange -> console.serveFile(exchange.rest(), exchange)),
                Route.open("/", exchange -> console.serveFile("index.html", exchange)));
    }

    private void serveState(Exchange exchange) {
        if (!apis.holdsLease()) {
            serveOutline(exchange);
        } else if (exchange.admit()) {
            servePicture(exchange);
        }
    }

    /** No key can be vouched for without a lease, so this tells only which processes, and which sites, answer. */
    private void serveOutline(Exchange exchange) {
        exchange.ask(0, watcher::look, round -> {
            Venue venue = watcher.venue().orElseThrow(HttpError::outOfTouch);
            // A member with no leader may lack a new key. A standby gets one within moments.
            Key key = exchange.keyAmong(venue.keys(), Key.Access.OPERATE)
                    .orElseThrow(() -> venue.sites().stage() == Sites.Stage.FOLLOWING
                            ? HttpError.badKey()
                            : HttpError.outOfTouch());
            ConsoleView picture = new ConsoleView(round, venue, key, apis.site()::url);
            if (!picture.explainsMissingLease()) {
                throw HttpError.outOfTouch();
            }
            Json out = new Json().object().text("gateway", apis.name());
            picture.writeOutline(out);
            exchange.answer(200, out.endObject());
        });
    }

    private void servePicture(Exchange exchange) {
        exchange.require(Key.Access.OPERATE);
        exchange.ask(0, watcher::look, round -> {
            Json out = new Json().object().text("gateway", apis.name());
            new ConsoleView(round, apis.directory().venue(), exchange.login().key(), apis.site()::url).write(out);
            exchange.answer(200, out.endObject());
        });
    }

    /** From the cluster file. It needs no key, since none can be checked in an outage, and every client is given these addresses. */
    private void serveGateways(Exchange exchange) {
        Json out = new Json().object().name("gateways").array();
        for (ProcessSpec process : apis.site().spec().processes()) {
            Address http = process.endpoints().http();
            if (http != null && !process.name().equals(apis.name())) {
                out.object()
                        .text("name", process.name())
                        .text("console", apis.site().url(http))
                        .endObject();
            }
        }
        exchange.answer(200, out.endArray().endObject());
    }

    private void serveFile(String name, Exchange exchange) {
        String type = name.matches("[a-z]+\\.[a-z]+") ? TYPES.get(name.substring(name.indexOf('.') + 1)) : null;
        byte[] content = type == null ? null : files.computeIfAbsent(name, WebConsole::load);
        if (type == null || content == null) {
            throw new HttpError(404, "not_found", "the console has no such file; it starts at /");
        }
        exchange.answerHeader("content-security-policy", POLICY)
                .answerHeader("referrer-policy", "no-referrer")
                .answer(200, type, content);
    }

    private static byte @Nullable [] load(String name) {
        try (InputStream in = WebConsole.class.getResourceAsStream(name)) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
