package dev.marisol.services.booking;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenLookupsTest {
  @Test
  void reportsTheAgeOfTheOldestLookupThatNoReplyHasPassed() {
    OpenLookups lookups = new OpenLookups();
    lookups.addLookup(10);
    lookups.addLookup(20);
    lookups.addLookup(30);
    assertThat(lookups.getMaxAgeNanos(100)).isEqualTo(90);

    lookups.removeLookupsThrough(20);
    lookups.removeLookupsThrough(10);
    assertThat(lookups.getMaxAgeNanos(100)).isEqualTo(70);

    lookups.removeLookupsThrough(30);
    assertThat(lookups.getMaxAgeNanos(100)).isZero();
  }
}
