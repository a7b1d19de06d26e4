package dev.marisol.testbed.search;

import dev.marisol.testbed.scenario.Scenario;

/** An incident, the scenario that replays it, and its result. */
record Trial(Incident incident, Scenario scenario, IncidentResult result) {}
