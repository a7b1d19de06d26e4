/**
 * Overload controls for Java services, with no runtime dependency.
 *
 * <p>A blocking service starts with {@link dev.marisol.controls.admission.WorkerGate}, and one that
 * has its own queue with {@link dev.marisol.controls.admission.AdmissionController}. Callers add
 * {@link dev.marisol.controls.retry.RetryBudget}, and caches {@link
 * dev.marisol.controls.cache.LookAsideCache}. The only thread that the library starts is that of
 * {@link dev.marisol.controls.Scheduler#SYSTEM}.
 */
package dev.marisol.controls;
