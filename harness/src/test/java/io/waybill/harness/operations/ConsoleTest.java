package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.waybill.cli.LocalCluster;
import io.waybill.protocol.Keys;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The console shows nothing stale as current, and blames the right party. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTest {
    private LocalCluster cluster;
    private Browser browser;

    @BeforeAll
    void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir).brief().start();
    }

    @BeforeEach
    void open() {
        browser = new Browser(cluster.uris().getFirst());
        browser.awaitText("3 of 3");
    }

    @AfterEach
    void close() {
        browser.close();
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aSelectionHidesNoDeadNodeAndItsCommitsStayInTheChart() throws IOException {
        try (RESTCatalog catalog = new RESTCatalog()) {
            var properties = new HashMap<>(cluster.clientProperties());
            properties.put("uri", cluster.node("n3").uri().toString());
            catalog.initialize("n3", properties);
            catalog.createNamespace(Namespace.of("depot"));
            catalog.createTable(TableIdentifier.of("depot", "t"), new Schema())
                    .updateProperties()
                    .set("a", "b")
                    .commit();
        }
        await().atMost(Duration.ofSeconds(50)).until(() -> commitsInChart() > 0);
        browser.run("getSelection().selectAllChildren(document.querySelector('main'))");

        cluster.node("n3").kill();
        try {
            browser.awaitText("unreachable", "n3 did not report");
            assertThat(commitsInChart()).isPositive();
        } finally {
            cluster.node("n3").start().awaitReady();
        }
    }

    @Test
    void aWarehouseThatIsChosenStaysChosenAndShowsOnlyItsOwnTables() throws IOException {
        new Operator(cluster.uris().getFirst()).json("warehouse", "create", "sales", "--location", "s3://sales");
        try (RESTCatalog catalog = new RESTCatalog()) {
            var properties = new HashMap<>(cluster.clientProperties());
            properties.put("warehouse", "sales");
            catalog.initialize("sales", properties);
            catalog.createNamespace(Namespace.of("shop"));
            catalog.createTable(TableIdentifier.of("shop", "orders"), new Schema())
                    .updateProperties()
                    .set("a", "b")
                    .commit();
        }
        browser.reloadAfter("").awaitText("sales/shop.orders");

        browser.follow("Tables").awaitState("Loaded");
        assertThat(browser.text()).doesNotContain("shop");
        browser.run("""
                const choice = document.querySelector('#warehouse');
                choice.selectedIndex = 1;
                choice.dispatchEvent(new Event('change'));""");
        browser.awaitText("shop.orders");
        browser.follow("shop.orders").awaitText("s3://sales/shop/orders");
    }

    @Test
    void aStorageOutageShows() {
        cluster.blob().pause();
        try {
            browser.awaitText("0 of 3", "cannot reach storage", "Storage does not answer", "silent for");
        } finally {
            cluster.blob().resume();
        }
    }

    @Test
    void aNodeThatHangsIsNotShownAsReadyEvenUnderASelection() {
        browser.run("getSelection().selectAllChildren(document.querySelector('main'))");
        cluster.node("n1").pause();
        try {
            browser.awaitText("does not answer");
            assertThat(browser.text()).doesNotContain("nodes ready");
            browser.follow("n2").awaitText("n1 did not report");
        } finally {
            cluster.node("n1").resume();
        }
    }

    @Test
    void aSlowLookUpDoesNotShowThePreviousKeysAnswer() {
        browser.submit("key", newKey()).awaitText("unseen", "None of your requests");

        browser.run("window.fetch = () => new Promise(() => {})").submit("key", newKey());

        assertThat(browser.text()).doesNotContain("unseen");
    }

    @Test
    void aNameThatABrowserWouldResolveOpensNothingElse() {
        browser.run("location.hash = 'view=table&namespace=depot&name=..'").awaitText("cannot ask for the name");
    }

    @Test
    void anOddTokenCanBeReplaced() {
        browser.run("sessionStorage.setItem('token', '\\u20ac')").awaitText("This cluster needs a token");
        browser.submit("token", "plain").awaitText("3 of 3");
    }

    @Test
    void signingOutLeavesTheTokenNowhereInTheTab() {
        browser.run("sessionStorage.setItem('token', '\\u20ac')").awaitText("This cluster needs a token");
        browser.submit("token", "plain").awaitText("3 of 3", "Sign out");

        browser.press("sign-out").awaitValue("sessionStorage.getItem('token')", null);

        assertThat(browser.valueOf("document.querySelector('[name=token]').value"))
                .isEqualTo("");
        assertThat(browser.text()).doesNotContain("Sign out");
    }

    @Test
    void theConsolesOwnErrorIsNotBlamedOnTheNode() {
        browser.run("window.fetch = async () => new Response('{}')").awaitText("The console cannot show this page");
    }

    private long commitsInChart() throws IOException {
        URI overview = cluster.uris().getFirst().resolve("/v1/admin/overview");
        try (InputStream in = overview.toURL().openStream()) {
            return JsonUtil.mapper().readTree(in).get("seconds").findValues("commits").stream()
                    .mapToLong(JsonNode::asLong)
                    .sum();
        }
    }

    private static String newKey() {
        return Keys.mint(System.currentTimeMillis(), ThreadLocalRandom.current())
                .toString();
    }
}
