package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium from the PATH. Nothing is downloaded, and it can look up no host. */
final class Browser implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final ChromeDriver driver;

    Browser(Path profile) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--disable-gpu", "--window-size=1440,1200", "--user-data-dir=" + profile)
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync")
                .addArguments("--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-dev-shm-usage")
                .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        if (System.getProperty("user.name").equals("root")) {
            // Chromium refuses to start as root otherwise.
            options.addArguments("--no-sandbox");
        }
        options.setCapability("goog:loggingPrefs", Map.of(LogType.BROWSER, "ALL"));
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver"))
                        .build(),
                options);
    }

    void open(String url) {
        driver.get(url);
    }

    void resize(int width, int height) {
        driver.manage().window().setSize(new Dimension(width, height));
    }

    void enter(String selector, String text) {
        driver.findElement(By.cssSelector(selector)).clear();
        driver.findElement(By.cssSelector(selector)).sendKeys(text, Keys.ENTER);
    }

    /** Runs something while another tab is in front. */
    void whileHidden(Runnable action) {
        String own = driver.getWindowHandle();
        driver.switchTo().newWindow(WindowType.TAB);
        try {
            action.run();
        } finally {
            driver.close();
            driver.switchTo().window(own);
        }
    }

    /** Runs something while the page's scripts stand still, as in a tab that the browser has put to sleep. */
    void whileFrozen(Runnable action) {
        driver.executeCdpCommand("Page.setWebLifecycleState", Map.of("state", "frozen"));
        try {
            action.run();
        } finally {
            driver.executeCdpCommand("Page.setWebLifecycleState", Map.of("state", "active"));
            whileHidden(() -> {});
        }
    }

    /** Leaves a picture of the page in {@code target/screenshots}. */
    void photograph(String name) throws IOException {
        Path folder = Files.createDirectories(Path.of("target", "screenshots"));
        Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
    }

    /** What a person would see there, with single spaces. */
    String text(String selector) {
        String script =
                "const found = document.querySelector(arguments[0]); return found?.checkVisibility() ? found.innerText : ''";
        return String.valueOf(driver.executeScript(script, selector)).replaceAll("\\s+", " ");
    }

    /** Waits until the text there holds a match. */
    void await(String selector, String pattern) {
        String[] seen = {""};
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        try {
            TestCluster.await(() -> {
                seen[0] = text(selector);
                return seen[0].matches(".*(" + pattern + ").*") || System.nanoTime() - deadlineNanos > 0;
            });
        } finally {
            assertThat(seen[0]).as(selector).containsPattern(pattern);
        }
    }

    /** The ids of the boxes that hold a table which is wider than they are, or which reaches beyond the window. */
    String cutTables() {
        return String.valueOf(run("""
                await new Promise(drawn => requestAnimationFrame(() => requestAnimationFrame(drawn)));
                const isCut = box => box.scrollWidth > box.clientWidth || box.getBoundingClientRect().right > innerWidth;
                return [...document.querySelectorAll('table')].map(table => table.parentElement).filter(isCut).map(box => box.id).join()"""));
    }

    /** Runs the body of an async function in the page. */
    @Nullable
    Object run(String body) {
        return driver.executeScript("return (async () => {" + body + "})()");
    }

    /**
     * What has reached the developer console since the last call: exceptions, and what the page's policy blocked. Each message
     * starts with its source. Chromium's own pages, such as that of a new tab, write to the same log.
     */
    List<String> complaints() {
        return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
                .map(LogEntry::getMessage)
                .filter(message -> !message.startsWith("chrome://") && !message.startsWith("chrome-untrusted://"))
                .filter(message -> !message.matches(".*127\\.0\\.0\\.1.* Failed to load resource: .*"))
                .toList();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static File onPath(String program) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .map(folder -> Path.of(folder, program))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(program + " is not on the PATH"))
                .toFile();
    }
}
