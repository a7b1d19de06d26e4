package dev.marisol.testbed.phase;

import dev.marisol.runtime.EventLoop;
import dev.marisol.testbed.fault.HostGroup;

/** What a runner supplies to {@link RunSequence}. It feeds node samples to {@code recorder}. */
public record RunContext(EventLoop loop, LoadControl load, HostGroup hosts, RunRecorder recorder) {}
