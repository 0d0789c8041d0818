package io.viewstamp.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The relative links of the manual lead to existing files and headings. */
class DocumentationLinksTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)\\s]+))?\\)");

    @Test
    void everyLinkHasATarget() throws IOException {
        List<Path> pages = new ArrayList<>(Stream.of(
                        "README.md",
                        "ARCHITECTURE.md",
                        "examples/README.md",
                        "journal/README.md",
                        "journal/bugs/README.md")
                .map(ROOT::resolve)
                .toList());
        try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
            files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
        }
        List<String> brokenLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : pages) {
            for (MatchResult link :
                    RELATIVE_LINK.matcher(Files.readString(page)).results().toList()) {
                linkCount++;
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(ROOT.relativize(page) + ": " + link.group());
                }
            }
        }

        assertThat(linkCount).isGreaterThan(pages.size());
        assertThat(brokenLinks).isEmpty();
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return Files.readAllLines(page).stream()
                .filter(line -> line.startsWith("#"))
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .strip()
                        .replace(' ', '-'))
                .toList();
    }
}
