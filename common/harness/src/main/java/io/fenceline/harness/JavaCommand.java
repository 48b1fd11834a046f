package io.fenceline.harness;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The command line of another JVM. Unless told otherwise it has this one's Java and class path. */
public record JavaCommand(String java, List<String> options, String classPath) {
  private static final JavaCommand NATIVE =
      new JavaCommand(
          Path.of(System.getProperty("java.home"), "bin", "java").toString(),
          List.of("--enable-native-access=ALL-UNNAMED"),
          System.getProperty("java.class.path"));

  /** With what a program that opens a guard is told to use. */
  public static final JavaCommand COMPONENT = NATIVE.with("-XX:+EnableDynamicAgentLoading");

  /** With what log nodes and agents need. They do not run on Java 17. */
  public static final JavaCommand SERVER = NATIVE.with("--sun-misc-unsafe-memory-access=allow");

  public JavaCommand with(String... more) {
    return with(List.of(more));
  }

  public JavaCommand with(List<String> more) {
    return new JavaCommand(
        java, Stream.concat(options.stream(), more.stream()).toList(), classPath);
  }

  public JavaCommand withJava(String program) {
    return new JavaCommand(program, options, classPath);
  }

  public JavaCommand withClassPath(String path) {
    return new JavaCommand(java, options, path);
  }

  /** The words that run a main class. */
  public List<String> forMain(String mainClass, Object... arguments) {
    return words(List.of("-cp", classPath, mainClass), arguments);
  }

  /** The words that run an executable jar. */
  public List<String> forJar(Path jar, Object... arguments) {
    return words(List.of("-jar", jar.toString()), arguments);
  }

  private List<String> words(List<String> program, Object... arguments) {
    List<String> words = new ArrayList<>(List.of(java));
    words.addAll(options);
    words.addAll(program);
    Stream.of(arguments).map(Object::toString).forEach(words::add);
    return words;
  }
}
