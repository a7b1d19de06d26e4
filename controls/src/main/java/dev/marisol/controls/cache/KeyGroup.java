package dev.marisol.controls.cache;

/**
 * Keys that are about equally popular.
 *
 * @param keyCount an estimate of their number
 * @param readShare the share of all reads that they get together
 */
public record KeyGroup(double keyCount, double readShare) {}
