package dev.marisol.examples.snippets;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadSafetyDocumentationTest {
  private static final Path ROOT = Path.of("..", "..");
  private static final Pattern PUBLIC_CLASS = Pattern.compile("(?m)^public .*class (\\w+)");
  private static final Pattern NOT_THREAD_SAFE = Pattern.compile("Not[\\s*]+thread-safe|Confined");

  @Test
  void manualNamesEveryPublicClassThatIsNotThreadSafe() throws IOException {
    List<String> names = new ArrayList<>();
    try (Stream<Path> files = Files.walk(ROOT.resolve("controls/src/main/java"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        String source = Files.readString(file);
        Matcher declaration = PUBLIC_CLASS.matcher(source);
        if (declaration.find()
            && !declaration.group(1).endsWith("Builder")
            && NOT_THREAD_SAFE.matcher(source).region(0, declaration.start()).find()) {
          names.add("`" + declaration.group(1) + "`");
        }
      }
    }
    String manual = Files.readString(ROOT.resolve("docs/library.md"));

    assertThat(manual.substring(manual.indexOf("not thread-safe:"))).contains(names);
  }
}
