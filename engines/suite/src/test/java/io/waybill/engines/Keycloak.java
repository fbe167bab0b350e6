package io.waybill.engines;

import static java.util.stream.Collectors.joining;

import io.waybill.cli.Await;
import io.waybill.cli.Ports;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A real Keycloak with one realm. Each of its clients has a realm role of its own name, and the secret {@code secret}. */
record Keycloak(Process process, URI issuer) implements AutoCloseable {
    /** Keycloak refuses the scope for which Iceberg's clients ask by default. */
    static final String SCOPE = "profile";

    private static final String CLIENT = """
            {"clientId": "%s", "secret": "secret", "serviceAccountsEnabled": true, "protocolMappers": [
              {"name": "audience", "protocol": "openid-connect", "protocolMapper": "oidc-audience-mapper",
               "config": {"included.custom.audience": "waybill", "access.token.claim": "true"}}]}""";
    private static final String USER = """
            {"username": "service-account-%s", "enabled": true, "serviceAccountClientId": "%<s", "realmRoles": ["%<s"]}""";

    static Keycloak start(Path directory, List<String> clients) throws IOException {
        Files.writeString(directory.resolve("realm.json"), """
                {"realm": "lake", "enabled": true, "accessTokenLifespan": 3600,
                 "roles": {"realm": [%s]}, "clients": [%s], "users": [%s]}""".formatted(
                        each(clients, "{\"name\": \"%s\"}"), each(clients, CLIENT), each(clients, USER)));
        int port = Ports.claimFree().first();
        Path log = directory.resolve("keycloak.log");
        ProcessBuilder command = new ProcessBuilder(
                        Checkout.file("engines/keycloak").toString(), directory.toString(), Integer.toString(port))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        command.environment().put("JAVA_HOME", System.getProperty("java.home"));
        Keycloak keycloak =
                new Keycloak(command.start(), URI.create("http://%s:%d/realms/lake".formatted(Ports.HOST, port)));
        Await.until(Duration.ofMinutes(10), () -> !keycloak.process.isAlive() || keycloak.isReady());
        if (!keycloak.isReady()) {
            keycloak.close();
            throw new IOException("Keycloak did not start: " + Files.readString(log));
        }
        return keycloak;
    }

    String tokenEndpoint() {
        return issuer + "/protocol/openid-connect/token";
    }

    Map<String, String> nodeSettings() {
        return Map.of(
                "auth.oidc.issuer", issuer.toString(),
                "auth.oidc.jwks-uri", issuer + "/protocol/openid-connect/certs",
                "auth.oidc.audience", "waybill",
                "auth.oidc.principal-claim", "azp",
                "auth.oidc.groups-claim", "realm_access.roles");
    }

    /** How one of Iceberg's clients logs in. */
    Map<String, String> loginOf(String client) {
        return Map.of("credential", client + ":secret", "oauth2-server-uri", tokenEndpoint(), "scope", SCOPE);
    }

    @Override
    public void close() {
        process.descendants().forEach(ProcessHandle::destroyForcibly);
        Engine.kill(process);
    }

    private static String each(List<String> clients, String format) {
        return clients.stream().map(format::formatted).collect(joining(", "));
    }

    private boolean isReady() {
        try {
            return ((HttpURLConnection) issuer.toURL().openConnection()).getResponseCode() == 200;
        } catch (IOException notYet) {
            return false;
        }
    }
}
