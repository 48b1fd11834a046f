package io.fenceline.drill.part;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import io.fenceline.base.Libc;
import io.fenceline.drill.fault.Signals;
import io.fenceline.harness.JavaCommand;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How to start one kind of Java process.
 *
 * @param output the file that takes all that it prints
 */
public record Jvm(List<String> options, String classPath, Class<?> main, Path output) {
  /** Sends the libraries' warnings and the product's own messages to standard error. */
  public static final Map.Entry<String, String> LOGGING =
      Map.entry("logback.configurationFile", "drill-logback.xml");

  /** With all of this process's libraries. */
  public static Jvm of(List<String> options, Class<?> main, Path output) {
    return new Jvm(options, System.getProperty("java.class.path"), main, output);
  }

  /** The options of {@code bin/fenceline}, from a file that the build copies into this jar. */
  public static List<String> optionsIn(String file) throws IOException {
    return Resources.readLines(Resources.getResource(file), UTF_8).stream()
        .filter(line -> line.startsWith("-"))
        .toList();
  }

  /** Only the jars that hold these classes. */
  public static String classPathOf(Class<?>... classes) throws IOException {
    return Stream.concat(
            Stream.of(classes)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation()),
            Libc.jars().stream())
        .map(Object::toString)
        .map(location -> Path.of(URI.create(location)).toString())
        .collect(joining(File.pathSeparator));
  }

  public Jvm with(List<String> more) {
    return new Jvm(
        Stream.concat(options.stream(), more.stream()).toList(), classPath, main, output);
  }

  /** The process dies with the thread that starts it. */
  public ProcessBuilder command(Object... arguments) {
    List<String> command =
        JavaCommand.SERVER
            .with("-XX:-UsePerfData", "-XX:+ExitOnOutOfMemoryError")
            .with("-D" + Signals.PARENT_PROPERTY + "=" + ProcessHandle.current().pid())
            .with("-D" + LOGGING.getKey() + "=" + LOGGING.getValue())
            .with(options)
            .withClassPath(classPath)
            .forMain(main.getName(), arguments);
    return new ProcessBuilder(command)
        .redirectInput(new File("/dev/null"))
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(output.toFile()));
  }
}
