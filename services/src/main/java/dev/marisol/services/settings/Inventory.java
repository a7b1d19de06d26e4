package dev.marisol.services.settings;

/**
 * What is on sale. Keys from {@link #countKeys()} up to twice that belong to shadow trains, which
 * exist only during warm-up, so twice the key count must fit an {@code int}.
 */
public record Inventory(int trains, int days, int seats) {
  public int countKeys() {
    return trains * days;
  }

  public int getKey(int train, int day) {
    return train * days + day;
  }

  public int getTrain(int key) {
    return key / days;
  }

  public int getDay(int key) {
    return key % days;
  }
}
