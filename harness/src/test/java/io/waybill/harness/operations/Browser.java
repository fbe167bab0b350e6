package io.waybill.harness.operations;

import static io.waybill.harness.operations.Operator.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.awaitility.core.ConditionFactory;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Headless Chromium on a node's console. */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser(URI node) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(program("chromium").toFile())
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync")
                .addArguments("--disable-background-networking", "--disable-component-update");
        // The tests make their own certificate authority.
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        ChromeDriverService service = new ChromeDriverService.Builder()
                .usingDriverExecutable(program("chromedriver").toFile())
                .build();
        driver = new ChromeDriver(service, options);
        driver.get(node.toString());
    }

    Browser follow(String linkText) {
        patiently()
                .untilAsserted(
                        () -> driver.findElement(By.partialLinkText(linkText)).click());
        return this;
    }

    /** Holds the button down for longer than the overview takes to refresh itself. */
    Browser followSlowly(String linkText) {
        patiently()
                .untilAsserted(() -> new Actions(driver)
                        .clickAndHold(driver.findElement(By.partialLinkText(linkText)))
                        .pause(Duration.ofSeconds(3))
                        .release()
                        .perform());
        return this;
    }

    Browser submit(String field, String text) {
        WebElement input = driver.findElement(By.name(field));
        input.clear();
        input.sendKeys(text, Keys.ENTER);
        return this;
    }

    /** Waits for the page to show these, and checks that no name has become an element. */
    void awaitText(String... expected) {
        patiently()
                .untilAsserted(
                        () -> assertThat(driver.findElement(By.tagName("body")).getText())
                                .contains(expected));
        assertThat(driver.findElements(By.id("injected"))).isEmpty();
    }

    /** Waits for a script to return a value. */
    Browser awaitValue(String script, Object expected) {
        patiently().untilAsserted(() -> assertThat(valueOf(script)).as(script).isEqualTo(expected));
        return this;
    }

    Object valueOf(String script) {
        return driver.executeScript("return " + script);
    }

    /** Waits for the word by which the page says how far it can be trusted. */
    Browser awaitState(String state) {
        return awaitValue("document.querySelector('#state').innerText", state);
    }

    Browser press(String buttonId) {
        driver.findElement(By.id(buttonId)).click();
        return this;
    }

    /** Runs a script in each page from now on before the page's own, and loads this one again. */
    Browser reloadAfter(String script) {
        driver.executeCdpCommand("Page.addScriptToEvaluateOnNewDocument", Map.of("source", script));
        driver.navigate().refresh();
        return this;
    }

    String text() {
        return driver.findElement(By.tagName("body")).getText();
    }

    Browser run(String script) {
        driver.executeScript(script);
        return this;
    }

    List<LogEntry> errors() {
        return driver.manage().logs().get(LogType.BROWSER).getAll();
    }

    @Override
    public void close() {
        driver.quit();
    }

    private static ConditionFactory patiently() {
        return await().atMost(Duration.ofSeconds(50)).ignoreExceptionsInstanceOf(WebDriverException.class);
    }
}
