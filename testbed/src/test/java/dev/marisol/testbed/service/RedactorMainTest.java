package dev.marisol.testbed.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RedactorMainTest {
  @Test
  void resultDoesNotDependOnWhereTheInputIsSplit() throws IOException {
    Random random = new Random(1);
    RedactorMain redactor = new RedactorMain(List.of("ab", "abab$", "b$b"));
    for (int trial = 0; trial < 2000; trial++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(30), 0, 5)
          .forEach(index -> text.append("ab$\n\u00ff".charAt(index)));
      ByteArrayOutputStream output = new ByteArrayOutputStream();

      redactor.copyRedacted(
          new ByteArrayInputStream(text.toString().getBytes(ISO_8859_1)) {
            @Override
            public synchronized int read(byte[] bytes, int offset, int length) {
              return super.read(bytes, offset, 1 + random.nextInt(4));
            }
          },
          output);

      assertThat(output.toString(ISO_8859_1))
          .isEqualTo(text.toString().replaceAll("abab\\$|b\\$b|ab", "[redacted]"));
    }
  }
}
