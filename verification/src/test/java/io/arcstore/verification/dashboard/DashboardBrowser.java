package io.arcstore.verification.dashboard;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. The test is skipped unless {@code chromium} and {@code chromedriver} are on PATH. */
record DashboardBrowser(ChromeDriver driver) implements AutoCloseable {
    static DashboardBrowser start() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findExecutable("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-dev-shm-usage")
                .addArguments("--no-first-run", "--disable-sync", "--window-size=1440,1500")
                .addArguments("--disable-background-networking", "--disable-component-update")
                .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox"); // Chromium does not start as root otherwise.
        }
        return new DashboardBrowser(new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findExecutable("chromedriver"))
                        .build(),
                options));
    }

    Object executeScript(String script, Object... arguments) {
        return driver.executeScript(script, arguments);
    }

    void submitText(String inputId, String text) {
        driver.findElement(By.id(inputId)).sendKeys(text, Keys.ENTER);
    }

    boolean isDisplayed(String id) {
        return driver.findElement(By.id(id)).isDisplayed();
    }

    /** Reads in one script, because each poll changes the elements. */
    @SuppressWarnings("unchecked")
    List<String> getTexts(String selector) {
        return (List<String>) driver.executeScript(
                "return [...document.querySelectorAll(arguments[0])].map(element => element.textContent)", selector);
    }

    void awaitText(String selector, String pattern) throws InterruptedException {
        while (getTexts(selector).stream().noneMatch(Pattern.compile(pattern).asPredicate())) {
            Thread.sleep(20);
        }
    }

    void emulatePhone() {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 780, "deviceScaleFactor", 1, "mobile", true));
    }

    /** Writes {@code target/NAME.png}. */
    void saveScreenshot(String name) throws IOException {
        Files.write(Path.of("target", name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    @Override
    public void close() {
        driver.quit();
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
