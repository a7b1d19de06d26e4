package dev.marisol.services.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlSetTest {
  @Property(tries = 200, seed = "1")
  void acceptsAnyCombination(@ForAll @Size(min = 1) Set<Control> controls) {
    String names = controls.stream().map(Control::getName).collect(Collectors.joining("+"));
    ControlSet added = ControlSet.parse("off-with-" + names);
    assertThat(added.controls()).isEqualTo(controls);
    assertThat(added.hasCooperativeRiders()).isEqualTo(controls.contains(Control.RETRY_BUDGET));
    ControlSet removed = ControlSet.parse("on-without-" + names);
    for (Control control : Control.values()) {
      assertThat(removed.has(control))
          .isEqualTo(ControlSet.ON.has(control) && !controls.contains(control));
    }
    assertThat(ControlSet.parse("netflix-with-" + names).controls())
        .containsAll(controls)
        .contains(Control.DEADLINES);
  }

  @Test
  void peerReplacesAdmission() {
    ControlSet set = ControlSet.parse("on-with-sentinel-without-priority");
    assertThat(set.peer()).isEqualTo(PeerLimiter.SENTINEL);
    assertThat(set.controls())
        .contains(Control.FAILOVER)
        .doesNotContain(Control.ADMISSION, Control.PRIORITY);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "of",
        "on-with-",
        "off-with-priority+",
        "on-without-netflix",
        "off-with-../x",
        "rescue-without-failover"
      })
  void rejectsUnknownEntry(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ControlSet.parse(name))
        .withMessageContaining("'" + name + "'");
  }
}
