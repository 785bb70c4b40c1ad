package io.arcstore.verification.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;

/** Drives the dashboard in headless Chromium. It is skipped unless {@code chromium} and {@code chromedriver} are on PATH. */
@Timeout(120)
class DashboardIT {
    private static final String TOKEN = "test-token";

    private DashboardBrowser browser;
    private Gateway gateway;

    @BeforeEach
    void startBrowser() {
        browser = DashboardBrowser.start();
    }

    @AfterEach
    void stopBrowserAndGateway() {
        if (browser != null) {
            browser.close();
        }
        if (gateway != null) {
            gateway.close();
        }
    }

    @Test
    void showsTheProblemsOfALargeClusterFirst() throws Exception {
        openDashboard("", "{\"name\": \"Shopper 8812\", \"id\": 12345678901234567890}");
        browser.submitText("token", "wrong-token");
        browser.awaitText("#error", "UNAUTHENTICATED");
        assertThat(browser.getTexts(".tile")).isEmpty();

        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        assertThat(browser.getTexts(".tile")).hasSize(SyntheticCluster.NODE_COUNT);
        assertThat(browser.getTexts("#nodes td:first-child"))
                .hasSize(SyntheticCluster.NODE_COUNT)
                .startsWith(SyntheticCluster.UNREACHABLE_NODE, SyntheticCluster.STALE_NODE);
        assertThat(browser.getTexts("#blockers td"))
                .contains(SyntheticCluster.UNREACHABLE_NODE, "on epoch 411; expected epoch 412");
        assertThat(browser.getTexts("#moves progress")).isNotEmpty();
        assertThat(browser.executeScript("return document.documentElement.scrollWidth > innerWidth"))
                .isEqualTo(false);

        browser.submitText("coordinate", "users/8812/profile");
        browser.awaitText("#document", "12345678901234567890");
        browser.awaitText("#arcs td", "[1-9]");
        assertThat(browser.getTexts("#roots td")).startsWith(SyntheticCluster.GIANT_ROOT);
        browser.executeScript("scrollTo(0, 0)");
        browser.saveScreenshot("dashboard");

        browser.submitText("filter", "behind");
        assertThat(browser.getTexts("#nodes td:first-child")).containsExactly(SyntheticCluster.STALE_NODE);
    }

    @Test
    void opensWithTheHealthAndShowsUnknownFiguresAsUnknown() throws Exception {
        signIn();

        browser.awaitText("#health", "Degraded");
        assertThat(browser.getTexts("#problems li"))
                .anyMatch(
                        text -> text.endsWith("60 of 5200 arcs lack a copy or a leader; the worst have 2 of 3 copies"))
                .anyMatch(text -> text.contains("Slow nodes: " + SyntheticCluster.SLOW_NODE + ";"));
        assertThat(browser.getTexts("#nodes tbody tr:first-child td.number")).containsOnly("–");
        assertThat(browser.getTexts("#lags td")).startsWith("Archive", "3 s", "–", "Feed search", "2 s");
        assertThat(browser.getTexts("figure .legend").get(2)).containsPattern("p99 [0-9].*page budget 15 ms");
        browser.submitText("filter", "SLOW");
        assertThat(browser.getTexts("#nodes td span")).containsExactly("slow (pauses)");
    }

    @Test
    void phoneShowsTheHealthAndClipsNoColumn() throws Exception {
        browser.emulatePhone();
        signIn();
        browser.awaitText("#arcs td", "[1-9]");
        browser.saveScreenshot("dashboard-phone");
        browser.executeScript("document.getElementById('migration').scrollIntoView()");
        browser.saveScreenshot("dashboard-phone-middle");

        browser.executeScript("scrollTo(0, document.body.scrollHeight)");

        browser.saveScreenshot("dashboard-phone-end");
        assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
                .isEqualTo(360L);
        assertThat(browser.executeScript("""
                return [...document.querySelectorAll('.scroll')].filter(box => box.scrollWidth > box.clientWidth).length
                """)).isEqualTo(0L);
        assertThat(browser.executeScript(
                        "return scrollY > 0 && document.getElementById('health').getBoundingClientRect().top > 0"))
                .isEqualTo(true);
    }

    @Test
    void refreshKeepsTheKeyboardFocus() throws Exception {
        signIn();
        for (String selector : List.of(".tile", "#nodes th button")) {
            browser.executeScript("""
                    window.focused = document.querySelector(arguments[0]);
                    focused.focus();
                    document.querySelector('#summary dd').firstChild.data = 'outdated';
                    """, selector);
            browser.awaitText("#summary", "259 of 260");
            assertThat(browser.executeScript("return document.activeElement === focused"))
                    .isEqualTo(true);
        }
    }

    @Test
    void deadGatewayIsNoSignOut() throws Exception {
        signIn();

        browser.executeScript("window.fetch = () => Promise.reject(new TypeError('Failed to fetch'))");
        browser.awaitText("#error", "cannot be reached");
        assertThat(browser.getTexts("#health")).containsExactly("Unknown");
        assertThat(browser.isDisplayed("login")).isFalse();

        browser.driver().findElement(By.id("sign-out")).click();
        assertThat(browser.executeScript("return sessionStorage.length")).isEqualTo(0L);
        assertThat(browser.getTexts(".tile, td")).isEmpty();
        assertThat(browser.isDisplayed("login")).isTrue();
    }

    @Test
    void tokenOfALaterEpochCanBeReplaced() throws Exception {
        openDashboard("", "1");
        browser.submitText("token", "arc_900_" + "0".repeat(64));
        browser.awaitText("#error", "UNAVAILABLE");
        assertThat(browser.isDisplayed("login")).isTrue();

        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        assertThat(browser.isDisplayed("login")).isFalse();
    }

    @Test
    void showsStoredMarkupAsText() throws Exception {
        openDashboard("<i>zone</i>", "\"</pre><i>document</i>\"");
        browser.submitText("token", TOKEN);
        browser.awaitText("#zones", "<i>zone</i>");
        browser.submitText("coordinate", "users/<i>?#%");
        browser.awaitText("#document", "</pre><i>document</i>");
        assertThat(browser.getTexts("i")).isEmpty();
    }

    @Test
    void silentGatewayLeavesNoOldDataAsCurrent() throws Exception {
        openDashboard("", "12345");
        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        browser.submitText("coordinate", "users/1");
        browser.awaitText("#document", "12345");

        browser.executeScript("window.fetch = () => new Promise(() => {})");
        browser.submitText("coordinate", "2");
        assertThat(browser.getTexts("#document, #location td")).containsExactly("Loading…");
        browser.awaitText("#error", "has not answered");
        assertThat(browser.getTexts("main.stale")).hasSize(1);
    }

    @Test
    void lateStatusIsMarkedAndPollingContinues() throws Exception {
        openDashboard("", "1");
        // By the page's clock, the first request takes an hour.
        browser.executeScript("""
        const fetchOriginal = window.fetch;
        const getOriginalTime = performance.now.bind(performance);
        window.fetch = (...request) => {
          window.fetch = fetchOriginal;
          performance.now = () => getOriginalTime() + 3600000;
          return fetchOriginal(...request);
        };
        """);
        browser.submitText("token", TOKEN);
        browser.awaitText("main.stale #summary", "259 of 260");
        assertThat(browser.getTexts("#error").getFirst()).contains("may be that old");
        browser.awaitText("main:not(.stale) #summary", "259 of 260");
    }

    @Test
    void lookUpFollowsItsDocument() throws Exception {
        openDashboard("", "12345");
        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        browser.submitText("coordinate", "users/1");
        browser.awaitText("#document", "12345");

        browser.executeScript("""
        const fetchOriginal = window.fetch;
        window.fetch = async (path, options) => path.includes('documents') ? Response.json(67890) : fetchOriginal(path, options);
        """);
        browser.awaitText("#document", "67890");
    }

    @Test
    void unreachableNodeKeepsItsDrainedMark() throws Exception {
        openDashboard("", "1");
        browser.executeScript("""
        const fetchOriginal = window.fetch;
        window.fetch = async (...request) =>
          Response.json({...await (await fetchOriginal(...request)).json(), drained_nodes: [arguments[0]]});
        """, SyntheticCluster.UNREACHABLE_NODE);
        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        browser.submitText("filter", "drained");
        assertThat(browser.getTexts("#nodes td span")).containsExactly("unreachable, drained");
    }

    @Test
    void countsOfAReturningNodeAreNoArcLoad() throws Exception {
        openDashboard("", "1");
        // Only the second arc has requests. The first gets the lifetime count of n2 from the second poll on.
        browser.executeScript("""
        const fetchOriginal = window.fetch;
        let pollCount = 0;
        window.fetch = async (...request) => {
          const status = await (await fetchOriginal(...request)).json();
          const hasReturned = ++pollCount > 1;
          status.arcs = [
            {...status.arcs[0], id: 1, writes: 0, reads: hasReturned ? 9000 : 0, reporting_nodes: hasReturned ? ['n1', 'n2'] : ['n1']},
            {...status.arcs[1], id: 2, writes: 0, reads: 100 * pollCount},
          ];
          return pollCount > 2 ? new Promise(() => {}) : Response.json(status);
        };
        """);
        browser.submitText("token", TOKEN);
        browser.awaitText("#arcs td", "[1-9]");
        assertThat(browser.getTexts("#arcs td:first-child")).containsExactly("2");
    }

    @Test
    void nodeWithAFullDiskIsNotShownAsUp() throws Exception {
        openDashboard("", "1");
        browser.executeScript("""
        const fetchOriginal = window.fetch;
        window.fetch = async (...request) => {
          const status = await (await fetchOriginal(...request)).json();
          status.nodes.filter(node => ['n2', arguments[0]].includes(node.id)).forEach(node => node.is_disk_full = true);
          return Response.json({...status, drained_nodes: []});
        };
        """, SyntheticCluster.STALE_NODE);
        browser.submitText("token", TOKEN);
        browser.awaitText("#summary", "259 of 260");
        browser.submitText("filter", "full");
        assertThat(browser.getTexts("#nodes td span")).containsExactly("behind, disk-full", "disk-full");
    }

    private void signIn() throws IOException, InterruptedException {
        openDashboard("", "1");
        browser.submitText("token", TOKEN);
        browser.awaitText("main:not(.stale) #summary", "259 of 260");
    }

    private void openDashboard(String zonePrefix, String document) throws IOException {
        gateway = new Gateway(
                GatewayOptions.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, null),
                Gateway.createEventLoops(1),
                SyntheticCluster.createClient(zonePrefix, document),
                TOKEN);
        browser.driver().get(gateway.getUrl());
    }
}
