package io.waybill.harness.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.waybill.cli.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the console makes of an overview, and what it says of its own state. The tests write that overview and move the
 * page's clock, so nothing depends on how fast the machine is.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleRedrawTest {
    private static final String SCRIPTED = """
            const tally = {commits: 1, conflicts: 0, refusals: 0, replays: 0, 'longest-wait-ms': 1};
            window.node = {id: 'n1', role: 'leader', state: 'ready',
              vitals: {'storage-ms': 30, 'disk-ms': 1, 'core-wait-ms': 0, weight: 100}};
            window.second = {commits: 1, conflicts: 0, 'p50-ms': 9, 'p99-ms': 9, 'answer-ms': 9,
              requests: 1, failed: 0, shed: 0, stages: {commits: 1, micros: {log: 9000}}};
            window.overview = {nodes: [node], seconds: [second, second], starving: [], latency: {'p99-ms': 9, 'max-ms': 9},
              tables: ['a', 'b', 'c'].map((name) => ({namespace: ['depot'], name, tally, writers: []}))};
            const realFetch = fetch;
            window.fetch = async (path, options) => {
              await window.gate;
              return path === '/v1/admin/overview' ? Response.json(overview) : realFetch(path, options);
            };
            window.holdAnswers = () => void (window.gate = new Promise((resolve) => (window.releaseAnswers = resolve)));
            window.clock = 1e12;
            Date.now = () => clock;
            """;

    private LocalCluster cluster;
    private Browser browser;

    @BeforeAll
    void start(@TempDir Path dir) {
        cluster = LocalCluster.in(dir).nodes(1).brief().start();
    }

    @BeforeEach
    void open() {
        browser = new Browser(cluster.uris().getFirst()).reloadAfter(SCRIPTED);
        browser.awaitState("Live").awaitText("No trouble");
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
    void aRedrawKeepsTheScrollAndTheFocusWhileRowsMove() {
        String list = "document.querySelector('[data-key=\"Starving writers\"] .scroll')";
        browser.run("""
                overview.starving = Array.from({length: 50}, (_, i) =>
                  ({namespace: ['depot'], name: 'a', writer: 'w' + i, conflicts: 3, 'waited-ms': 9000, 'silent-ms': 0}));
                """).awaitText("w49");
        browser.run("document.querySelector('[data-key=\"Busiest tables\"] a').focus(); scrollTo(0, 300);" + list
                + ".scrollTop = 200");

        browser.run("overview.tables.reverse(); overview.starving[49].writer = 'newcomer'")
                .awaitText("newcomer");

        assertThat(browser.valueOf("[scrollY, " + list + ".scrollTop].join()")).isEqualTo("300,200");
        assertThat(browser.valueOf("document.activeElement.text")).isEqualTo("depot.a");
        assertThat(browser.valueOf("document.activeElement.closest('.card').dataset.key"))
                .isEqualTo("Busiest tables");
    }

    @Test
    void aPageSaysThatItIsPausedByItsButtonOrByASelection() {
        browser.press("pause").awaitState("Paused").run("overview.tables[0].name = 'later'; clock += 60000");
        // A page's timers fire in order, so this one comes after the next refresh was due.
        browser.run("setTimeout(() => (window.overdue = true), 3000)").awaitValue("window.overdue", true);
        assertThat(browser.text()).contains("Resume").doesNotContain("later");
        browser.press("pause").awaitState("Live").awaitText("depot.later");

        browser.run(
                "getSelection().selectAllChildren(document.querySelector('main a')); overview.tables[0].name = 'latest'");
        browser.awaitState("Paused").awaitText("while you select");
        assertThat(browser.valueOf("getSelection().toString()")).isEqualTo("depot.later");
        browser.run("getSelection().empty()").awaitState("Live").awaitText("depot.latest");
    }

    @Test
    void anOverviewWhoseAnswerIsOverdueSaysThatItIsStale() {
        browser.run("holdAnswers(); setInterval(() => (clock += window.gate ? 7000 : 0), 50)");
        browser.awaitState("Stale")
                .awaitValue("getComputedStyle(document.querySelector('main')).filter", "grayscale(1)");

        browser.run("releaseAnswers(); gate = null").awaitState("Live");
    }

    @Test
    void anotherPageSaysThatItIsLoadingAndLaterThatItIsStale() {
        browser.run("holdAnswers()").follow("Tables").awaitState("Loading");
        browser.run("releaseAnswers()").awaitState("Loaded");

        browser.run("clock += 61000").awaitState("Stale").awaitText("61 s ago");
        browser.press("refresh").awaitState("Loaded");
    }

    @Test
    void anOverviewThatLacksANodesFiguresSaysSoAndGivesNoAllClear() {
        browser.run("node.vitals = null").awaitState("Partial").awaitText("n1 did not report");

        assertThat(browser.text()).doesNotContain("No trouble");
    }

    @Test
    void theHeadlineIsThePercentileOfAllCommitsAndNotOfATypicalSecond() {
        browser.run("overview.latency = {'p99-ms': 1400, 'max-ms': 2100}")
                .awaitText("1.4 s\ncommit p99", "longest took 2.1 s", "Commits are slow");
    }

    @Test
    void oneWriterThatLosesAmongManyThatLandIsTroubleButAFewConflictsAreNot() {
        browser.run("""
                window.losing = {commits: 3, conflicts: 4, refusals: 0, replays: 0, 'longest-wait-ms': 1};
                Object.assign(overview.tables[1], {tally: {...losing, commits: 3600, conflicts: 20}, writers: [{name: 'merge', tally: losing}]});
                """).awaitText("3,600", "No trouble");

        browser.run("losing.conflicts = 20").awaitText("Commits are losing races", "20 of 3,620 at depot.b");
    }

    @Test
    void anOutageOfStorageShowsNoFigureFromBeforeIt() {
        browser.run(
                        "Object.assign(node, {state: 'no storage', 'storage-silence-seconds': 12}); overview.latency['p99-ms'] = 4800")
                .awaitText("Storage does not answer", "silent for 12 s", "–\ncommit p99", "no commit can land");

        assertThat(browser.text()).doesNotContain("30 ms", "Commits are slow", "100%");
    }

    @Test
    void differentNamesLookDifferent() {
        browser.run("""
                Object.assign(overview.tables[0], {namespace: ['sales.eu'], name: 'orders'});
                Object.assign(overview.tables[1], {namespace: ['sales'], name: 'eu.orders'});
                Object.assign(overview.tables[2], {namespace: ['sales', 'eu'], name: 'orders\\u200b '});
                """).awaitText("sales\\.eu.orders", "sales.eu\\.orders", "sales.eu.orders\\u{200b}\\u{20}");
    }

    @Test
    void healthPagesPastItsFirstHundredTables() {
        browser.run("""
                const all = Array.from({length: 130}, (_, i) => ({namespace: ['depot'], name: 't' + i, score: 1, findings: []}));
                window.fetch = async (path) => {
                  const query = new URL(path, location).searchParams;
                  return Response.json({tables: 500, findings: {}, ranking: all.slice(query.get('offset')).slice(0, query.get('limit') ?? 100)});
                };
                """);

        browser.follow("Health").awaitText("the worst 100 of 500");
        browser.follow("Next page").awaitText("the worst 101 to 130 of 500", "depot.t100", "Previous page");
        assertThat(browser.text()).doesNotContain("Next page");
    }

    @Test
    void eachKindOfSlownessIsNamedAndTakesTheGreenFromTheCountOfNodes() {
        browser.awaitValue("document.querySelector('.tile b').className", "good");

        browser.run("""
                node.vitals = {'storage-ms': 400, 'disk-ms': 80, 'core-wait-ms': 300, weight: 7};
                node['archive-lag-seconds'] = 40;
                overview.latency['p99-ms'] = 4800;
                Object.assign(second, {'answer-ms': 2000, stages: {commits: 1, micros: {upload: 1500000}}});
                """)
                .awaitText(
                        "Storage is slow. A request to it takes 400 ms on n1",
                        "A disk is slow",
                        "Cores are short",
                        "The weight is 7 on n1",
                        "It trails the log by 40 s",
                        "the 99th percentile was 4.8 s. Writing to storage took 75% of their time");
        assertThat(browser.valueOf("document.querySelector('.tile b').className"))
                .isEqualTo("");
    }
}
