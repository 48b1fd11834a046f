package io.fenceline.example;

import io.fenceline.harness.Child;
import io.fenceline.harness.JavaCommand;
import java.nio.file.Path;
import java.util.List;

/** A program that can play each part of the pipeline. */
interface Program {
  /** The service in examples/spring. */
  Program SPRING =
      (role, name, host, kafka, database, port) ->
          JavaCommand.COMPONENT
              .with("-Xmx1g")
              .forJar(
                  Path.of(
                      System.getProperty("fenceline.home"), "examples/spring/target/service.jar"),
                  "--spring.profiles.active=" + role,
                  "--fenceline.name=" + name,
                  "--fenceline.kind=" + role,
                  "--fenceline.directory=" + host,
                  "--spring.kafka.bootstrap-servers=" + kafka,
                  "--spring.datasource.url=" + database,
                  "--server.port=" + port);

  List<String> command(
      String role, String name, Path host, String kafka, String database, int port);

  /** The one that a command line names. */
  static Program named(String... arguments) {
    return switch (String.join(" ", arguments)) {
      case "" -> of(Pipeline.class);
      case "spring" -> SPRING;
      default -> throw new IllegalArgumentException("expected 'spring' or nothing");
    };
  }

  /** A class that takes the arguments of {@link Pipeline#main}. */
  static Program of(Class<?> main) {
    return (role, name, host, kafka, database, port) ->
        Child.javaCommand(main.getName(), role, name, host, kafka, database, port);
  }
}
