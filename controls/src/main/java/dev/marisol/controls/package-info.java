/**
 * Overload controls for Java services, with no runtime dependency.
 *
 * <p>A blocking service starts with {@link dev.marisol.controls.admission.WorkerGate}, and one that
 * has its own queue with {@link dev.marisol.controls.admission.AdmissionController}. Callers add
 * {@link dev.marisol.controls.retry.RetryBudget}, and caches {@link
 * dev.marisol.controls.cache.RequestCoalescer} and {@link
 * dev.marisol.controls.cache.RefillLimiter}. No class here starts a thread.
 */
package dev.marisol.controls;
