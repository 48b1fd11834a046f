package io.fenceline.drill.part;

import io.fenceline.agent.Pace;
import java.util.List;

/**
 * Settings to experiment with, which a workload file does not have.
 *
 * @param logJvm further options for the log nodes' JVMs
 */
public record Tuning(double warmUpS, Pace pace, List<String> logJvm, List<String> agentJvm) {}
