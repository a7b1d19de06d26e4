package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DocumentationTest {
  @ParameterizedTest
  @CsvSource({
    "library-cache.md, java, src/test/java/dev/marisol/examples/snippets/CacheSnippetsTest.java",
    "library.md, java, src/test/java/dev/marisol/examples/snippets/SnippetsTest.java",
    "library-routing.md, java, src/test/java/dev/marisol/examples/snippets/RoutingSnippetsTest.java",
    "library.md, xml, consumer-pom.xml"
  })
  void everyCodeBlockOfTheManualIsInTheBuild(String page, String language, Path sourceFile)
      throws IOException {
    String source = normalizeWhitespace(Files.readString(sourceFile));

    List<String> blocks =
        Pattern.compile("```" + language + "(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../../docs", page)))
            .results()
            .map(match -> normalizeWhitespace(match.group(1)))
            .toList();

    assertThat(blocks).isNotEmpty().allMatch(source::contains, "is part of " + sourceFile);
  }

  private static String normalizeWhitespace(String text) {
    return text.strip().replaceAll("\\s+", " ");
  }
}
