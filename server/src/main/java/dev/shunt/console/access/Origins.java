package dev.shunt.console.access;

import dev.shunt.console.http.HttpRefusal;
import dev.shunt.console.http.Request;
import dev.shunt.console.http.Status;
import java.util.regex.Pattern;

/**
 * Keeps other sites from using a visitor's browser. That matters most on loopback, where there is no login, and where any
 * page that the user opens can send requests.
 */
public final class Origins {
    /** Any port, as a tunnel may have changed it. */
    private static final Pattern LOOPBACK =
            Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d{1,5})?", Pattern.CASE_INSENSITIVE);

    private final boolean secured;

    /** A secured node speaks TLS and demands a login. */
    public Origins(boolean secured) {
        this.secured = secured;
    }

    /**
     * A site can point its own name at 127.0.0.1, and the browser then takes this node for a part of that site. The name
     * gives it away. A secured node may have any name, as that site would have neither its certificate nor a login.
     */
    public void requireKnownHost(Request request) {
        if (!secured && !LOOPBACK.matcher(request.header("host").orElse("")).matches()) {
            throw new HttpRefusal(Status.FORBIDDEN, "This node answers only to localhost and 127.0.0.1.");
        }
    }

    /** Browsers say where a request comes from, and no page can forge that. Other clients say nothing. */
    public void requireOwnPage(Request request) {
        String own = (secured ? "https://" : "http://") + request.header("host").orElse("");
        boolean foreign = !request.header("origin").orElse(own).equalsIgnoreCase(own)
                || request.header("sec-fetch-site")
                        .filter(site -> !site.equals("same-origin") && !site.equals("none"))
                        .isPresent();
        if (foreign) {
            throw new HttpRefusal(Status.FORBIDDEN, "Requests from other sites are refused.");
        }
    }

    /** A second lock: before it sends this type to another site, a browser asks for a leave that is never given. */
    public void requireJson(Request request) {
        if (!request.header("content-type").orElse("").split(";", 2)[0].strip().equalsIgnoreCase("application/json")) {
            throw new HttpRefusal(Status.FORBIDDEN, "The API takes only Content-Type: application/json.");
        }
    }
}
