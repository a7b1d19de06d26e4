package dev.marisol.controls.fairness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TicketSignerTest {
  private static final byte[] KEY = "the key of all servers".getBytes(UTF_8);

  private final TicketSigner signer = new TicketSigner(KEY);

  @Property(tries = 50, seed = "1")
  void acceptsTicketOnlyUnchangedFromItsOwnerUnderItsKey(
      @ForAll long arrivalMillis,
      @ForAll long admissionMillis,
      @ForAll boolean isCounted,
      @ForAll long clientId) {
    Ticket ticket = new Ticket(arrivalMillis, admissionMillis, isCounted);
    String text = signer.formatTicket(ticket, clientId);

    assertThat(new TicketSigner(KEY).parseTicket(text, clientId)).isEqualTo(ticket);
    assertThat(signer.parseTicket(text, clientId + 1)).isNull();
    assertThat(new TicketSigner(new byte[16]).parseTicket(text, clientId)).isNull();
    for (int index = 0; index < text.length(); index++) {
      StringBuilder changed = new StringBuilder(text);
      changed.setCharAt(index, text.charAt(index) == '2' ? '3' : '2');
      assertThat(signer.parseTicket(changed, clientId)).isNull();
      changed.setCharAt(index, 'é');
      assertThat(signer.parseTicket(changed, clientId)).isNull();
      assertThat(signer.parseTicket(text.substring(0, index), clientId)).isNull();
    }
  }

  @Test
  void rejectsShortKey() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new TicketSigner(new byte[15]))
        .withMessage("key must have at least 16 bytes, got 15");
  }
}
