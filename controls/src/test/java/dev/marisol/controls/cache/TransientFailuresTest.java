package dev.marisol.controls.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.EOFException;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transient messages are those of Tomcat JDBC, DBCP2 and the JDK's HTTP client. */
class TransientFailuresTest {
  @ParameterizedTest
  @CsvSource({
    "'[main] Timeout: Pool empty. Unable to fetch a connection in 0 seconds', true",
    "'Cannot get a connection, pool error Timeout waiting for idle object', true",
    "Column timeout not found, false"
  })
  void poolTimeoutWithoutASqlStateIsTransient(String message, boolean isTransient) {
    assertThat(TransientFailures.isTransient(new SQLException(message))).isEqualTo(isTransient);
  }

  @ParameterizedTest
  @CsvSource({"EOF reached while reading, true", "Unexpected end of ZLIB input stream, false"})
  void endOfAConnectionIsTransientButNotThatOfContent(String message, boolean isTransient) {
    assertThat(TransientFailures.isTransient(new IOException(new EOFException(message))))
        .isEqualTo(isTransient);
  }
}
