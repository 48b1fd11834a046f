package io.fenceline.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import io.fenceline.client.ApiProtocol;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command. Its result goes to standard output, and anything else to standard error. */
public abstract class BaseCommand implements Callable<Integer> {
  @SuppressWarnings("NullAway.Init")
  @Spec
  protected CommandSpec spec;

  @Option(names = "--json", order = 99, description = "Print the result as JSON, on one line.")
  protected boolean json;

  protected abstract Exit run() throws Exception;

  @Override
  public Integer call() throws Exception {
    try {
      return run().status;
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          """
          cannot load a native library: %s
          Libraries are unpacked in %s, which must be writable, and not mounted noexec.
          FENCELINE_JAVA_OPTS=-Djava.io.tmpdir=DIRECTORY names another.\
          """
              .formatted(
                  Throwables.getRootCause(e).getMessage(), System.getProperty("java.io.tmpdir")),
          e);
    }
  }

  protected final void print(Object result, Supplier<String> asText) {
    String text =
        json ? new String(ApiProtocol.encode(result), UTF_8) : asText.get().stripTrailing();
    spec.commandLine().getOut().println(text);
  }

  protected final void note(Object text) {
    spec.commandLine().getErr().println(text);
  }
}
