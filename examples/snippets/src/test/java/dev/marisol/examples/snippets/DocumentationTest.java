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
    "library-routing.md, java, src/test/java/dev/marisol/examples/snippets/RoutingSnippetsTest.java"
        + " ../seat-service/src/main/java/dev/marisol/examples/frontend/FrontEndApplication.java",
    "library.md, xml, consumer-pom.xml"
  })
  void everyCodeBlockOfTheManualIsInTheBuild(String page, String language, String sourceFiles)
      throws IOException {
    StringBuilder text = new StringBuilder();
    for (String file : sourceFiles.split(" ", -1)) {
      text.append(Files.readString(Path.of(file)));
    }
    String source = normalizeWhitespace(text.toString());

    List<String> blocks =
        Pattern.compile("```" + language + "(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../../docs", page)))
            .results()
            .map(match -> normalizeWhitespace(match.group(1)))
            .toList();

    assertThat(blocks).isNotEmpty().allMatch(source::contains, "is part of " + sourceFiles);
  }

  private static String normalizeWhitespace(String text) {
    return text.strip().replaceAll("\\s+", " ");
  }
}
