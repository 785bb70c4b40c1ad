package io.arcstore.verification.dashboard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.arcstore.server.gateway.Gateway;
import io.arcstore.server.gateway.GatewayOptions;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives the dashboard in headless Chromium. It is skipped unless {@code chromium} and {@code chromedriver} are on PATH. */
@Timeout(120)
class DashboardIT {
    private static final String TOKEN = "test-token";

    private ChromeDriver browser;
    private Gateway gateway;

    @BeforeEach
    void startBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findExecutable("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage")
                .addArguments("--no-first-run", "--disable-sync", "--window-size=1440,1300")
                .addArguments("--disable-background-networking", "--disable-component-update")
                .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findExecutable("chromedriver"))
                        .build(),
                options);
    }

    @AfterEach
    void stopBrowserAndGateway() {
        if (browser != null) {
            browser.quit();
        }
        if (gateway != null) {
            gateway.close();
        }
    }

    @Test
    void showsTheProblemsOfALargeClusterFirst() throws Exception {
        openDashboard("", "{\"name\": \"Shopper 8812\", \"id\": 12345678901234567890}");
        submitText("token", "wrong-token");
        awaitText("#error", "UNAUTHENTICATED");
        assertThat(getTexts(".tile")).isEmpty();

        submitText("token", TOKEN);
        awaitText("#summary", "259 of 260");
        assertThat(getTexts(".tile")).hasSize(SyntheticCluster.NODE_COUNT);
        assertThat(getTexts("#nodes td:first-child"))
                .hasSize(SyntheticCluster.NODE_COUNT)
                .startsWith(SyntheticCluster.UNREACHABLE_NODE, SyntheticCluster.STALE_NODE);
        assertThat(getTexts("#blockers td"))
                .contains(SyntheticCluster.UNREACHABLE_NODE, "on epoch 411; expected epoch 412");
        assertThat(getTexts("#moves progress")).isNotEmpty();
        assertThat(browser.executeScript("return document.documentElement.scrollWidth > innerWidth"))
                .isEqualTo(false);

        submitText("coordinate", "users/8812/profile");
        awaitText("#document", "12345678901234567890");
        awaitText("#arcs td", "[1-9]");
        assertThat(getTexts("#roots td")).startsWith(SyntheticCluster.GIANT_ROOT);
        Files.write(Path.of("target", "dashboard.png"), browser.getScreenshotAs(OutputType.BYTES));

        submitText("filter", "behind");
        assertThat(getTexts("#nodes td:first-child")).containsExactly(SyntheticCluster.STALE_NODE);
    }

    @Test
    void tokenOfALaterEpochCanBeReplaced() throws Exception {
        openDashboard("", "1");
        submitText("token", "arc_900_" + "0".repeat(64));
        awaitText("#error", "UNAVAILABLE");
        assertThat(browser.findElement(By.id("login")).isDisplayed()).isTrue();

        submitText("token", TOKEN);
        awaitText("#summary", "259 of 260");
        assertThat(browser.findElement(By.id("login")).isDisplayed()).isFalse();
    }

    @Test
    void showsStoredMarkupAsText() throws Exception {
        openDashboard("<i>zone</i>", "\"</pre><i>document</i>\"");
        submitText("token", TOKEN);
        awaitText("#zones", "<i>zone</i>");
        submitText("coordinate", "users/<i>?#%");
        awaitText("#document", "</pre><i>document</i>");
        assertThat(getTexts("i")).isEmpty();
    }

    @Test
    void silentGatewayLeavesNoOldDataAsCurrent() throws Exception {
        openDashboard("", "12345");
        submitText("token", TOKEN);
        awaitText("#summary", "259 of 260");
        submitText("coordinate", "users/1");
        awaitText("#document", "12345");

        browser.executeScript("window.fetch = () => new Promise(() => {})");
        submitText("coordinate", "2");
        assertThat(getTexts("#document, #location td")).containsExactly("Loading…");
        awaitText("#error", "has not answered");
        assertThat(getTexts("main.stale")).hasSize(1);
    }

    @Test
    void unreachableNodeKeepsItsDrainedMark() throws Exception {
        openDashboard("", "1");
        browser.executeScript("""
        const fetchOriginal = window.fetch;
        window.fetch = async (...request) =>
          Response.json({...await (await fetchOriginal(...request)).json(), drained_nodes: [arguments[0]]});
        """, SyntheticCluster.UNREACHABLE_NODE);
        submitText("token", TOKEN);
        awaitText("#summary", "259 of 260");
        submitText("filter", "drained");
        assertThat(getTexts("#nodes td span")).containsExactly("unreachable, drained");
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
        submitText("token", TOKEN);
        awaitText("#arcs td", "[1-9]");
        assertThat(getTexts("#arcs td:first-child")).containsExactly("2");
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
        submitText("token", TOKEN);
        awaitText("#summary", "259 of 260");
        submitText("filter", "full");
        assertThat(getTexts("#nodes td span")).containsExactly("behind, disk-full", "disk-full");
    }

    private void openDashboard(String zonePrefix, String document) throws IOException {
        gateway = new Gateway(
                GatewayOptions.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1, null),
                Gateway.createEventLoops(1),
                SyntheticCluster.createClient(zonePrefix, document),
                TOKEN);
        browser.get(gateway.getUrl());
    }

    private void submitText(String inputId, String text) {
        browser.findElement(By.id(inputId)).sendKeys(text, Keys.ENTER);
    }

    /** Reads in one script, because each poll replaces the elements. */
    @SuppressWarnings("unchecked")
    private List<String> getTexts(String selector) {
        return (List<String>) browser.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector);
    }

    private void awaitText(String selector, String pattern) throws InterruptedException {
        while (getTexts(selector).stream().noneMatch(Pattern.compile(pattern).asPredicate())) {
            Thread.sleep(20);
        }
    }

    private static File findExecutable(String name) {
        Optional<File> executable = Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(executable.isPresent(), name + " is not on PATH");
        return executable.orElseThrow();
    }
}
