package dev.marisol.controls.fairness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In these tests, a vertical bar separates the fields of one header. */
class ClientIdentityTest {
  private static final ClientIdentity IDENTITY = new ClientIdentity("User", "session");
  private static final String ADDRESS = "192.0.2.1";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "theme=dark; session=ada",
        "theme=dark|session=ada",
        "session=ada|session=ada",
        "session=\"ada\"",
        "session=%61d%61"
      })
  void everySpellingOfACookieIsOneClient(String fields) {
    assertThat(readClientId("Cookie", fields, ADDRESS))
        .isEqualTo(readClientId("Cookie", "session=ada", "192.0.2.2"))
        .isNotEqualTo(readClientId("Cookie", "session=100%", ADDRESS));
  }

  @ParameterizedTest
  @CsvSource({
    "Cookie, session=junk; session=ada",
    "Cookie, session=ada|session=junk",
    "User, junk|ada"
  })
  void requestWithTwoIdentitiesIsIdentifiedByItsAddress(String name, String fields) {
    assertThat(readClientId(name, fields, ADDRESS)).isEqualTo(ClientIds.hashText(ADDRESS));
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:50123, 192.0.2.1",
    "[2001:db8::1]:50123, 2001:db8::1",
    "[2001:db8::1], 2001:db8::1",
    "2001:db8::1:80, 2001:db8::1:80",
    "::1, ::1"
  })
  void portIsNoPartOfAnAddress(String address, String expected) {
    assertThat(readClientId("Accept", "", address)).isEqualTo(ClientIds.hashText(expected));
  }

  @Test
  void ticketIsFoundInAnyCookieField() {
    assertThat(TicketHeaders.readTicket(createGetter("Cookie", "theme=dark|queue_ticket=0a1b")))
        .isEqualTo("0a1b");
  }

  private static long readClientId(String headerName, String fields, String address) {
    return IDENTITY.readClientId(createGetter(headerName, fields), address);
  }

  private static Function<String, List<String>> createGetter(String headerName, String fields) {
    return name -> name.equals(headerName) ? List.of(fields.split("\\|", -1)) : List.of();
  }
}
