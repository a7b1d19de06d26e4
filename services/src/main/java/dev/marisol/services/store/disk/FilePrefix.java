package dev.marisol.services.store.disk;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Identifies the first records of a file.
 *
 * @param hash the hash chain of the checksums of the records after the header
 */
record FilePrefix(long size, long hash) {
  static final FilePrefix EMPTY = new FilePrefix(0, 0);

  /** Returns the prefix that ends with one more record, of {@code recordSize} bytes. */
  FilePrefix addRecord(int recordSize, int checksum) {
    return new FilePrefix(
        size + recordSize, size == 0 ? 0 : HashCommon.murmurHash3(hash + checksum));
  }
}
